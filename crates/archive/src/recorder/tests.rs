//! The recorder and all beneath it, with made-up views and times.

mod large;
mod remaking;
mod trust;

use std::fs;

use bytes::Bytes;
use stillframe_core::crypto::{Digest, SecretKeys, Statement};
use stillframe_core::lattice::{
    Ballot, Body, Certificate, Entry, Equivocation, Published, Version, View, seq_of,
};
use stillframe_core::roster::{Listing, Member};
use stillframe_core::{Roster, Snapshot};
use tempfile::TempDir;

use super::*;
use crate::cursor::{Cursor, Kept};
use crate::index::Place;
use crate::store::Damage;

/// More than a page of them.
const SLOTS: u32 = 19;

struct Rig {
    recorder: Recorder,
    keys: Vec<SecretKeys>,
    roster: Arc<Roster>,
    /// The fleet's newest view.
    view: Kept,
    _dir: TempDir,
}

impl Rig {
    fn new(retention: Retention) -> Self {
        let keys = Vec::from_iter((0..SLOTS).map(|it| SecretKeys::from_seed(&[it as u8 + 1; 32])));
        let member = |(slot, keys): (usize, &SecretKeys)| Member {
            keys: keys.public(),
            address: format!("site-{slot}.example.net:1"),
            region: String::new(),
        };
        let members = keys.iter().enumerate().map(member).collect();
        let listing = Listing { cluster: [1; 16], number: 0, faults: 1, members, guests: vec![] };
        let (roster, dir) =
            (Arc::new(Roster::new(listing, None).unwrap()), TempDir::new().unwrap());
        let store = Arc::new(Store::open(dir.path()).unwrap());
        let recorder = Recorder::open(store, Duration::from_secs(1), retention).unwrap();
        let view = Kept { snapshot: Snapshot::genesis(&roster).into(), evidence: Vec::new() };
        Self { recorder, keys, roster, view, _dir: dir }
    }

    /// Certifies the next round, in which each of those slots gets a body, or becomes void.
    fn write(&mut self, bodies: impl IntoIterator<Item = (u32, Option<Bytes>)>) {
        let old = self.view.snapshot.clone();
        let (round, mut view, mut new) = (old.round() + 1, old.view.clone(), Vec::new());
        for (slot, body) in bodies {
            let (seq, digest) = match &body {
                Some(body) => (seq_of(round), Digest::of(body)),
                None => (seq_of(round) + 1, Digest::VOID),
            };
            view.join(&Entry { slot, seq, digest });
            new.push((digest, body));
        }
        let fresh = |entry: &Entry| new.iter().find(|it| it.0 == entry.digest)?.1.clone();
        let values = view.values(|it| fresh(it).or(old.view.value(&old.values, it).cloned()));
        self.certify(round, view, values.unwrap());
    }

    fn certify(&mut self, round: u64, view: View, values: stillframe_core::lattice::Values) {
        let ballot = Ballot::new(round, view.hash(), view.weight(), None).under(&self.roster);
        let topic = Statement::Vote(&ballot).topic(&self.roster);
        let shares = Vec::from_iter((0..).zip(&self.keys).map(|(slot, it)| it.share(slot, topic)));
        let certificate = Certificate { ballot, votes: self.roster.add_up(shares.iter()) };
        self.view.snapshot = Arc::new(Snapshot { certificate, view, values, part: None });
    }

    fn show(&mut self, time: u64) {
        let sighting = Sighting { time, view: self.view.clone(), roster: self.roster.clone() };
        self.recorder.handle(Some(Event::View(sighting)), time);
    }

    fn write_and_show(&mut self, time: u64) {
        self.write([(0, Some(time.to_string().into()))]);
        self.show(time);
    }

    fn places(&self) -> Vec<Place> {
        let after = |time| self.recorder.store.index.read(|index| index.first_in(time..)).unwrap();
        std::iter::successors(after(0), |last| after(last.time + 1)).collect()
    }

    fn times(&self) -> Vec<u64> {
        self.places().iter().map(|it| it.time).collect()
    }

