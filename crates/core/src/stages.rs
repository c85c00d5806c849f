//! Times the stages of each round on this node's own clock, for operators. Nothing waits on these times.

use std::time::Duration;

use crate::Time;

/// One stage of a round. It begins where the stage before it ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Sign,
    Relay,
    Cut,
    Values,
    Vouch,
    Seal,
    Vote,
    Certificate,
    View,
}

impl Stage {
    /// In the order of a round, each with its name and what ends it.
    pub const ALL: [(Self, &str, &str); 9] = [
        (Self::Sign, "sign", "the node signs its update"),
        (Self::Relay, "relay", "the node begins to pass on its row's values"),
        (Self::Cut, "cut", "the cut arrives"),
        (Self::Values, "values", "the node holds all the values of the cut"),
        (Self::Vouch, "vouch", "the node has coded and saved them, and sends its vouch"),
        (Self::Seal, "seal", "the seal arrives"),
        (Self::Vote, "vote", "the node has checked and saved the seal, and sends its vote"),
        (Self::Certificate, "certificate", "the certificate arrives"),
        (Self::View, "view", "the node holds the new view"),
    ];
}

/// Where one round's time went.
#[derive(Clone, Debug)]
pub struct RoundStages {
    /// A stage that did not end at this node is left out, and its time counts towards the next.
    pub took: Vec<(Stage, Duration)>,
    /// If the node had an update for this round, whether the round's view has it.
    pub made_it: Option<bool>,
}

pub(crate) struct Stopwatch {
    began_at: Time,
    has_update: bool,
    /// Whether an update was waiting already when the round began.
    had_update: bool,
    is_running: bool,
    ended_at: [Option<Time>; Stage::ALL.len()],
}

impl Stopwatch {
    pub fn new(now: Time) -> Self {
        Self {
            began_at: now,
            has_update: false,
            had_update: false,
            is_running: false,
            ended_at: Default::default(),
        }
    }

    /// Only a stage's first end in a round counts.
    pub fn end(&mut self, stage: Stage, at: Time) {
        if self.ended_at[stage as usize].is_none() {
            crate::trace::event(crate::trace::Work::Round, Stage::ALL[stage as usize].1, &[]);
        }
        self.ended_at[stage as usize].get_or_insert(at);
    }

    /// Idle time is no wait, so a round counts only from when an update waits or some stage ends.
    pub fn note_turn(&mut self, now: Time, has_update: bool) {
        self.has_update = has_update;
        if !self.is_running {
            let first = self.ended_at.into_iter().flatten().min();
            self.began_at = self.began_at.max(first.unwrap_or(now));
        }
        self.is_running |= has_update || self.ended_at.iter().any(Option::is_some);
    }

    /// Ends the round, and begins the next. `has_own` says whether its view has an entry that the node signed in it.
    pub fn lap(&mut self, now: Time, has_own: bool) -> RoundStages {
        self.end(Stage::View, now);
        let Self { has_update, had_update, .. } = *self;
        let next =
            Self { has_update, had_update: has_update, is_running: has_update, ..Self::new(now) };
        let Self { began_at: mut last, ended_at, .. } = std::mem::replace(self, next);
        let took = Stage::ALL.into_iter().filter_map(|(stage, ..)| {
            // A stage that a later one has overtaken did not hold the round up.
            let later = &ended_at[stage as usize..];
            let at = later[0].filter(|at| later.iter().flatten().all(|next| next >= at))?;
            let from = std::mem::replace(&mut last, at);
            last = last.max(from);
            Some((stage, last - from))
        });
        let took_part = had_update || ended_at[Stage::Sign as usize].is_some();
        RoundStages { took: took.collect(), made_it: took_part.then_some(has_own) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stages_add_up_to_the_round_though_some_are_missing_or_late() {
        let ms = Duration::from_millis;
        let mut watch = Stopwatch::new(ms(0));
        watch.note_turn(ms(100), true);
        watch.end(Stage::Cut, ms(110));
        watch.note_turn(ms(111), false);
        watch.end(Stage::Sign, ms(115));
        watch.end(Stage::Seal, ms(130));
        watch.end(Stage::Seal, ms(140));
        let took = watch.lap(ms(170), false).took;
        assert_eq!(took, [(Stage::Cut, ms(10)), (Stage::Seal, ms(20)), (Stage::View, ms(40))]);
        assert_eq!(watch.lap(ms(175), false).took, [(Stage::View, ms(5))]);
    }
}
