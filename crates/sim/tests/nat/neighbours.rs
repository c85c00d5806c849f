//! Sites on one private network, in a fleet that also has a site elsewhere.

use std::sync::Arc;

use stillframe_core::NodeId;
use stillframe_core::crypto::SecretKeys;
use stillframe_core::nat::{Errand, Nat, Router};
use stillframe_core::{Roster, Time, Tuning};
use stillframe_sim::ms;

/// Whether site 0 ever takes itself for hidden. The outsider, site 6, can never dial it.
fn hides(neighbours_dial: bool) -> bool {
    hides_among(6, |peer| neighbours_dial && peer < 6)
}

/// The same, if the first so many of seven sites are on its `network`. It meets those and site 6, which all promise to dial it.
fn hides_among(network: u8, dials: impl Fn(NodeId) -> bool) -> bool {
    hides_within(60, network, |peer, _| dials(peer))
}

fn hides_within(seconds: u64, network: u8, dials: impl Fn(NodeId, Time) -> bool) -> bool {
    let keys = |id: u8| SecretKeys::from_seed(&[id + 1; 32]);
    let mut listing = Roster::stand_in(7, 1).0.listing().clone();
    for id in 0..7 {
        let member = &mut listing.members[usize::from(id)];
        let network = if id < network { "192.168.1" } else { "192.0.2" };
        (member.keys, member.address) = (keys(id).public(), format!("{network}.{}:1", id + 1));
    }
    let roster = Arc::new(Roster::new(listing, None).unwrap());
    let mut router = Router::new(roster, 0, keys(0), Tuning::default(), [0; 32]);
    (1..network.into()).chain([6]).for_each(|peer| router.handle_meeting(ms(0), peer));
    for now in (0..seconds * 10).map(|step| ms(step * 100)) {
        router.advance(now);
        while let Some(errand) = router.poll_errand() {
            match errand {
                Errand::Hidden(hidden) if hidden.contains(0) => return true,
                Errand::Send(to, message) if Nat::within(&message) == Some(&Nat::Test) => {
                    for peer in to {
                        router.handle_message(now, peer, Nat::Testing);
                        if dials(peer, now) {
                            router.handle_dialled(now, peer);
                        }
                    }
                }
                _ => {}
            }
        }
    }
    false
}

#[test]
fn one_outsider_does_not_make_a_site_hidden_that_all_its_neighbours_can_dial() {
    assert!(!hides(true));
    assert!(hides(false));
}

/// Sites 4 and 5 are behind another NAT, so there is no quorum without site 6.
#[test]
#[should_panic(expected = "it counts as a relay")]
fn known_issue_neighbours_make_a_hidden_site_public() {
    assert!(hides_among(4, |_| false));
    assert!(hides_among(4, |peer| peer < 4), "it counts as a relay");
}

/// It has met one faulty peer so far.
#[test]
#[should_panic(expected = "it counts as hidden")]
fn known_issue_a_broken_promise_makes_a_public_site_hidden() {
    assert!(!hides_among(1, |_| true));
    assert!(!hides_among(1, |_| false), "it counts as hidden");
}

/// No site is hidden, so the gaps between tests of its port have grown.
#[test]
#[should_panic(expected = "it still counts as a relay")]
fn known_issue_a_port_that_closes_in_a_public_fleet_goes_unnoticed() {
    let notices = |second: u64| hides_within(second + 120, 6, |_, now| now < ms(second * 1000));
    assert!(notices(10));
    assert!(notices(600), "it still counts as a relay");
}