    fn gaps(&self) -> Vec<(u64, u64, String)> {
        let gaps =
            self.recorder.store.index.read(|it| it.gaps_after(0)?.collect::<Result<Vec<_>>>());
        gaps.unwrap().into_iter().map(|it| (it.from.0, it.until.unwrap().0, it.cause)).collect()
    }
}

#[test]
fn a_scan_that_waited_through_a_gap_does_not_take_it_back() {
    let mut rig = Rig::new(Retention::default());
    rig.write_and_show(1000);
    let noticed = 1100 + SILENCE_MS_MAX;
    rig.recorder.handle(None, noticed);
    rig.recorder.handle(Some(Event::Unchanged(1750)), noticed + 400);
    rig.write_and_show(noticed + 500);
    assert_eq!(rig.gaps(), [(1000, noticed + 500, "node".into())]);
}

#[test]
fn it_keeps_the_last_view_of_each_second_and_both_ends_of_a_silence() {
    let mut rig = Rig::new(Retention::default());
    for time in [1100, 1400, 1900, 2100, 2800] {
        rig.write_and_show(time);
    }
    assert_eq!(rig.times(), [1100, 1900]);
    rig.recorder.handle(None, 3000);
    assert_eq!(rig.times(), [1100, 1900, 2800]);
    for time in [4000, 6500] {
        rig.recorder.handle(Some(Event::Unchanged(time)), time);
    }
    rig.write_and_show(9500);
    rig.write_and_show(12_501);
    rig.recorder.handle(Some(Event::Unchanged(20_000)), 20_000);
    assert_eq!(rig.times(), [1100, 1900, 2800, 9500, 12_501, 20_000]);
    assert_eq!(rig.gaps(), [(9500, 12_501, "node".into()), (12_501, 20_000, "node".into())]);
}

#[test]
fn it_keeps_no_forged_or_earlier_view_and_marks_a_fleet_that_went_back() {
    let mut rig = Rig::new(Retention::default());
    rig.write([(1, Some("old".into()))]);
    let old = rig.view.clone();
    rig.write_and_show(1000);
    let good = rig.view.clone();

    rig.write([(1, Some("forged".into()))]);
    Arc::make_mut(&mut rig.view.snapshot).certificate.votes =
        good.snapshot.certificate.votes.clone();
    rig.show(2000);
    rig.view = old.clone();
    rig.show(2100);
    rig.view = good;
    let sign = |value: &'static str| Published::sign(&rig.roster, &rig.keys[2], 1, 4, value.into());
    rig.view.evidence = vec![Equivocation(sign("a").signed_entry(), sign("b").signed_entry())];
    rig.show(2200);
    rig.recorder.handle(Some(Event::Unchanged(2300)), 2300);
    assert_eq!(rig.times(), [1000]);

    rig.view = old.clone();
    rig.certify(9, old.snapshot.view.clone(), old.snapshot.values.clone());
    rig.show(3000);
    assert_eq!(rig.gaps(), [(1000, 3000, "set_back".into())]);
    let last = Cursor::default().read(&rig.recorder.store, rig.places()[1]).unwrap();
    assert_eq!(last.snapshot.view.version(0), Version::default());
}

#[test]
fn a_clock_that_jumps_ahead_deletes_nothing_and_times_never_go_back() {
    let mut rig = Rig::new(Retention { age: Some(Duration::from_secs(16)), bytes: None });
    (1..10).for_each(|second| rig.write_and_show(1000 * second));
    let far = 1 << 42;
    rig.recorder.set_clock(far as i64 - 10_000, 9500);
    (10..14).for_each(|second| rig.write_and_show(1000 * second));
    rig.recorder.set_clock(6000, 13_500);
    (14..18).for_each(|second| rig.write_and_show(1000 * second));
    let times = rig.times();
    assert_eq!((times[0], times.len()), (1000, 16));
    assert_eq!(times[13..], [far + 3001, far + 3002, far + 3003]);
}

