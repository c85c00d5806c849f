//! Whether a value is too old to add, by this node's clock alone.
//!
//! A value that a scan lacked took effect after that scan began, and one that the node has seen took
//! effect before then. `handle::ages` has such bounds for the node's newest view, but a scan can be
//! ahead of that, and a guest's scans pass it by. So the scans of totals are noted here, and the
//! other bounds only narrow these.

use std::hash::{DefaultHasher, Hasher};
use std::time::Duration;

use stillframe_core::lattice::{Body, Seq};
use stillframe_core::{NodeId, Time};
use stillframe_totals::Exclusion;

use super::adder::Scan;
use crate::clock::since_boot;
use crate::handle::is_no_news;

/// When the value at one seq took effect.
#[derive(Clone, Copy, Default)]
struct Date {
    seq: Seq,
    after: Option<Time>,
    before: Time,
}

#[derive(Clone, Copy, Default)]
struct Record {
    newest: Date,
    /// Scans that overlap can end in any order, so a total may still show this one.
    earlier: Date,
    /// When the last scan began that showed nothing above `newest`.
    current_at: Option<Time>,
    /// When `newest.seq` was first noted.
    noted_at: Time,
    /// Hashes of the value and of the claims. A higher seq need not renew the value.
    parts: [u64; 2],
    /// The [write](Body::repeated_write) that the entry at `newest.seq` repeats.
    write: u8,
}

#[derive(Default)]
pub(super) struct Dates(Vec<Record>);

impl Dates {
    pub fn note(&mut self, Scan { shown, began, newest, .. }: &Scan) {
        let (snapshot, now) = (&shown.snapshot, since_boot());
        self.0.resize(self.0.len().max(snapshot.view.slots()), Record::default());
        let mut changed = Vec::new();
        for slot in shown.numbers() {
            let (seq, record) = (snapshot.view.version(slot).seq, &mut self.0[slot as usize]);
            // Only a node that has served from a backup goes back in a scan that began later.
            if seq < record.newest.seq && *began > record.noted_at {
                *record = Record::default();
            }
            if seq > record.newest.seq {
                let (old, body) = (*record, snapshot.body(slot));
                let Body { value, claims, .. } = Body::of(body);
                let parts = [value.unwrap_or_default(), claims].map(hash);
                let keeps_value = parts[0] == old.parts[0]
                    && is_no_news(body, old.write, parts[1] != old.parts[1]);
                let newest = match keeps_value {
                    true => Date { seq, ..old.newest },
                    false => Date { seq, after: old.current_at, before: now },
                };
                let write = Body::repeated_write(body);
                *record =
                    Record { newest, earlier: old.newest, noted_at: now, parts, write, ..old };
                changed.push(slot);
            }
            record.current_at = record.current_at.max(Some(*began));
        }
        // The driver waits while this is borrowed.
        for some in changed.chunks(1024) {
            let ages = &newest.borrow().ages;
            for slot in some {
                let date = &mut self.0[*slot as usize].newest;
                let [before, after] = ages.times(*slot, date.seq);
                date.after = date.after.max(after);
                date.before = before.map_or(date.before, |it| it.min(date.before));
            }
        }
    }

    /// Why the value at `seq` is not added, unless it is surely no older than `max_age`.
    pub fn judge(&self, slot: NodeId, seq: Seq, now: Time, max_age: Duration) -> Option<Exclusion> {
        let mut dates =
            self.0.get(slot as usize).into_iter().flat_map(|it| [it.newest, it.earlier]);
        let is_recent = |time: Time| now.saturating_sub(time) <= max_age;
        match dates.find(|date| date.seq == seq) {
            Some(date) if date.after.is_some_and(is_recent) => None,
            Some(date) if !is_recent(date.before) => Some(Exclusion::Stale),
            _ => Some(Exclusion::Undated),
        }
    }
}

fn hash(bytes: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    hasher.write(bytes);
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use stillframe_core::{Roster, Snapshot};

    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    /// Notes a scan that shows slot 1 so.
    fn note(dates: &mut Dates, began: Time, seq: Seq, body: &[u8]) {
        let roster = Arc::new(Roster::stand_in(4, 1).0);
        let mut snapshot = Snapshot::genesis(&roster);
        snapshot.view.set(1, stillframe_core::lattice::Version { seq, ..Default::default() });
        snapshot.values.set(1, Some(body.to_vec().into()));
        let handle = crate::channel(0, roster, String::new).0;
        dates.note(&Scan::new(&handle, snapshot.into(), &None, began).unwrap());
    }

    #[test]
    fn a_value_counts_only_while_a_recent_scan_lacked_it() {
        let (mut dates, start) = (Dates::default(), since_boot());
        note(&mut dates, start, 2, b"a");
        assert_eq!(dates.judge(1, 2, start, MINUTE), Some(Exclusion::Undated));
        note(&mut dates, start, 4, b"a");
        note(&mut dates, since_boot(), 4, b"a");
        let at = |now| dates.judge(1, 4, now, MINUTE);
        assert_eq!(at(start + MINUTE), None);
        assert_eq!(at(start + MINUTE + Duration::from_nanos(1)), Some(Exclusion::Undated));
        assert_eq!(at(since_boot() + MINUTE * 2), Some(Exclusion::Stale));
    }

    #[test]
    fn a_claim_renews_no_value_and_the_next_write_of_the_same_one_does() {
        let (mut dates, start) = (Dates::default(), since_boot());
        let with = |claims| Body { value: Some(b"a"), claims, ..Body::default() }.encode();
        note(&mut dates, start, 2, b"a");
        note(&mut dates, start, 4, &with(b"a list"));
        assert_eq!(dates.judge(1, 4, start, MINUTE), Some(Exclusion::Undated));
        let pointing = with(b"\xff\xff");
        assert!(Body::of(&pointing).points_to_annex());
        note(&mut dates, start, 6, &pointing);
        assert_eq!(dates.judge(1, 6, start, MINUTE), None);
    }

    #[test]
    fn a_scan_that_ends_late_keeps_its_date_and_a_fleet_that_went_back_has_none() {
        let (mut dates, start) = (Dates::default(), since_boot());
        for seq in [0, 2, 4, 2] {
            note(&mut dates, start, seq, b"a");
        }
        assert_eq!([2, 4].map(|seq| dates.judge(1, seq, start, MINUTE)), [None; 2]);
        note(&mut dates, since_boot() + MINUTE, 2, b"b");
        assert_eq!(dates.judge(1, 2, start, MINUTE), Some(Exclusion::Undated));
    }
}
