//! Adds up a scan, and keeps the tallies of the formulas last asked for.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

use axum::http::StatusCode;
use stillframe_core::crypto::Digest;
use stillframe_core::lattice::Seq;
use stillframe_core::members::Members;
use stillframe_core::roster::labels::REGION;
use stillframe_core::roster::number_at;
use stillframe_core::{NodeId, Roster, Snapshot, Time};
use stillframe_totals::{Exclusion, Formula, Slot, Tally, Totals};
use tokio::sync::watch;

use super::dates::Dates;
use super::question::Question;
use crate::chosen::Chosen;
use crate::clock::since_boot;
use crate::failure::Failure;
use crate::handle::{Handle, Newest};
use crate::parallel;
use crate::shown::{Row, Shown};

const _: () = assert!(stillframe_core::roster::SLOTS_MAX <= stillframe_totals::SLOTS_MAX);

/// Callers choose the formulas, so both the tallies and their slots together have a cap.
const TALLIES_MAX: usize = 32;
const TALLIED_SLOTS_MAX: usize = 1 << 19;
/// Keeps an answer to a few megabytes.
const GROUPS_MAX: usize = 10_000;

/// A fresh view, and all else that its total depends on.
pub(super) struct Scan {
    pub shown: Shown,
    /// No later than the scan began.
    pub began: Time,
    pub newest: watch::Receiver<Newest>,
    roster: Arc<Roster>,
}

impl Scan {
    pub fn new(
        handle: &Handle,
        snapshot: Arc<Snapshot>,
        chosen: &Chosen,
        began: Time,
    ) -> Result<Self, Failure> {
        let (evidence, roster) = (handle.evidence_for(&snapshot), handle.roster());
        let shown = Shown::new(snapshot, &evidence, &roster).only(chosen)?;
        Ok(Self { shown, began, newest: handle.newest(), roster })
    }
}

#[derive(Default)]
pub(super) struct Adder {
    /// The last used comes first. Each has the digest of the roster that gave it its labels.
    tallies: VecDeque<(Formula, Digest, Tally)>,
    sites: Option<Arc<Sites>>,
    pub dates: Dates,
    /// Whether several cores parse the values. A node leaves its cores to the protocol.
    pub is_parallel: bool,
}

/// What one roster says of whose values count. To work it out takes a pass over its whole history.
struct Sites {
    roster: Digest,
    retired: Members,
    /// For each site whose key has been replaced, the least seq that its present key can have signed.
    first_seqs: HashMap<NodeId, Seq>,
}

impl Sites {
    fn of(roster: &Roster) -> Self {
        Self {
            roster: roster.digest(),
            retired: roster.retired_by(roster.number()).into_iter().collect(),
            first_seqs: roster.rekeyed().into_iter().collect(),
        }
    }

    /// Such a value may be a thief's, and marks say nothing of it, since they belong to the present key.
    fn is_of_earlier_key(&self, slot: NodeId, seq: Seq) -> bool {
        self.first_seqs.get(&slot).is_some_and(|first| seq < *first)
    }
}

impl Adder {
    pub fn add_up(&mut self, question: &Question, scan: &Scan) -> Result<Totals, Failure> {
        if question.max_age.is_some() {
            self.dates.note(scan);
        }
        self.add_up_view(question, &scan.shown, &scan.roster)
    }

