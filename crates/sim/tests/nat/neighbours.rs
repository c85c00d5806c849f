//! Sites on one private network, in a fleet that also has a site elsewhere.

use std::sync::Arc;

use stillframe_core::crypto::SecretKeys;
use stillframe_core::nat::{Errand, Nat, Router};
use stillframe_core::{Roster, Tuning};
use stillframe_sim::ms;

/// Whether site 0 ever takes itself for hidden. The outsider, site 6, can never dial it.
fn hides(neighbours_dial: bool) -> bool {
    let keys = |id: u8| SecretKeys::from_seed(&[id + 1; 32]);
    let mut listing = Roster::stand_in(7, 1).0.listing().clone();
    for (id, member) in (0..).zip(&mut listing.members) {
        let network = if id < 6 { "192.168.1" } else { "192.0.2" };
        (member.keys, member.address) = (keys(id).public(), format!("{network}.{}:1", id + 1));
    }
    let roster = Arc::new(Roster::new(listing, None).unwrap());
    let mut router = Router::new(roster, 0, keys(0), Tuning::default(), [0; 32]);
    (1..7).for_each(|peer| router.handle_meeting(ms(0), peer));
    for now in (0..600).map(|step| ms(step * 100)) {
        router.advance(now);
        while let Some(errand) = router.poll_errand() {
            match errand {
                Errand::Hidden(hidden) if hidden.contains(0) => return true,
                Errand::Send(to, message) if Nat::within(&message) == Some(&Nat::Test) => {
                    for peer in to {
                        router.handle_message(now, peer, Nat::Testing);
                        if neighbours_dial && peer < 6 {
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