#[test]
fn views_that_wait_are_shown_together_also_across_segments() {
    let mut rig = Rig::new(Retention { age: Some(Duration::from_secs(16 * 5)), bytes: None });
    let store = rig.recorder.store.clone();
    let shown = || store.index.read(|index| index.last_in(..)).unwrap().map(|it| it.time);
    let sighting = |second: u64| {
        rig.write([(0, Some("a".into()))]);
        Sighting { time: 1000 * second, view: rig.view.clone(), roster: rig.roster.clone() }
    };
    let (sightings, mut so_far) = (Vec::from_iter((1..=9).map(sighting)), Vec::new());
    let events = sightings.into_iter().map(Event::View).inspect(|_| so_far.push(shown()));
    rig.recorder.handle(events, 9000);
    so_far.dedup();
    assert_eq!((so_far, shown()), (vec![None, Some(5000)], Some(8000)));
    assert_eq!(rig.times(), Vec::from_iter((1..=8).map(|it| 1000 * it)));
}

/// A value, a void, claims alone, or a value that zstd could take for a dictionary.
fn any_body(random: &mut fastrand::Rng, bytes_max: usize) -> Option<Bytes> {
    let bytes = Vec::from_iter((0..random.usize(..bytes_max)).map(|_| random.u8(..4)));
    match random.u8(..8) {
        0 => None,
        1 => Some(Body { claims: &bytes, ..Body::default() }.encode()),
        2 => Some([&[0x37, 0xa4, 0x30, 0xec][..], &bytes].concat().into()),
        _ => Some(bytes.into()),
    }
}

/// Shows so many random views, a second apart.
fn random_views(rig: &mut Rig, count: u64, bytes_max: usize) -> Vec<Kept> {
    let mut random = fastrand::Rng::with_seed(1);
    let next = |second| {
        let slots = Vec::from_iter((0..SLOTS).filter(|_| random.u8(..3) == 0));
        rig.write(slots.into_iter().map(|slot| (slot, any_body(&mut random, bytes_max))));
        let sign =
            |value: &'static str| Published::sign(&rig.roster, &rig.keys[2], 2, 4, value.into());
        let proof = Equivocation(sign("a").signed_entry(), sign("b").signed_entry());
        rig.view.evidence = Vec::from_iter((second / 3 % 2 == 1).then_some(proof));
        rig.show(1000 * second);
        rig.recorder.handle(None, 1000 * second + 1000);
        rig.view.clone()
    };
    (1..=count).map(next).collect()
}

#[test]
fn every_view_comes_back_as_it_was_in_any_order() {
    let mut rig = Rig::new(Retention { age: None, bytes: Some(16 * 100_000) });
    let views = random_views(&mut rig, 200, 2000);
    let (places, store) = (rig.places(), &rig.recorder.store);
    assert_eq!(places.len(), views.len());
    assert!(places.iter().any(|it| it.key > 0) && places[0].segment < places[199].segment);
    let (mut whole, mut part) = (Cursor::default(), Cursor::for_slot(17));
    for at in (0..200).chain((0..200).map(|it| it * 77 % 200)) {
        let (kept, shown) = (whole.read(store, places[at]).unwrap(), &views[at]);
        assert_eq!(
            (kept.snapshot, kept.evidence),
            (shown.snapshot.clone(), shown.evidence.clone())
        );
        let kept = part.read(store, places[at]).unwrap().snapshot;
        assert_eq!((kept.value(17), kept.value(1)), (shown.snapshot.value(17), None));
        assert_eq!(kept.value(18), None, "a neighbour in its page was hashed");
    }
}

#[test]
fn a_flipped_bit_anywhere_in_a_segment_is_noticed() {
    let mut rig = Rig::new(Retention::default());
    random_views(&mut rig, 3, 20);
    let (last, store) = (rig.places()[2], &rig.recorder.store);
    let whole = fs::read(store.segment_path(last.segment)).unwrap();
    assert_eq!((last.key, last.end), (0, whole.len() as u64));
    for at in 0..whole.len() {
        let mut damaged = whole.clone();
        damaged[at] ^= 1 << (at % 8);
        fs::write(store.segment_path(last.segment), damaged).unwrap();
        assert!(Cursor::default().read(store, last).is_err_and(|it| it.is::<Damage>()), "{at}");
    }
}