    /// `roster` is the view's own, or a later one.
    pub fn add_up_view(
        &mut self,
        question: &Question,
        shown: &Shown,
        roster: &Roster,
    ) -> Result<Totals, Failure> {
        let round = shown.snapshot.round();
        // The roster may have changed since the scan.
        let (number, mut replayed) = (number_at(round), None);
        let roster = match roster.previous() {
            _ if roster.number() <= number => roster,
            Some(previous) if previous.number() == number => previous,
            _ => replayed.insert(roster.earlier(number).ok_or_else(unknown_roster)?),
        };
        self.sites.take_if(|it| it.roster != roster.digest());
        let sites = self.sites.get_or_insert_with(|| Sites::of(roster).into()).clone();
        let mut tally = self.take_tally(&question.formula, roster)?;
        let now = since_boot();
        let slot = |Row { slot, seq, digest, value, equivocated, void, lost }| {
            let excluded = match () {
                () if sites.retired.contains(slot) => Some(Exclusion::Retired),
                () if equivocated => Some(Exclusion::Equivocated),
                () if void => Some(Exclusion::Void),
                () if lost => Some(Exclusion::Lost),
                () if value.is_none() || sites.is_of_earlier_key(slot, seq) => {
                    Some(Exclusion::Unwritten)
                }
                () => {
                    question.max_age.and_then(|max_age| self.dates.judge(slot, seq, now, max_age))
                }
            };
            let digest = u64::from_le_bytes(*digest.0.first_chunk().expect("a digest is longer"));
            Slot { slot, version: (seq, digest), excluded }
        };
        let (slots, value) = (shown.slots().map(slot), |it| shown.slot(it as NodeId).value);
        let totals = if self.is_parallel {
            let slots = Vec::from_iter(slots);
            let unread = Vec::from_iter(slots.iter().filter(|it| tally.would_read(it)));
            let bytes = |it: &&Slot| value(it.slot).map_or(0, <[u8]>::len);
            let parsed = parallel::map(&unread, bytes, |it| tally.parse(it, value(it.slot)));
            unread.iter().zip(parsed).for_each(|(it, parsed)| tally.remember(it.slot, parsed));
            tally.add_up(round, slots, value)
        } else {
            tally.add_up(round, slots, value)
        };
        self.tallies.push_front((question.formula.clone(), roster.digest(), tally));
        self.tallies.truncate((TALLIED_SLOTS_MAX / roster.slots()).clamp(1, TALLIES_MAX));
        match totals.groups.as_ref().map_or(0, |groups| groups.len()) {
            ..=GROUPS_MAX => Ok(totals),
            groups => {
                let message = format!(
                    "that label makes {groups} groups, and a total has {GROUPS_MAX} at most: choose \
                     fewer slots, or another label"
                );
                Err(Failure::new(StatusCode::UNPROCESSABLE_ENTITY, "too_many_groups", message))
            }
        }
    }

    fn take_tally(&mut self, formula: &Formula, roster: &Roster) -> Result<Tally, Failure> {
        let place = self.tallies.iter().position(|(known, ..)| known == formula);
        let mut tally = match place.and_then(|place| self.tallies.remove(place)) {
            Some((_, labelled, tally)) if labelled == roster.digest() => return Ok(tally),
            Some((.., tally)) => tally,
            None => Tally::new(formula.clone()),
        };
        formula.by.iter().chain(&formula.bound_by).try_for_each(|it| check_label(roster, it))?;
        tally.set_labels(roster.slots() as u32, |slot, it| roster.label(slot as NodeId, it));
        Ok(tally)
    }
}

fn unknown_roster() -> Failure {
    let message = "the view's roster has been replaced, and cannot be worked out: try again";
    Failure::new(StatusCode::SERVICE_UNAVAILABLE, "no_quorum", message)
}

/// A misspelt label would otherwise pass for one that every site lacks.
fn check_label(roster: &Roster, heading: &str) -> Result<(), Failure> {
    let slots = || 0..roster.slots() as NodeId;
    if heading == REGION || slots().any(|slot| roster.label(slot, heading).is_some()) {
        return Ok(());
    }
    let known = slots().flat_map(|slot| roster.each_label(slot).map(|(heading, _)| heading));
    let known = BTreeSet::from_iter(known.chain([REGION]));
    let message = format!(
        "no site has the label {heading:?}: the roster has {known:?}, and `stillframe roster label` \
         adds others"
    );
    Err(Failure::new(StatusCode::UNPROCESSABLE_ENTITY, "no_such_label", message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_formulas_last_asked_for_are_kept() {
        let roster = Arc::new(Roster::stand_in(4, 1).0);
        let (handle, _inbox) = crate::channel(0, roster.clone(), String::new);
        let scan =
            Scan::new(&handle, Snapshot::genesis(&roster).into(), &None, Time::ZERO).unwrap();
        let formula = |max: i64| Formula { max: Some(max.into()), ..Formula::default() };
        let mut adder = Adder::default();
        for max in (1..100).flat_map(|max| [0, max]) {
            let question =
                Question { formula: formula(max), slots: None, max_age: None, limit: Time::ZERO };
            adder.add_up(&question, &scan).unwrap();
        }
        let kept = Vec::from_iter(adder.tallies.into_iter().map(|it| it.0));
        assert_eq!((kept.len(), &kept[..3]), (TALLIES_MAX, &[99, 0, 98].map(formula)[..]));
    }
}
