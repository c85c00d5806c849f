//! The peers that have said that they are away, and so are sent nothing unasked.

use std::collections::BTreeMap;
use std::time::Duration;

use super::summons::slack;
use crate::context::Context;
use crate::lattice::Round;
use crate::members::Members;
use crate::message::Lifeline;
use crate::read::{Board, LOOK_EVERY};
use crate::{NodeId, Output, Time};

/// A word that a member is away holds for this long.
pub(crate) const AWAY_FOR: Duration = Duration::from_secs(60);
/// Those that are away are called after every so many looks at one open round.
const STALLED_LOOKS: u32 = 6;

#[derive(Default)]
pub(crate) struct Absences {
    /// When each last said that it is away, and when its connections were last emptied.
    said_at: BTreeMap<NodeId, (Time, Time)>,
    /// The round in which this node waits for a quorum, and at how many looks on end.
    open: Option<(Round, u32)>,
}

impl Absences {
    /// Goes on under the roster of `cx`. Those who were `away` under the last one are on the same links.
    pub fn succeed(self, cx: &mut Context, board: &Board, away: &Members) -> Self {
        let is_away = |id: &NodeId| away.contains(*id) || away.contains(cx.me);
        cx.away = cx.roster.voters().iter().filter(is_away).collect();
        (!away.is_empty()).then(|| announce(cx, board, Members::default()));
        self
    }

    /// Its word may then have overtaken what it sent before it went.
    pub fn has_just_spoken(&self, now: Time, peer: NodeId) -> bool {
        self.said_at.get(&peer).is_some_and(|(at, _)| now < *at + AWAY_FOR / 6)
    }

    /// Whatever else a peer sends shows that it is back, so a lost word of that holds up no round.
    pub fn note(&mut self, cx: &mut Context, board: &Board, peer: NodeId, is_away: bool) {
        let mut new = Members::default();
        if is_away {
            let last = self.said_at.get(&peer).map(|(_, hushed_at)| *hushed_at);
            // A word that was long on its way must not cut off what the peer has asked for since.
            let kept = last.filter(|at| cx.away.contains(peer) || cx.now < *at + AWAY_FOR / 2);
            new.extend(kept.is_none().then_some(peer));
            self.said_at.insert(peer, (cx.now, kept.unwrap_or(cx.now)));
        }
        if cx.away.contains(peer) != is_away {
            if is_away {
                cx.away.insert(peer)
            } else {
                cx.away.remove(peer)
            }
            announce(cx, board, new);
        }
    }

    /// Call this at each look. Those that are away would be slow to find out, with dead upstreams to try.
    /// `lacks_quorum`: polls go unanswered too, so the round is not merely slow. Says whether it has called any.
    pub fn call_back(&mut self, cx: &mut Context, open: Option<Round>, lacks_quorum: bool) -> bool {
        let looks = self.open.filter(|(round, _)| Some(*round) == open).map_or(0, |it| it.1) + 1;
        self.open = open.map(|round| (round, looks));
        let is_slow = LOOK_EVERY * looks < slack(&cx.roster);
        let is_due = if lacks_quorum {
            looks.is_multiple_of(2)
        } else {
            looks.is_multiple_of(STALLED_LOOKS) && !is_slow
        };
        is_due.then(|| cx.send_all(cx.away.iter().collect(), Lifeline::Needed));
        is_due && !cx.away.is_empty()
    }

    pub fn age(&mut self, cx: &mut Context, board: &Board) {
        let now = cx.now;
        let lapsed =
            Vec::from_iter(self.said_at.extract_if(.., |_, (at, _)| now >= *at + AWAY_FOR));
        lapsed.into_iter().for_each(|(peer, _)| self.note(cx, board, peer, false));
    }
}

/// Tells the read path and the driver who is away.
pub(super) fn announce(cx: &mut Context, board: &Board, new: Members) {
    board.notices().away = Some(cx.away.clone());
    cx.outputs.extend([Output::Away { all: cx.away.clone(), new }, Output::Wake]);
}
