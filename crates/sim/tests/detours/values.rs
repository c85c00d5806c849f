//! Values get past relays that fail, and large ones take turns.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stillframe_core::lattice::{Published, seq_of};
use stillframe_core::members::Members;
use stillframe_core::message::{Pushed, Want};
use stillframe_core::{Message, NodeId, VALUE_BYTES_MAX};
use stillframe_sim::process::Parcel;
use stillframe_sim::{Verdict, ms, wire};

use crate::fleet::{Fleet, MEMBERS, X, count, cuts, views_wanted};

impl Fleet {
    /// From whom X hears `row` unless it asks another.
    fn source(&self, row: usize) -> NodeId {
        self.grid.sources(X, row).next().unwrap()
    }
}

/// How often X asked for entries that a cut named.
fn fetches(log: &[Arc<Parcel>]) -> usize {
    let named = BTreeSet::from_iter(cuts(log).map(|(_, it)| it.cut.batch));
    let is_it = |message: &Message| match message {
        Message::Want { job, want: Want::Entries { .. } } => named.contains(job),
        _ => false,
    };
    log.iter().filter(|it| it.from == X && is_it(&it.message)).count()
}

/// The most of `owners` in one cut by anyone else.
fn most_in_a_cut(log: &[Arc<Parcel>], owners: &Members) -> usize {
    let places = cuts(log).filter(|(from, _)| !owners.contains(*from));
    let places = places.map(|(_, it)| it.places.list(MEMBERS).unwrap());
    places.map(|it| it.iter().filter(|(slot, _)| owners.contains(*slot)).count()).max().unwrap()
}

#[test]
fn neighbours_supply_what_no_relay_brings() {
    let mut fleet = Fleet::busy();
    let (grid, far_row) = (&fleet.grid, fleet.grid.row_members(0).to_vec());
    let mates = grid.row_members(grid.row_of(X)).to_vec();
    fleet.drop_if(move |from, to, message| match message {
        Message::Bundle(_) => to == X && far_row.contains(&from),
        Message::Supply { .. } => to == X && !mates.contains(&from),
        _ => false,
    });
    fleet.watch(1000);
    let log = fleet.watch(1000);
    assert!(fetches(&log) > 0);
    assert_eq!(views_wanted(&log, X), 0, "X keeps up with the waves");
    fleet.finish();
}

#[test]
fn a_relay_that_forges_is_soon_left() {
    let mut fleet = Fleet::busy();
    let liars = fleet.corrupt("corrupt").liars();
    let forgeries = fleet.note_forgeries();
    fleet.watch(1000);
    let to_correct = forgeries.take().into_iter().filter(|((_, to), _)| !liars.contains(*to));
    // It takes two waves, and a member that has tried others as bad may come back once.
    let most = to_correct.map(|(_, seqs)| seqs.len()).max().unwrap();
    assert!(most <= 4, "forged entries of {most} waves from one relay");
    fleet.finish();
}

#[test]
fn a_third_of_the_relays_forging_is_found_out_with_no_lists() {
    forge_at_a_third_of_the_relays(Fleet::busy_under_version_8());
    forge_at_a_third_of_the_relays(Fleet::busy());
}

fn forge_at_a_third_of_the_relays(mut fleet: Fleet) {
    let liars = fleet.corrupt("corrupt").liars();
    let log = fleet.watch(1000);
    let wants_list = |it: &&Arc<Parcel>| {
        !liars.contains(it.from) && matches!(it.message, Message::Want { want: Want::Batch, .. })
    };
    let count = log.iter().filter(wants_list).count();
    fleet.finish();
    assert!(count == 0, "{count} lists were asked for");
}

#[test]
fn a_new_subscriber_is_sent_the_wave_that_it_has_missed_but_only_once() {
    let mut fleet = Fleet::busy();
    let source = fleet.grid.sources(X, 0).nth(1).unwrap();
    fleet.drop_if(|_, _, message| matches!(message, Message::Cut(_)));
    fleet.hang(&[X]);
    fleet.watch(150);
    let mut subscribe = |on| {
        fleet.world.send(X as usize, &[source], Message::Subscribe { on });
        count(&fleet.watch(5), Some(source), "Bundle")
    };
    assert_eq!([true, false, true].map(&mut subscribe), [1, 0, 0]);
}

