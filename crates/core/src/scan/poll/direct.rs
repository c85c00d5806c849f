//! A portal whose question is short of answers puts it to the missing voters themselves.
//!
//! That takes one round trip whichever heads have failed, so scanners have no cause to leave a correct
//! portal. It costs a message a voter, so it is rationed: lasting failures are for `deputies`.

use std::collections::VecDeque;
use std::time::Duration;

use super::{Question, Tags};
use crate::crypto::Digest;
use crate::lattice::Height;
use crate::members::Members;
use crate::{Message, Node, NodeId, Time};

/// A portal earns one message in this time, and can save up for `SAVED_MAX`.
const TIME_PER_VOTER: Duration = Duration::from_micros(500);
const SAVED_MAX: Duration = Duration::from_secs(1);
/// A voter to whom it has to connect first costs as much as this many more.
const HANDSHAKE_COST: usize = 4;
/// More handshakes at once would stall it for longer than any head keeps it waiting.
const STRANGERS_MAX: usize = 100;
const ASKED_MAX: usize = 16;

/// Questions that went out together: the root of each, and its number of scanners.
struct Asked {
    number: u64,
    questions: Vec<(Digest, usize)>,
}

#[derive(Default)]
pub(super) struct Direct {
    asked: VecDeque<Asked>,
    ask_at: Time,
    /// When the messages so far will have been earned.
    paid_at: Time,
    met: Members,
}

impl Node {
    /// Whether to look for short questions now. A fleet that is short of processor needs no more work,
    /// and a slow link could not carry the answers.
    pub(super) fn may_ask_directly(&mut self) -> bool {
        let Direct { ask_at, paid_at, .. } = self.polls.direct;
        !self.cx.grid.is_flat()
            && !self.peers.pings.is_strained()
            && !self.peers.pings.is_row_far()
            && self.cx.is_due(ask_at.max(paid_at.saturating_sub(SAVED_MAX)))
    }

    /// Each question comes with those who have answered it.
    pub(super) fn ask_directly(&mut self, short: Vec<(Question, Members)>) {
        let now = self.cx.now;
        let is_missing = |id: &NodeId| {
            short.iter().any(|(_, answered)| !answered.contains(*id))
                && self.peers.is_usable(*id, now)
                && !self.is_skipping_neighbour(*id)
        };
        let to: Vec<_> = self.cx.roster.voters().iter().filter(is_missing).collect();
        let is_connected = self.may_serve_block();
        let (number, gap) = (self.cx.below(usize::MAX / 2) as u64, self.poll_gap());
        let direct = &mut self.polls.direct;
        let strangers = to.iter().filter(|id| !is_connected && !direct.met.contains(**id)).count();
        if strangers > STRANGERS_MAX {
            return;
        }
        let cost = TIME_PER_VOTER * (to.len() + strangers * HANDSHAKE_COST) as u32;
        direct.paid_at = direct.paid_at.max(now) + cost;
        direct.met.extend(to.iter().copied());
        direct.ask_at = now + gap;
        let questions: Vec<_> = short.into_iter().map(|(question, _)| question).collect();
        let sizes = questions.iter().map(|it| (it.root, it.scanners.len())).collect();
        direct.asked.truncate(ASKED_MAX - 1);
        direct.asked.push_front(Asked { number, questions: sizes });
        self.cx.send_all(to, Message::Questions { number, questions });
    }

    /// Takes a voter's tags, if `number` is that of questions which went directly.
    pub(super) fn take_direct_tags(
        &mut self,
        from: NodeId,
        number: u64,
        voted: Height,
        tags: &[u64],
    ) {
        let asked = self.polls.direct.asked.iter().find(|asked| asked.number == number);
        let mut rest = tags;
        for (root, size) in asked.map(|asked| asked.questions.clone()).unwrap_or_default() {
            let Some(own) = rest.split_off(..size) else { return };
            let part = Tags { voted, voters: [from].into_iter().collect(), tags: own.to_vec() };
            self.take_answers(root, part);
        }
    }
}
