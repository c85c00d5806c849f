//! Asks the other voters how they are while a client wants to know, and answers when they ask.

use std::collections::HashMap;
use std::time::Duration;

use stillframe_config::Config;
use stillframe_core::message::{Health, OWN_VERSIONS, Survey};
use stillframe_core::{Machine, Message, NodeId, Time};

use super::Driver;
use crate::health::Gauges;

/// The least time between two questions to a member. One that asks twice as often is not answered.
const GAP: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Surveys {
    pub gauges: Gauges,
    /// As of the last report.
    pub own: Health,
    may_ask_at: Time,
    may_answer_at: HashMap<NodeId, Time>,
}

impl<P: Machine> Driver<P> {
    pub(super) fn survey_if_wanted(&mut self, now: Time) {
        let (mut wanted, challenge) = self.requests.inbox.take_members_to_survey();
        wanted.retain(|id| self.config.roster.voters().contains(*id));
        if !wanted.is_empty() && now >= self.surveys.may_ask_at {
            self.surveys.may_ask_at = now + GAP;
            let (micros, round) = (now.as_micros() as u64, self.requests.inbox.round());
            let survey = Survey { micros, round, challenge };
            if wanted.contains(&self.config.me) {
                wanted.retain(|id| *id != self.config.me);
                self.handle_health(now, self.config.me, survey, self.answer(survey));
            }
            self.route(now, wanted, &Message::Survey(survey));
        }
    }

    pub(super) fn handle_survey(&mut self, now: Time, from: NodeId, survey: Survey) {
        let may_answer_at = self.surveys.may_answer_at.entry(from).or_default();
        if now >= *may_answer_at {
            *may_answer_at = now + GAP / 2;
            self.route(now, vec![from], &Message::Health(survey, self.answer(survey).into()));
        }
    }

    fn answer(&self, survey: Survey) -> Health {
        let Config { roster, keys, .. } = &self.config;
        let signature = survey.challenge.map(|it| roster.sign_versions(it, OWN_VERSIONS, keys));
        let round = self.surveys.own.round.max(self.requests.inbox.round());
        Health { round, versions: OWN_VERSIONS, signature, ..self.surveys.own }
    }

    pub(super) fn handle_health(
        &mut self,
        now: Time,
        from: NodeId,
        survey: Survey,
        health: Health,
    ) {
        let trip = now.saturating_sub(Duration::from_micros(survey.micros));
        self.requests.inbox.note_health(
            from,
            trip,
            survey.round.saturating_sub(health.round),
            health,
        );
        if let Some((challenge, signature)) = survey.challenge.zip(health.signature) {
            self.requests.inbox.note_signature(from, challenge, signature);
        }
    }
}