#[test]
fn values_that_turn_large_together_do_not_share_a_wave() {
    let mut fleet = Fleet::busy();
    let liars = fleet.corrupt("bloat").liars();
    let log = fleet.watch(500);
    let relayed = log.iter().filter(|it| it.kind == "Bundle" && !liars.contains(it.from));
    let mut large = BTreeMap::<_, BTreeSet<_>>::new();
    for entry in relayed.flat_map(|it| wire::carried(&it.message)) {
        if entry.value.is_some_and(|value| value.len() == VALUE_BYTES_MAX) {
            large.entry(entry.seq).or_default().insert(entry.slot);
        }
    }
    let most = large.values().map(BTreeSet::len).max().unwrap();
    assert!(most <= liars.len() / 2, "{most} large values for one seq");
    fleet.finish();
}

#[test]
fn the_values_of_proven_equivocators_are_left_out_though_they_were_pushed() {
    let mut fleet = Fleet::busy();
    let (cutter, seq) = (fleet.line()[0], seq_of(fleet.round() + 1));
    let mut liars = fleet.grid.row_members(fleet.grid.row_of(cutter)).to_vec();
    liars.retain(|id| *id != cutter);
    fleet.hang(&liars);
    // Only the cutter is pushed their values, just before it sees the proofs.
    for &slot in &liars {
        for value in [vec![2; 16 << 10], vec![1]] {
            let (world, keys) = (&fleet.world, &fleet.world.keys[slot as usize]);
            let signed = Published::sign(&world.roster, keys, slot, seq, value.into());
            let pushed =
                Pushed { slot, seq, signature: signed.signature, base: 0, bytes: signed.value };
            fleet.world.send(slot as usize, &[cutter], Message::Bundle(vec![pushed]));
        }
    }
    let log = fleet.watch(500);
    let places = cuts(&log).flat_map(|(_, it)| it.places.list(MEMBERS).unwrap());
    assert_eq!(places.filter(|(slot, at)| liars.contains(slot) && *at == seq).count(), 0);
    assert_eq!(fleet.world.status(cutter as usize).unwrap().equivocations.len(), liars.len());
}

/// Under wire version 9 this seed fails, and three others pass: see `journal/wire-9.md`.
#[test]
fn where_every_hop_is_slow_a_member_that_no_relay_reaches_costs_the_rest_little() {
    let mut fleet = Fleet::busy_under_version_8();
    fleet.world.network.lag.fill(ms(15));
    fleet.watch(6000);
    let (calm, cutter) = (fleet.median_update(2000), fleet.line()[0]);
    let mates = fleet.grid.row_members(fleet.grid.row_of(cutter)).to_vec();
    fleet.drop_if(move |from, to, message| {
        let is_relayed = matches!(message, Message::Bundle(_)) && !mates.contains(&from);
        to == cutter && (is_relayed || matches!(message, Message::Supply { .. }))
    });
    fleet.world.watch.dishonest.insert(cutter);
    assert!(fleet.median_update(2000) < calm * 5 / 4);
}

#[test]
fn a_source_is_left_even_if_its_gaps_are_filled() {
    let mut fleet = Fleet::busy();
    for source in [0, fleet.grid.rows() - 2].map(|row| fleet.source(row)) {
        fleet.drop_if(move |from, to, message| {
            matches!(message, Message::Bundle(_)) && (from, to) == (source, X)
        });
        fleet.watch(700);
    }
    assert_eq!(fetches(&fleet.watch(500)), 0);
    fleet.finish();
}

