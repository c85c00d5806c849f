//! Totals of views that are not fresh, for an archive.

use std::sync::Arc;

use stillframe_core::lattice::Equivocation;
use stillframe_core::{Roster, Snapshot};
use stillframe_totals::Totals;

use super::adder::Adder;
use super::exports::question_in;
use super::question::Question;
use crate::chosen::{self, Chosen};
use crate::failure::Failure;
use crate::service::choice_in;
use crate::shown::Shown;

/// Adds up one view after another, as a node would have.
pub struct PastTotals {
    question: Question,
    chosen: Chosen,
    adder: Adder,
}

impl PastTotals {
    /// `query` is that of a node's total. It must make sense under the `newest` roster.
    pub fn new(query: &str, newest: &Roster) -> Result<Self, Failure> {
        let question = question_in(query).map_err(Failure::bad_request)?;
        if question.max_age.is_some() {
            return Err(Failure::bad_request(
                "only a node knows values' ages: leave out max_age_ms",
            ));
        }
        let chosen = choice_in(question.slots.as_deref())?.map(|it| Arc::new(it.iter().collect()));
        let empty = Arc::new(Snapshot::genesis(newest));
        chosen::check_in(&empty, &chosen)?;
        let mut totals = Self { question, chosen, adder: Adder::default() };
        totals.adder.is_parallel = true;
        totals.add_up(empty, newest, &[]).map(|_| totals)
    }

    /// `roster` is the view's own.
    pub fn add_up(
        &mut self,
        snapshot: Arc<Snapshot>,
        roster: &Roster,
        evidence: &[Equivocation],
    ) -> Result<Totals, Failure> {
        let shown = Shown::new(snapshot, evidence, roster).only(&self.chosen)?;
        self.adder.add_up_view(&self.question, &shown, roster)
    }
}