/// Keeps three views, and starts again with no index, and only the `part` of the segment and the other
/// `files`. Returns the segment's whole bytes.
fn lose_index(rig: &mut Rig, part: fn(&[Place]) -> u64, files: &[&str]) -> Vec<u8> {
    random_views(rig, 3, 20);
    let (old, dir) = (rig.recorder.store.clone(), TempDir::new().unwrap());
    let whole = fs::read(old.segment_path(1000)).unwrap();
    let store = Arc::new(Store::open(dir.path()).unwrap());
    store.save_roster(rig.roster.clone()).unwrap();
    let torn = [&whole[..], &[0x55; 100]].concat();
    fs::write(store.segment_path(1000), &torn[..part(&rig.places()) as usize]).unwrap();
    files.iter().for_each(|it| fs::rename(old.dir.join(it), store.dir.join(it)).unwrap());
    // The second start has an index again.
    for _ in 0..2 {
        rig.recorder =
            Recorder::open(store.clone(), Duration::from_secs(1), Retention::default()).unwrap();
    }
    rig._dir = dir;
    whole
}

fn is_damage_found(store: &Store) -> bool {
    crate::scrub::check_some(store, |_| true).unwrap();
    store.damaged().contains_key(&1000)
}

#[test]
fn views_that_a_copy_brings_back_are_reported_until_they_are_indexed() {
    let mut rig = Rig::new(Retention::default());
    let whole = lose_index(&mut rig, |places| places[2].end / 2, &[]);
    rig.write_and_show(9000);
    fs::write(rig.recorder.store.segment_path(1000), whole).unwrap();
    assert!(is_damage_found(&rig.recorder.store));
}

#[test]
fn with_no_index_a_lost_end_of_the_newest_segment_is_told_from_a_torn_write() {
    let [within, between, torn]: [fn(&[Place]) -> u64; 3] =
        [|it| it[2].end - 1, |it| it[1].end, |it| it[2].end + 100];
    for (part, files, is_file_damaged, gap) in [
        (within, &[][..], true, (2000, "damaged")),
        (within, &["shown"], true, (2000, "damaged")),
        (between, &["shown"], false, (2000, "damaged")),
        (torn, &["shown"], false, (3000, "stopped")),
    ] {
        let mut rig = Rig::new(Retention::default());
        lose_index(&mut rig, part, files);
        let store = rig.recorder.store.clone();
        assert_eq!(is_damage_found(&store), is_file_damaged);
        assert_eq!(store.progress.borrow().open_gap().unwrap().cause, gap.1);
        rig.write_and_show(9000);
        assert_eq!(is_damage_found(&store), is_file_damaged);
        assert_eq!(rig.gaps(), [(gap.0, 9000, gap.1.into())]);
    }
}

#[test]
fn what_is_settled_stays_so_however_late_views_and_scans_come() {
    let (mut rig, mut random) = (Rig::new(Retention::default()), fastrand::Rng::with_seed(2));
    let (mut now, mut dated, mut said) = (10_000, 0, Vec::new());
    for _ in 0..400 {
        now += [10, 300, 2500][random.usize(..3)];
        let time = now - [0, 40, 700, 5000][random.usize(..4)];
        let event = match random.u8(..10) {
            0..3 => {
                rig.write([(0, Some(now.to_string().into()))]);
                dated = time.max(dated);
                let (view, roster) = (rig.view.clone(), rig.roster.clone());
                Some(Event::View(Sighting { time: dated, view, roster }))
            }
            3 => Some(Event::Unchanged(time)),
            4 => Some(Event::Lost(Cause::Node, String::new())),
            _ => None,
        };
        rig.recorder.handle(event, now);
        let progress = rig.recorder.store.progress.borrow().clone();
        said.push((progress.settled_until(), progress.open_gap(), rig.times().len()));
    }
    let (times, gaps) = (rig.times(), rig.gaps());
    assert!(times.len() > 50 && gaps.len() > 20);
    for (settled, gap, count) in said {
        assert_eq!(times.partition_point(|it| *it <= settled), count, "at {settled}");
        let Some(from) = gap.map(|it| it.from.0).filter(|_| count < times.len()) else { continue };
        assert!(gaps.iter().any(|it| it.0 == from && it.1 > settled), "{from} to {settled}");
    }
}