#[test]
fn a_source_that_is_later_than_the_rest_is_left() {
    let mut fleet = Fleet::busy();
    fleet.world.clients.loads.iter_mut().for_each(|load| load.updates_per_second = 50.0);
    let source = fleet.source(0);
    assert_eq!(count(&fleet.watch(1000), None, "Subscribe"), 0);
    let is_relayed = |it: &Arc<Parcel>| {
        it.from == source && matches!(&it.message, Message::Bundle(all) if all.len() > 1)
    };
    let mut log = Vec::new();
    for _ in 0..10 {
        fleet.world.filter(move |parcel, to| match (parcel.from, to, &parcel.message) {
            (from, to, Message::Bundle(_)) if (from, to) == (source, X) => Verdict::Hold,
            _ => Verdict::Pass,
        });
        let start = log.len();
        while !log[start..].iter().any(is_relayed) {
            log.extend(fleet.watch(1));
        }
        log.extend(fleet.watch(13));
        fleet.drop_if(|_, _, _| false);
        fleet.world.release();
    }
    assert!(fetches(&log) <= 2, "it takes two misses");
    assert_eq!(count(&log, Some(X), "Subscribe"), 2, "it leaves one and joins another");
    fleet.finish();
}

#[test]
fn a_relay_that_liars_have_filled_still_takes_those_it_owes() {
    let mut fleet = Fleet::busy();
    let (relays, default) = (fleet.grid.row_members(0).to_vec(), fleet.source(0));
    for stranger in (0..X).filter(|id| !relays.contains(id)) {
        fleet.world.send(stranger as usize, &relays, Message::Subscribe { on: true });
    }
    fleet.drop_if(move |from, to, message| match message {
        Message::Subscribe { on: false } => from != X,
        Message::Bundle(_) => (from, to) == (default, X),
        _ => false,
    });
    fleet.watch(3000);
    assert_eq!(fetches(&fleet.watch(1000)), 0);
    fleet.finish();
}

#[test]
fn large_values_that_are_out_of_turn_stay_out_of_the_waves() {
    let mut fleet = Fleet::busy();
    let liars = fleet.corrupt("bloat").liars();
    fleet.watch(1000);
    let log = fleet.watch(1000);
    let mut values = log.iter().flat_map(|it| wire::carried(&it.message)).flat_map(|it| it.value);
    assert!(values.any(|value| value.len() == VALUE_BYTES_MAX));
    let most = most_in_a_cut(&log, &liars);
    assert!((1..=liars.len() / 2).contains(&most), "{most} large values in one wave");
    fleet.finish();
}

#[test]
fn gaps_in_a_wave_are_fetched_though_only_its_seal_shows_them() {
    let mut fleet = Fleet::busy();
    let far_row = fleet.grid.row_members(0).to_vec();
    fleet.drop_if(move |from, to, message| match message {
        Message::Bundle(_) => to == X && far_row.contains(&from),
        message => to == X && matches!(message, Message::Cut(_)),
    });
    fleet.watch(1100);
    let log = fleet.watch(500);
    assert!(fetches(&log) > 0 && views_wanted(&log, X) == 0);
    fleet.finish();
}

/// The seed and the limit of `where_every_hop_is_slow_a_member_that_no_relay_reaches_costs_the_rest_little`.
#[test]
#[should_panic(expected = "the median update takes")]
fn known_issue_a_cutter_that_no_relay_reaches_slows_the_rest() {
    let mut fleet = Fleet::busy();
    fleet.world.network.lag.fill(ms(15));
    fleet.watch(6000);
    let (calm, cutter) = (fleet.median_update(2000), fleet.line()[0]);
    let mates = fleet.grid.row_members(fleet.grid.row_of(cutter)).to_vec();
    fleet.drop_if(move |from, to, message| match message {
        Message::Bundle(_) => to == cutter && !mates.contains(&from),
        Message::Supply { .. } => to == cutter,
        _ => false,
    });
    fleet.world.watch.dishonest.insert(cutter);
    let median = fleet.median_update(2000);
    assert!(median < calm * 5 / 4, "the median update takes {median:?}, against {calm:?}");
}
