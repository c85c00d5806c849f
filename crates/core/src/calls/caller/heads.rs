//! A proposer's choice of heads.

use std::time::Duration;

use super::conduct::{Conduct, Limits, Verdict};
use crate::crypto::Digest;
use crate::members::Members;
use crate::node::Context;
use crate::timing::doubled;
use crate::{Node, NodeId, Time};

const FORMER_FOR: Duration = Duration::from_millis(500);
/// An unreliable head keeps its place this long, doubled for each that was so before it, since in
/// a row that is half liars every correct head seems unreliable.
const TENURE_MIN: Duration = Duration::from_millis(125);
const TENURE_MAX: Duration = Duration::from_secs(60);

/// The place of one row's head.
struct Post {
    head: NodeId,
    appointed_at: Time,
    /// The head before it, which may still finish the polls that it has begun.
    former: Option<(NodeId, Time)>,
    conduct: Conduct,
    /// How many successive heads were unreliable.
    unreliable: u32,
}

impl Post {
    fn appoint(&mut self, head: NodeId, now: Time) {
        self.former = Some((self.head, now + FORMER_FOR));
        (self.head, self.appointed_at, self.conduct) = (head, now, Conduct::default());
    }
}

pub(crate) struct Heads {
    posts: Vec<Post>,
}

impl Heads {
    pub fn new(cx: &Context) -> Self {
        let post = |row: usize| {
            let members = cx.grid.row_members(row);
            Post {
                head: members[(usize::from(cx.me) + members.len() / 2) % members.len()],
                appointed_at: cx.now,
                former: None,
                conduct: Conduct::default(),
                unreliable: 0,
            }
        };
        Self { posts: (0..cx.grid.rows().len()).map(post).collect() }
    }

    /// A successor starts with the heads that work now.
    pub fn inherit(&mut self, cx: &Context, heads: &[NodeId]) {
        for (at, (post, head)) in self.posts.iter_mut().zip(heads).enumerate() {
            if post.head != *head && cx.grid.contains(&cx.grid.rows()[at], *head) {
                post.appoint(*head, cx.now);
            }
        }
    }

    pub fn head(&self, row: usize) -> NodeId {
        self.posts[row].head
    }

    pub(super) fn all(&self) -> Vec<NodeId> {
        self.posts.iter().map(|post| post.head).collect()
    }

    pub(super) fn note_won(&mut self, topic: Digest, now: Time) {
        self.posts.iter_mut().for_each(|post| post.conduct.note_won(topic, now));
    }

    pub fn serves_polls(&self, peer: NodeId, now: Time) -> bool {
        let was_head =
            |post: &Post| post.former.is_some_and(|(id, until)| id == peer && now < until);
        self.is_head(peer) || self.posts.iter().any(was_head)
    }

    pub fn is_head(&self, peer: NodeId) -> bool {
        self.posts.iter().any(|post| post.head == peer)
    }
}

impl Node {
    fn head_limits(&self) -> Limits {
        let round_trip = self.peers.round_trip;
        let slack = (self.row_linger() + self.peers.pings.stall()) * 2 + round_trip / 4;
        // A head that checks its sums may have a search to do.
        let is_strict = self.caller.is_strict(self.cx.now);
        let silence = self.fetch_grace() * if is_strict { 3 } else { 1 };
        Limits { usual: round_trip + slack + self.disk.sync_time, slack, silence }
    }

    /// Notes a call that every voter should answer, and returns those to call directly as well.
    pub(super) fn pick_probes(&mut self, topic: Digest, is_ballot: bool) -> Vec<NodeId> {
        let (now, limits, mut probes) = (self.cx.now, self.head_limits(), Vec::new());
        for (at, post) in self.heads.posts.iter_mut().enumerate() {
            let mut voters = self.cx.grid.row_members(at).to_vec();
            voters.retain(|id| {
                ![post.head, self.cx.me].contains(id) && self.peers.is_usable(*id, now)
            });
            probes.extend(post.conduct.pick_probes(&mut self.cx, voters, is_ballot, limits));
            post.conduct.note_call(topic, now);
        }
        probes
    }

    pub(super) fn note_delivery(&mut self, from: NodeId, topic: Digest, signers: &Members) {
        let (now, limits, at) = (self.cx.now, self.head_limits(), self.cx.grid.row_of(from));
        let post = &mut self.heads.posts[at];
        if post.head == from {
            post.conduct.note_sum(topic, signers, limits, now);
            self.caller.note_delivered(signers, now);
        } else if signers.iter().eq([from]) {
            post.conduct.note_direct(topic, from, now);
        }
    }

    /// Replaces heads that are down, or whose conduct has failed.
    pub(crate) fn advance_heads(&mut self) {
        let (now, limits, linger) = (self.cx.now, self.head_limits(), self.row_linger());
        for at in 0..self.heads.posts.len() {
            let (post, members) = (&mut self.heads.posts[at], self.cx.grid.rows()[at].len());
            let tenure = doubled(TENURE_MIN, post.unreliable, TENURE_MAX);
            let is_down = !self.peers.is_usable(post.head, now) && now > post.appointed_at + linger;
            // Voters in the last certificate are alive, and quick enough to have made its quorum.
            let quick = match post.conduct.verdict(&mut self.cx, members, limits) {
                Some(Verdict::Mute(witnesses)) => witnesses,
                Some(Verdict::Unreliable) if now > post.appointed_at + tenure => {
                    let is_run = now < post.appointed_at + 2 * TENURE_MAX;
                    post.unreliable = if is_run { post.unreliable + 1 } else { 0 };
                    self.chain.best.votes.signers.clone()
                }
                _ if is_down && members > 1 => self.chain.best.votes.signers.clone(),
                _ => continue,
            };
            self.replace_head(at, &quick);
        }
    }

    /// Picks one of `quick`, unless another member has a better record.
    fn replace_head(&mut self, at: usize, quick: &Members) {
        let (now, old) = (self.cx.now, self.heads.head(at));
        self.peers.strike(old, now);
        let mut others = self.cx.grid.row_members(at).to_vec();
        others.retain(|id| *id != old);
        let is_quick = |id: &NodeId| quick.contains(*id) && self.peers.is_usable(*id, now);
        let quick: Vec<_> = others.iter().copied().filter(is_quick).collect();
        let picks = [self.pick_peer(&quick), self.pick_peer(&others)].into_iter().flatten();
        let next = picks
            .min_by_key(|id| (!self.peers.is_heard_of(*id, now), self.peers.strikes(*id, now)));
        self.heads.posts[at].appoint(next.unwrap_or(old), now);
    }
}
