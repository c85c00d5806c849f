//! Which members' machines often pause, so that others take their turns as hubs.
//!
//! A poll can do without a few voters, but waits for as long as a hub is paused. Other tenants take most of their time
//! from a few machines. All must agree on whose turn it is, so each member times its own timers, and the worst say so.
//! They still answer, and are waited for. See `journal/quicker-polls.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Context;
use crate::members::Members;
use crate::message::Read;
use crate::{NodeId, Time};

const SPEAK_EVERY: Duration = Duration::from_secs(8);
/// One word may be lost.
const WORD_HOLDS_FOR: Duration = Duration::from_secs(20);
/// Any machine is this late now and then, and one long pause says little about the next.
const PAUSE_MIN: Duration = Duration::from_millis(2);
const PAUSE_MAX: Duration = Duration::from_millis(40);
/// A member whose pauses add up to less in [`SPEAK_EVERY`] says nothing.
const SPOKEN_FROM: Duration = Duration::from_millis(50);
/// At most one voter in so many gives up its turns. The rest, and so the liars, then have a third more.
const ONE_IN: usize = 4;
/// The high half of a word, which travels as a pong. Release 0.5.0 has sent no such ping, and ignores it.
const WORD_MARK: u64 = 0x7061_7573;

#[derive(Default)]
pub(super) struct Pauses {
    /// This node's, and when it next adds them up.
    own: Duration,
    speak_at: Option<Time>,
    /// Each member's milliseconds, and when it said so.
    words: BTreeMap<NodeId, (u32, Time)>,
    /// When the oldest word lapses.
    lapse_at: Option<Time>,
    worst: Members,
}

/// The milliseconds that a pong's `number` tells of, if it is a word.
pub(super) fn word_in(number: u64) -> Option<u32> {
    (number >> 32 == WORD_MARK).then_some(number as u32)
}

impl Pauses {
    /// Whether `id` should leave its turns to others.
    pub fn has(&self, id: NodeId) -> bool {
        self.worst.contains(id)
    }

    pub fn handle_word(&mut self, cx: &Context, from: NodeId, millis: u32) {
        let is_early = self.words.get(&from).is_some_and(|it| cx.now < it.1 + SPEAK_EVERY / 2);
        if !is_early && cx.roster.voters().contains(from) {
            self.words.insert(from, (millis, cx.now));
            self.rank(cx);
        }
    }

    /// The read path has woken `late`. `has_turns`: this node is not excused from them anyway.
    pub fn advance(&mut self, cx: &mut Context, late: Duration, has_turns: bool) {
        self.own += late.min(PAUSE_MAX) * u32::from(late >= PAUSE_MIN);
        if self.lapse_at.is_some_and(|at| cx.is_due(at)) {
            self.rank(cx);
        }
        // Members that start together speak in turn, so those that are no worse than the first stay silent.
        let spread = SPEAK_EVERY * cx.me / cx.roster.peer_slots() as u32;
        if cx.now < *self.speak_at.get_or_insert(cx.now + SPEAK_EVERY + spread) {
            return;
        }
        self.speak_at = Some(cx.now + SPEAK_EVERY);
        let own = std::mem::take(&mut self.own);
        let millis = own.as_millis() as u32;
        let worse = self.words.iter().filter(|(id, it)| **id != cx.me && it.0 >= millis).count();
        if own >= SPOKEN_FROM && worse < places(cx) && has_turns && !cx.grid.is_flat() {
            let word = Read::Pong(WORD_MARK << 32 | u64::from(millis));
            cx.send_all(cx.roster.voters().iter().collect(), word);
        }
    }

    fn rank(&mut self, cx: &Context) {
        self.words.retain(|_, (_, at)| cx.now < *at + WORD_HOLDS_FOR);
        self.lapse_at = self.words.values().map(|(_, at)| *at + WORD_HOLDS_FOR).min();
        let mut all = Vec::from_iter(self.words.iter().map(|(id, it)| (Reverse(it.0), *id)));
        all.sort_unstable();
        self.worst = all.into_iter().take(places(cx)).map(|(_, id)| id).collect();
    }
}

fn places(cx: &Context) -> usize {
    cx.roster.voters().len() / ONE_IN
}

#[cfg(all(test, feature = "stand-in"))]
#[test]
fn only_the_worst_quarter_give_up_their_turns_and_a_better_member_stays_silent() {
    let roster = crate::Roster::stand_in(16, 1).0.into();
    let mut cx = Context::new(roster, 0, crate::Tuning::default(), [0; 32], Time::ZERO);
    let mut pauses = Pauses::default();
    (1..16).for_each(|id| pauses.handle_word(&cx, id, id * 100));
    assert_eq!(pauses.worst, (12..16).collect());
    for (count, words) in [(10, 0), (40, 1)] {
        (0..count).for_each(|_| pauses.advance(&mut cx, PAUSE_MAX, true));
        cx.now += SPEAK_EVERY;
        pauses.advance(&mut cx, Duration::ZERO, true);
        assert_eq!(cx.outputs.len(), words);
    }
}
