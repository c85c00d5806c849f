//! A voter's statement of its last vote, authenticated for each scanner.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::crypto::{Digest, Statement};
use crate::lattice::Height;
use crate::members::Members;
use crate::node::Context;
use crate::{Node, NodeId};

/// Whoever meets a spoilt tag asks for single ones for this long.
pub(super) const SINGLY_FOR: Duration = Duration::from_secs(60);

/// Asks each voter for its last vote, on behalf of some scanners.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Question {
    /// The root of the scanners' nonces.
    pub root: Digest,
    pub scanners: Vec<NodeId>,
    /// Keep each voter's tag apart, because a sum has been spoilt.
    pub singly: bool,
}

/// Says that `voters` all stated `voted`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tags {
    pub voted: Height,
    pub voters: Members,
    /// For each scanner, the XOR of the voters' tags. Or, singly, each voter's tags in turn.
    pub tags: Vec<u64>,
}

impl Tags {
    pub(super) fn fits(&self, question: &Question) -> bool {
        let lines = if question.singly { self.voters.len() } else { 1 };
        !self.voters.is_empty() && self.tags.len() == lines * question.scanners.len()
    }

    /// Leaves only the voters that `keeps` picks. A sum cannot be split, so it keeps all or none.
    pub(super) fn retain(&mut self, question: &Question, keeps: impl Fn(NodeId) -> bool) {
        if self.voters.iter().all(&keeps) {
            return;
        }
        let lines = self.voters.iter().zip(self.tags.chunks(question.scanners.len()));
        let (voters, lines): (Members, Vec<_>) =
            lines.filter(|(id, _)| question.singly && keeps(*id)).unzip();
        (self.voters, self.tags) = (voters, lines.concat());
    }

    /// Only the tags for the scanner at `index` of `scanners`.
    pub(super) fn for_scanner(&self, index: usize, scanners: usize) -> Self {
        let tags = self.tags.iter().skip(index).step_by(scanners).copied().collect();
        Self { voted: self.voted, voters: self.voters.clone(), tags }
    }
}

/// Joins `parts` that state the same vote. They must fit the question, and share no voter.
pub(super) fn add_up(question: &Question, mut parts: Vec<Tags>) -> Vec<Tags> {
    // Single tags stay in the order of their voters, so only parts that do not interleave join.
    parts.sort_by_key(|part| (part.voted, part.voters.iter().next()));
    parts.dedup_by(|part, sum| {
        let joins = part.voted == sum.voted
            && (!question.singly || sum.voters.iter().last() < part.voters.iter().next());
        if joins {
            sum.voters.extend(part.voters.iter());
            if question.singly {
                sum.tags.append(&mut part.tags);
            } else {
                sum.tags.iter_mut().zip(&part.tags).for_each(|(sum, tag)| *sum ^= tag);
            }
        }
        joins
    });
    parts
}

/// The key shared with each member.
pub(super) struct Keys(Vec<[u8; 32]>);

impl Keys {
    pub fn new(cx: &Context) -> Self {
        Self(
            cx.roster
                .listing()
                .members
                .iter()
                .map(|member| cx.keys.shared_with(&member.keys))
                .collect(),
        )
    }
}

impl Node {
    /// What a voter's tags are about.
    pub(super) fn poll_topic(&self, root: Digest, voted: Height) -> Digest {
        Statement::Poll(root, voted).topic(&self.cx.roster)
    }

    /// The voters whose tags for this node are right. A sum is right for all of them or for none.
    pub(super) fn check_tags(&self, root: Digest, part: &Tags) -> Vec<NodeId> {
        let topic = self.poll_topic(root, part.voted);
        let expected = part.voters.iter().map(|id| (id, self.tag(id, id, topic)));
        if part.tags.len() == part.voters.len() {
            let pairs = expected.zip(&part.tags);
            return pairs.filter(|((_, own), tag)| own == *tag).map(|((id, _), _)| id).collect();
        }
        let sum = expected.fold(0, |sum, (_, tag)| sum ^ tag);
        part.voters.iter().filter(|_| part.tags == [sum]).collect()
    }

    /// The same for the portal of `question`, which is always among its scanners. `part` must fit it.
    pub(super) fn check_own_tags(&self, question: &Question, part: &Tags) -> Vec<NodeId> {
        let Question { root, scanners, .. } = question;
        let own = scanners.iter().position(|id| *id == self.cx.me);
        own.map_or(Vec::new(), |own| self.check_tags(*root, &part.for_scanner(own, scanners.len())))
    }

    /// `voter`'s tag on `topic`, under the key that this node shares with `peer`. Naming the voter
    /// keeps a node's own tag from being handed back to it as the peer's.
    pub(super) fn tag(&self, peer: NodeId, voter: NodeId, topic: Digest) -> u64 {
        let key = &self.polls.keys.0[usize::from(peer)];
        let mut message = [0; 34];
        message[..32].copy_from_slice(&topic.0);
        message[32..].copy_from_slice(&voter.to_le_bytes());
        let mac = blake3::keyed_hash(key, &message);
        u64::from_le_bytes(*mac.as_bytes().first_chunk().expect("a hash is longer than a tag"))
    }
}
