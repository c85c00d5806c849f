//! Changes for thousands of sites at once. They need wire version 9.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::labels::{LABELS_MAX, LabelTable, Labels, is_label};
use super::pools::{PoolEdit, PoolError, Terms};
use super::{Edit, Edition, FIRST_WIRE_VERSION, NodeId, Roster, RosterError};
use crate::ids::NARROW_SLOTS;

/// The longest change. Any message has room for one, with what frames it.
pub const CHANGE_BYTES_MAX: usize = (1 << 20) - (4 << 10);
/// The longest that a release of wire version 8 takes from an operator.
pub const SMALL_CHANGE_BYTES_MAX: usize = 64 << 10;
/// So many keys fit in a small change. And a reader of `roster.toml` parses one edit at a time, in about 40 times its size.
pub const SITES_PER_EDIT: usize = 900;

impl Edition {
    /// Applies an [`Edit::Amend`] of the roster with that `number`.
    pub(super) fn amend(&mut self, number: u32, terms: &Terms) -> Result<(), RosterError> {
        let pool = self.pools.named(&terms.name).ok_or(PoolError::Unknown(terms.name.clone()))?;
        let mut ratings = pool.terms.ratings.clone();
        if !terms.ratings.is_empty() {
            Arc::make_mut(&mut ratings).extend(terms.ratings.iter());
        }
        Ok(self.pools.edit(number, &PoolEdit::Set(Terms { ratings, ..terms.clone() }))?)
    }

    /// H16: wire version 8 has no number for a wide slot. Slots are never taken back, so neither is the version.
    pub(super) fn check_slots(&self) -> Result<(), RosterError> {
        let fits =
            self.listing.members.len() <= NARROW_SLOTS || self.wire_version > FIRST_WIRE_VERSION;
        fits.then_some(()).ok_or(RosterError::TooOldForSlots)
    }

    /// H13: once a history has a change that only version 9 can have, that version stays in force.
    pub(super) fn check_bulk(&mut self, edits: &[Edit], bytes: usize) -> Result<(), RosterError> {
        let is_new = self.wire_version > FIRST_WIRE_VERSION;
        self.has_bulk |= is_new && bytes > SMALL_CHANGE_BYTES_MAX
            || edits.iter().any(|it| matches!(it, Edit::Labels(_) | Edit::Amend(_)));
        self.check_slots()?;
        if self.has_bulk && !is_new { Err(RosterError::TooOldForBulk) } else { Ok(()) }
    }
}

impl Roster {
    /// The longest change that may follow this roster.
    pub fn change_bytes_max(&self) -> usize {
        if self.has_takes() { CHANGE_BYTES_MAX } else { SMALL_CHANGE_BYTES_MAX }
    }

    /// Edits with the effect that these have on this roster, in fewer bytes. The labels of neighbouring
    /// slots share a table, and a pool's terms leave out the ratings that stay.
    pub fn condensed(&self, edits: Vec<Edit>) -> Vec<Edit> {
        let (mut condensed, mut pools) = (Vec::new(), self.pools().clone());
        let is_label = |edit: &Edit| matches!(edit, Edit::Label(..));
        for run in edits.chunk_by(|a, b| is_label(a) && is_label(b)) {
            let [Edit::Pool(edit)] = run else {
                condensed.extend(tables(run));
                continue;
            };
            let amendment = match edit {
                PoolEdit::Set(new) => {
                    pools.named(&new.name).and_then(|it| amendment(&it.terms, new))
                }
                _ => None,
            };
            condensed.push(amendment.map_or_else(|| Edit::Pool(edit.clone()), Edit::Amend));
            // A faulty edit is refused when the change is applied.
            _ = pools.edit(self.number() + 1, edit);
        }
        condensed
    }
}

/// `None` if a site gives up its own rating, which an amendment cannot say.
fn amendment(old: &Terms, new: &Terms) -> Option<Terms> {
    let changed = new.ratings.iter().filter(|(slot, it)| old.ratings.get(slot) != Some(it));
    let ratings = Arc::new(changed.map(|(slot, it)| (*slot, *it)).collect());
    old.ratings
        .keys()
        .all(|it| new.ratings.contains_key(it))
        .then(|| Terms { ratings, ..new.clone() })
}

/// `edits`, with a table in place of each run of labels that one can hold.
fn tables(mut edits: &[Edit]) -> Vec<Edit> {
    let mut tables = Vec::new();
    while let Some(edit) = edits.first() {
        let (mut headings, mut rows) = (BTreeSet::new(), Vec::<(NodeId, &Labels)>::new());
        for edit in edits.iter().take(SITES_PER_EDIT) {
            let Edit::Label(slot, labels) = edit else { break };
            let more = labels.keys().filter(|it| !headings.contains(it)).count();
            if rows.last().is_some_and(|last| last.0.checked_add(1) != Some(*slot))
                || headings.len() + more > LABELS_MAX
                || !labels.values().all(|it| is_label(it))
            {
                break;
            }
            headings.extend(labels.keys());
            rows.push((*slot, labels));
        }
        let is_table = rows.len() > 1 && !headings.is_empty();
        let table = || LabelTable::of(rows[0].0, &headings, rows.iter().map(|it| it.1));
        tables.push(if is_table { Edit::Labels(table().into()) } else { edit.clone() });
        edits = &edits[if is_table { rows.len() } else { 1 }..];
    }
    tables
}

#[cfg(all(test, feature = "stand-in"))]
mod tests {
    use fastrand::Rng;

