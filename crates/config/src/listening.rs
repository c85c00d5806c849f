//! Where a site listens whose file has a move that `submit` had not sent.
//!
//! The move may have been submitted since the file was copied, so the site may be on either host.
//! Hosts count their ports from the same number, so each of its two ports may be a neighbour's on the other.

use std::net::{SocketAddr, UdpSocket};

use crate::Address;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaterListen {
    pub address: SocketAddr,
    /// Whether the port is a neighbour's until the move is in force.
    pub must_wait: bool,
}

/// A host behind a router is not known for this machine.
pub(crate) fn is_this_machine(host: &str) -> bool {
    UdpSocket::bind((host, 0)).is_ok()
}

/// Whether listening at `wide` takes all that comes to `narrow`, so that only one can be bound.
fn covers(wide: SocketAddr, narrow: SocketAddr) -> bool {
    let takes_its_kind = wide.ip().is_unspecified() && (wide.is_ipv6() || narrow.is_ipv4());
    wide == narrow || (takes_its_kind && wide.port() == narrow.port())
}

/// Returns where to listen, and where else. Port 0 means that neither port is safe yet.
pub(crate) fn choose(
    [own, later]: [&Address; 2],
    is_anothers: impl Fn(&Address) -> bool,
    is_here: impl Fn(&str) -> bool,
) -> (SocketAddr, Option<LaterListen>) {
    let (old, new) = (own.listen(), later.listen());
    if covers(old, new) {
        return (old, None);
    }
    let is_at = |one: &Address| own.host != later.host && is_here(&one.host);
    let (is_at_old, is_at_new) = (is_at(own), is_at(later));
    let is_taken_on = |host: &Address, port| is_anothers(&Address { port, ..host.clone() });
    let must_wait = is_taken_on(own, later.port);
    let spare = LaterListen { address: new, must_wait };
    match (is_at_old, is_at_new) {
        (false, _) | (_, true) if covers(new, old) => (new, None),
        (false, true) if is_taken_on(later, own.port) => (new, None),
        // The old host may be this machine's router.
        (false, true) => (old, Some(LaterListen { address: new, must_wait: false })),
        (true, false) => (old, Some(spare).filter(|_| !must_wait)),
        _ if !is_taken_on(later, own.port) => (old, Some(spare)),
        _ if !must_wait => (new, None),
        _ => (SocketAddr::new(new.ip(), 0), Some(spare)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first port, the one that is taken with it, and the one that waits for the move.
    fn ports(moved: [&str; 2], others: &[&str], here: &str) -> (u16, Option<u16>, Option<u16>) {
        let [own, later] = moved.map(|it| it.parse().unwrap());
        let is_anothers = |it: &Address| others.contains(&it.to_string().as_str());
        let (first, spare) = choose([&own, &later], is_anothers, |host| host == here);
        let port = |waits| spare.filter(|it| it.must_wait == waits).map(|it| it.address.port());
        (first.port(), port(false), port(true))
    }

    #[test]
    fn a_site_that_knows_its_host_takes_its_port_there() {
        let (moved, others) = (["old:1", "new:2"], ["old:2", "new:1"]);
        assert_eq!(ports(moved, &others, "old"), (1, None, None));
        assert_eq!(ports(moved, &others, "new"), (2, None, None));
    }

    #[test]
    fn a_site_whose_later_address_is_its_own_may_still_be_behind_its_router() {
        for others in [&[][..], &["router:2"]] {
            assert_eq!(ports(["router:1", "lan:2"], others, "lan"), (1, Some(2), None));
        }
    }

    #[test]
    fn a_site_that_may_be_on_either_host_takes_no_port_of_another() {
        let moved = ["old:1", "new:2"];
        assert_eq!(ports(moved, &[], "router"), (1, Some(2), None));
        assert_eq!(ports(moved, &["old:2"], "router"), (1, None, Some(2)));
        assert_eq!(ports(moved, &["new:1"], "router"), (2, None, None));
        assert_eq!(ports(moved, &["old:2", "new:1"], "router"), (0, None, Some(2)));
    }

    #[test]
    fn a_site_that_changes_its_port_leaves_the_old_one_to_its_heir() {
        assert_eq!(ports(["old:1", "old:2"], &[], "old"), (1, Some(2), None));
        assert_eq!(ports(["old:1", "old:2"], &["old:1"], "old"), (2, None, None));
    }

    #[test]
    fn a_site_that_keeps_its_port_listens_for_both_kinds_of_address() {
        let widening = [
            ["192.0.2.1:1", "[2001:db8::1]:1"],
            ["192.0.2.1:1", "site.example:1"],
            ["127.0.0.1:1", "192.0.2.1:1"],
        ];
        for moved in widening {
            let [narrow, wide]: [Address; 2] = moved.map(|it| it.parse().unwrap());
            for here in [&[][..], &[&wide.host], &[&narrow.host, &wide.host]] {
                let is_here = |host: &str| here.iter().any(|it| *it == host);
                for both in [[&narrow, &wide], [&wide, &narrow]] {
                    let chosen = choose(both, |_| false, is_here);
                    assert_eq!(chosen, (wide.listen(), None), "{both:?} at {here:?}");
                }
            }
        }
    }
}
