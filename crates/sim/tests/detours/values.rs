//! Values get past relays that fail, and large ones take turns.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use stillframe_core::lattice::Published;
use stillframe_core::message::{Body, Call};
use stillframe_core::{Message, Tuning, VALUE_BYTES_MAX};
use stillframe_sim::process::Parcel;
use stillframe_sim::{Verdict, ms, wire};

use crate::fleet::{Fleet, MEMBERS, calls, count};

#[test]
fn neighbours_supply_what_no_relay_brings() {
    let mut fleet = Fleet::busy();
    let (x, lead) = (fleet.bystander(), fleet.lead());
    let (heads, far_row) = (fleet.heads(), fleet.grid.row_members(0).to_vec());
    fleet.drop_if(move |from, to, message| match message {
        Message::Bundle { .. } => to == x && far_row.contains(&from),
        Message::Entries(_) => to == x && (from == lead || heads.contains(&from)),
        _ => false,
    });
    fleet.watch(1000);
    let log = fleet.watch(1000);
    assert!(count(&log, Some(x), "WantEntries") > 0);
    assert_eq!(count(&log, Some(x), "WantView"), 0, "X keeps up with the waves");
    fleet.finish();
}

#[test]
fn a_relay_that_forges_is_left_after_its_warning() {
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
fn values_that_turn_large_together_do_not_share_a_wave() {
    let mut fleet = Fleet::busy();
    let liars = fleet.corrupt("bloat").liars();
    let log = fleet.watch(500);
    let relayed = log.iter().filter(|it| it.kind == "Bundle" && !liars.contains(it.from));
    let mut large = BTreeMap::<_, BTreeSet<_>>::new();
    for entry in relayed.flat_map(|it| wire::entries(&it.message)) {
        if entry.value.len() == VALUE_BYTES_MAX {
            large.entry(entry.seq).or_default().insert(entry.slot);
        }
    }
    let most = large.values().map(BTreeSet::len).max().unwrap();
    assert!(most <= liars.len() / 2, "{most} large values for one seq");
    fleet.finish();
}

#[test]
fn the_values_of_proven_equivocators_are_rationed_though_they_were_pushed() {
    let mut fleet = Fleet::busy();
    let (lead, round) = (fleet.lead(), fleet.world.status(0).unwrap().round);
    let mut liars = fleet.grid.row_members(fleet.grid.row_of(lead)).to_vec();
    liars.retain(|id| *id != lead);
    // Only the lead is pushed their values, just before it sees the proofs.
    for &id in &liars {
        let world = &mut fleet.world;
        world.watch.dishonest.insert(id);
        world.set_paused(id.into(), true);
        let sign = |seq, value: Vec<u8>| {
            Published::sign(&world.roster, &world.keys[usize::from(id)], id, seq, value.into())
        };
        let (small, large) = (sign(round + 2, vec![1]), sign(round + 2, vec![2; 16 << 10]));
        let entries = vec![small, large];
        world.send(id.into(), &[lead], Message::Bundle { level: 0, entries, deltas: Vec::new() });
    }
    let log = fleet.watch(500);
    let batches = log.iter().filter_map(|it| wire::batch(&it.message)?.places(MEMBERS));
    let of_liars = |places: Vec<(_, _)>| {
        places.iter().filter(|(slot, seq)| liars.contains(slot) && *seq == round + 2).count()
    };
    let most = batches.map(of_liars).max().unwrap();
    assert!((1..liars.len()).contains(&most), "{most} in one batch");
}

#[test]
fn where_every_hop_is_slow_the_lead_needs_no_relay() {
    let mut fleet = Fleet::busy();
    fleet.world.network.lag.fill(ms(15));
    fleet.watch(6000);
    let lead = fleet.lead();
    fleet.drop_if(move |_, to, message| {
        to == lead && matches!(message, Message::Bundle { level: 1, .. } | Message::Entries(_))
    });
    let log = fleet.watch(2000);
    let sizes = log.iter().filter_map(|it| wire::batch(&it.message)?.places(MEMBERS));
    assert!(sizes.map(|places| places.len()).min().unwrap() > MEMBERS * 3 / 4);
    assert_eq!(fleet.lead(), lead);
}

#[test]
fn a_source_is_left_even_if_its_gaps_are_filled_for_the_claims() {
    let mut fleet = Fleet::loaded(Fleet::tuned(Tuning { claims_from: 16, ..Tuning::default() }));
    let x = fleet.bystander();
    // The last two rows share a part of the batch.
    let [.., near, own] = fleet.grid.rows() else { panic!("too few rows") };
    let source = fleet.grid.source(x, own, near);
    // A member that has lately lost entries fetches at once for its claim.
    for source in [fleet.grid.source(x, own, &fleet.grid.rows()[0]), source] {
        fleet.drop_if(move |from, to, message| {
            matches!(message, Message::Bundle { .. }) && (from, to) == (source, x)
        });
        fleet.watch(700);
    }
    assert_eq!(count(&fleet.watch(500), Some(x), "WantEntries"), 0);
    fleet.finish();
}

#[test]
fn a_source_that_is_later_than_the_rest_is_left_though_nothing_is_lacking() {
    let mut fleet = Fleet::busy();
    fleet.world.clients.loads.iter_mut().for_each(|load| load.updates_per_second = 50.0);
    let x = fleet.bystander();
    let source = fleet.grid.source(x, fleet.grid.rows().last().unwrap(), &fleet.grid.rows()[0]);
    assert_eq!(count(&fleet.watch(1000), None, "Subscribe"), 0);
    let is_relayed = |it: &Arc<Parcel>| {
        it.from == source && matches!(it.message, Message::Bundle { level: 1, .. })
    };
    let mut log = Vec::new();
    for _ in 0..10 {
        fleet.world.filter(move |parcel, to| match (parcel.from, to, &parcel.message) {
            (from, to, Message::Bundle { .. }) if (from, to) == (source, x) => Verdict::Hold,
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
    assert_eq!(count(&log, Some(x), "WantEntries"), 0);
    assert_eq!(count(&log, Some(x), "Subscribe"), 2, "it leaves one and joins another");
    fleet.finish();
}

#[test]
fn a_relay_that_liars_have_filled_still_takes_those_it_owes() {
    let mut fleet = Fleet::busy();
    let (relays, x) = (fleet.grid.row_members(0).to_vec(), fleet.bystander());
    let default = fleet.grid.source(x, fleet.grid.rows().last().unwrap(), &fleet.grid.rows()[0]);
    for stranger in (0..x).filter(|id| !relays.contains(id)) {
        fleet.world.send(stranger.into(), &relays, Message::Subscribe { on: true });
    }
    fleet.drop_if(move |from, to, message| match message {
        Message::Subscribe { on: false } => from != x,
        Message::Bundle { .. } => (from, to) == (default, x),
        _ => false,
    });
    fleet.watch(3000);
    assert_eq!(count(&fleet.watch(1000), Some(x), "WantEntries"), 0);
    fleet.finish();
}

#[test]
fn large_values_that_are_out_of_turn_stay_out_of_the_waves() {
    let mut fleet = Fleet::busy();
    let liars = fleet.corrupt("bloat").liars();
    fleet.watch(1000);
    let log = fleet.watch(1000);
    let is_large = |value: &Bytes| value.len() == VALUE_BYTES_MAX;
    assert!(log.iter().flat_map(|it| wire::entries(&it.message)).any(|it| is_large(&it.value)));
    let large_in = |call: &Call| {
        let Body::Vouch { batch, wave: true, .. } = &call.body else { return None };
        let slots = batch.slots_by_seq.iter().flat_map(|(_, slots)| slots.iter());
        Some(slots.filter(|slot| liars.contains(*slot)).count())
    };
    let most = calls(&log).filter_map(large_in).max().unwrap();
    assert!((1..=liars.len() / 2).contains(&most), "{most} large values in one wave");
    fleet.finish();
}

#[test]
fn gaps_in_a_wave_are_fetched_while_its_owners_claim_it() {
    let mut fleet = Fleet::loaded(Fleet::tuned(Tuning { claims_from: 1, ..Tuning::default() }));
    let (x, far_row) = (fleet.bystander(), fleet.grid.row_members(0).to_vec());
    let cut_off = |fleet: &mut Fleet, hides_vouching: bool| {
        let far_row = far_row.clone();
        fleet.drop_if(move |from, to, message| match message {
            Message::Bundle { .. } => to == x && far_row.contains(&from),
            _ => to == x && hides_vouching && wire::batch(message).is_some(),
        });
    };
    cut_off(&mut fleet, false);
    fleet.watch(1000);
    // Now only a call for claims can tell X what it lacks, which is outside its own part.
    cut_off(&mut fleet, true);
    let is_blind_want = |parcel: &Arc<Parcel>| match &parcel.message {
        Message::WantEntries(wanted) if parcel.from == x => {
            wanted.iter().any(|it| it.digest.is_none() && far_row.contains(&it.slot))
        }
        _ => false,
    };
    fleet.watch(100);
    assert!(fleet.watch(500).iter().any(is_blind_want));
}
