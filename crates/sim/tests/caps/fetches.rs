//! A node has missed two rounds, and liars try to keep it from fetching the view.

use stillframe_core::NodeId;
use stillframe_core::crypto::Digest;
use stillframe_core::lattice::Height;
use stillframe_core::message::{Goods, Want};
use stillframe_sim::load::ValueKind;
use stillframe_sim::ms;

use crate::fleet::Fleet;

const VICTIM: NodeId = 0;
const WRITER: NodeId = 15;
const NEWEST: Want = Want::View { above: Height { round: 0, weight: 0 }, keep: false };

/// The victim hears only the liars.
fn fleet_with(liars: &[NodeId]) -> Fleet {
    let (mut fleet, heard) = (Fleet::new(16), liars.to_vec());
    fleet.take_over(liars);
    fleet.lose(move |parcel, to| to == VICTIM && !heard.contains(&parcel.from));
    fleet
}

/// `batch` gives the id for the cut that a liar offers at that millisecond.
fn catch_up_among_cuts(batch: impl Fn(u128) -> Digest) {
    let mut fleet = fleet_with(&[1]);
    let round = fleet.round();
    fleet.write_until(WRITER, round + 2);
    let lie = |fleet: &mut Fleet| {
        let batch = batch(fleet.now().as_millis());
        fleet.offer(1, &[VICTIM], round, batch);
        fleet.supply(|_| Goods::Nothing);
    };
    for _ in 0..2000 {
        lie(&mut fleet);
        fleet.wait(ms(1));
    }
    fleet.lose(|_, _| false);
    fleet.judge(VICTIM, lie);
}

#[test]
fn ever_new_cuts_do_not_use_up_the_requests() {
    catch_up_among_cuts(|millis| Digest::of(&millis.to_le_bytes()));
}

#[test]
fn a_cut_cannot_take_over_the_job_that_asks_for_views() {
    catch_up_among_cuts(|_| Digest([0; 32]));
}

#[test]
fn a_row_of_liars_cannot_hold_a_node_with_a_view_whose_values_they_keep() {
    let mut fleet = fleet_with(&[1, 2, 3]);
    assert_eq!(fleet.grid.row_members(0), [VICTIM, 1, 2, 3]);
    let round = fleet.round();
    fleet.write_until(WRITER, round + 2);
    let view = fleet.ask(1, WRITER, NEWEST);
    fleet.lose(|_, _| false);
    let goods = |want: &Want| match want {
        Want::View { .. } => view.clone(),
        _ => Goods::Nothing,
    };
    fleet.judge(VICTIM, |fleet| fleet.supply(goods));
}

#[test]
fn a_peer_whose_pins_are_all_taken_still_shows_its_newest_view() {
    let liars = [1, 2, 3, 4, 5];
    let mut fleet = fleet_with(&liars);
    fleet.lose(|_, _| false);
    fleet.clients.loads[WRITER as usize].values = ValueKind::Random(60_000);
    for liar in liars {
        let round = fleet.round();
        fleet.write_until(WRITER, round + 1);
        fleet.ask(liar, WRITER, Want::View { above: Height::default(), keep: true });
    }
    let (above, round) = (fleet.watch.height(), fleet.round());
    fleet.write_until(WRITER, round + 1);
    let goods = fleet.ask(VICTIM, WRITER, Want::View { above, keep: true });
    assert!(matches!(goods, Goods::View(certificate, _) if certificate.height() > above));
}
