//! A member that lacks part of a certified view soon gets it.

use std::collections::BTreeSet;

use stillframe_core::Message;
use stillframe_sim::Setup;

use crate::fleet::{Fleet, MEMBERS, X};

/// For how many milliseconds on end X is at most behind the rest, in the next second.
fn longest_lag(fleet: &mut Fleet) -> usize {
    let is_behind = Vec::from_iter((0..1000).map(|_| {
        fleet.watch(1);
        fleet.round_at(X) < fleet.round()
    }));
    is_behind.split(|it| !it).map(<[_]>::len).max().unwrap()
}

#[test]
fn a_seal_whose_values_do_not_come_hardly_puts_off_the_fetch_of_the_view() {
    let mut fleet = Fleet::loaded(Fleet::settled(Setup::new(MEMBERS), 1000));
    let (far_row, mut batches) = (fleet.grid.row_members(0).to_vec(), BTreeSet::new());
    fleet.drop_if(move |from, to, message| match message {
        Message::Cut(proposal) => {
            batches.insert(proposal.cut.batch);
            false
        }
        Message::Bundle(_) => to == X && far_row.contains(&from),
        Message::Supply { job, .. } => to == X && batches.contains(job),
        _ => false,
    });
    let lag = longest_lag(&mut fleet);
    assert!(lag < 35, "{lag} ms");
    fleet.finish();
}
