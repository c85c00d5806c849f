//! A cut names a light site's take rightly, although its seq is odd (R23).

use stillframe_core::Message;
use stillframe_core::message::Want;
use stillframe_sim::guests::{Crowd, Wish};
use stillframe_sim::{Setup, ms};

use crate::busy;
use crate::script::{Script, sent_by};

/// With a wrong name, every voter looks for an entry that nobody has, and then asks for the batch's list.
#[test]
fn no_voter_needs_the_list_of_a_batch_with_a_light_sites_take() {
    let mut script = Script::unstarted(Setup::new(16));
    script.admit_guests(Crowd { light: 4, ..Crowd::default() });
    script.start_all();
    script.load(&Vec::from_iter(0..16), busy(20.0));
    script.wait(ms(3000));
    script.forget();
    for at in 0..4 {
        script.guests.as_mut().unwrap().visitors[at].wishes.push(Wish::Update);
        script.wait(ms(2000));
        let waits = &script.guests.as_ref().unwrap().visitors[at].waits;
        assert!(waits.iter().any(|it| it.0 == Wish::Update), "site {at} has not written");
    }
    let sent = (0..16).flat_map(|pid| sent_by(&script, pid));
    let lists = sent.filter(|it| matches!(it, Message::Want { want: Want::Batch, .. })).count();
    assert_eq!(lists, 0);
}