    use super::*;
    use crate::crypto::{Digest, SecretKeys, encode};
    use crate::roster::{GuestEdit, GuestKeys, Limits};

    fn after(roster: &Roster, edits: Vec<Edit>) -> Result<Roster, RosterError> {
        roster.follow(&[roster.propose(edits).sign(&SecretKeys::from_seed(&[0; 32]))])
    }

    fn admission(slots: std::ops::Range<usize>) -> Edit {
        let keys = slots.map(|it| Digest::plain(&it.to_le_bytes()).0);
        let keys = keys.map(|key| GuestKeys { signing: key, exchange: key });
        Edit::Guests(GuestEdit::Admit(keys.collect(), Some(Limits::default())))
    }

    fn any_edit(rng: &mut Rng, roster: &Roster, slot: &mut NodeId) -> Edit {
        if rng.u8(..8) > 0 {
            *slot = if rng.u8(..8) > 0 { (*slot + 1) % 40 } else { rng.u32(..40) };
            let label = |_| (format!("h{}", rng.u8(..20)), format!("é {}", rng.u8(..)));
            return Edit::Label(
                *slot,
                [(); 3].map(label).into_iter().take(rng.usize(..4)).collect(),
            );
        }
        let name = ["line", "feeder"][rng.usize(..2)];
        let old = roster.pools().named(name).map(|it| it.terms.ratings.clone());
        let mut terms = Terms::new(name, rng.u64(1..9), rng.u64(..3));
        terms.ratings = old.filter(|_| rng.u8(..4) > 0).unwrap_or_default();
        Arc::make_mut(&mut terms.ratings).insert(rng.u32(..40), rng.u64(..4));
        terms.into()
    }

    #[test]
    fn condensed_edits_make_the_same_labels_ratings_and_doubts() {
        let (mut rng, mut slot, mut counts) = (Rng::with_seed(1), 0, [0; 2]);
        let first = Roster::stand_in(4, 1).0;
        let mut roster = after(&first, vec![Edit::Version(9), admission(4..40)]).unwrap();
        for _ in 0..200 {
            let edits = Vec::from_iter((0..20).map(|_| any_edit(&mut rng, &roster, &mut slot)));
            let condensed = roster.condensed(edits.clone());
            counts[0] += condensed.iter().filter(|it| matches!(it, Edit::Labels(_))).count();
            counts[1] += condensed.iter().filter(|it| matches!(it, Edit::Amend(_))).count();
            let mut labels = Vec::from_iter((0..40).map(|slot| roster.labels(slot)));
            for edit in &edits {
                if let Edit::Label(slot, new) = edit {
                    labels[*slot as usize].clone_from(new);
                }
            }
            let plain = after(&roster, edits).unwrap();
            roster = after(&roster, condensed).unwrap();
            assert_eq!(roster.pools().all(), plain.pools().all());
            assert!((0..40).map(|slot| roster.labels(slot)).eq(labels));
        }
        assert!(counts.iter().all(|count| *count > 100), "{counts:?}");
    }

    #[test]
    fn one_change_admits_10_000_sites_with_labels_and_version_8_has_no_such_change() {
        let label = |slot: NodeId| {
            let name = ("name".into(), format!("home-{slot:06}"));
            let feeder = ("feeder".into(), format!("feeder-{}", slot % 1000));
            Edit::Label(slot, [name, feeder, ("region".into(), "north-east".into())].into())
        };
        let old = Roster::stand_in(4, 1).0;
        let new = after(&old, vec![Edit::Version(9)]).unwrap();
        let edits = [admission(4..10_004)].into_iter().chain((4..10_004).map(label));
        let edits = new.condensed(edits.collect());
        assert_eq!(after(&old, edits.clone()).unwrap_err(), RosterError::TooOldForBulk);
        let full = after(&new, edits).unwrap();
        assert!(encode(&full.changes()[1]).len() <= new.change_bytes_max());
        assert_eq!(full.name(10_003), Some("home-010003"));
        for roster in [full, after(&new, vec![admission(4..2000)]).unwrap()] {
            let refusal = after(&roster, vec![Edit::Version(8)]).unwrap_err();
            assert_eq!(refusal, RosterError::TooOldForBulk);
        }
        assert!(
            after(&after(&new, vec![admission(4..900)]).unwrap(), vec![Edit::Version(8)]).is_ok()
        );
    }

    #[test]
    fn a_table_is_refused_unless_each_row_is_whole_and_has_a_slot() {
        let roster = after(&Roster::stand_in(4, 1).0, vec![Edit::Version(9)]).unwrap();
        let apply = |first, headings: &[&str], rows: &str| {
            let headings = headings.iter().map(|it| it.to_string()).collect();
            let table = LabelTable { first, headings, rows: rows.into() };
            after(&roster, vec![Edit::Labels(table.into())])
        };
        assert_eq!(apply(2, &["a", "b"], "x\t\n\ty\n").unwrap().label(3, "b"), Some("y"));
        assert_eq!(apply(3, &["a"], "x\ny\n").unwrap_err(), RosterError::NoMember(4));
        for (headings, rows) in [
            (&["a", "b"][..], "x\n"),
            (&["a"], "x\ty\n"),
            (&["a"], "x"),
            (&["a"], "x\r\n"),
            (&["a", "a"], "x\ty\n"),
            (&[""], "x\n"),
        ] {
            assert_eq!(
                apply(0, headings, rows).unwrap_err(),
                RosterError::BadLabels(0),
                "{rows:?}"
            );
        }
    }
}
