//! Spreads word of the next roster, and brings up to date whoever is under an old one.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stillframe_kernel::budget::weight_of;

use super::node::Whole;
use super::site::Ground;
use super::stubs::{Stubs, abridged};
use super::{Bid, Note, Site};
use crate::crypto::{Digest, Signature};
use crate::fetch::CHUNK_BYTES;
use crate::lattice::Certificate;
use crate::roster::{SignedChange, number_at};
use crate::{Message, NodeId, Time};

/// A peer is sent, and has checked, at most one note of a kind in this time.
pub(super) const NOTE_GAP: Duration = Duration::from_millis(20);
/// The gap before a peer is told the same again doubles at most so often.
const DOUBLINGS_MAX: u32 = 5;
/// The most of the roster's history that a peer is sent, or has checked.
const HISTORY_BYTES_PER_SECOND: u32 = 128 << 10;
const EARLY_MAX: usize = 64;
const EARLY_BYTES_MAX: usize = 128 << 10;

/// Whether a message of the next roster may be kept. A true one takes at most twice its length in memory.
fn is_small(message: &Message) -> bool {
    borsh::object_length(message).is_ok_and(|bytes| bytes <= EARLY_BYTES_MAX)
        && weight_of(message).is_some_and(|bytes| bytes <= 2 * EARLY_BYTES_MAX)
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Favour {
    Tell,
    Ask,
    CheckProof,
    CheckChanges,
    SendChange,
    Supply,
}

#[derive(Default)]
pub(super) struct News {
    /// Messages of the next roster, from peers that reached it a moment sooner.
    early: VecDeque<(NodeId, Message)>,
    /// Checked changes of later rosters, by digest. Only the operator can add to them.
    pub later: BTreeMap<Digest, SignedChange>,
    pub stubs: Stubs,
    /// How far each peer has been sent a history that takes several notes.
    told_up_to: BTreeMap<NodeId, u32>,
    told: BTreeMap<NodeId, Told>,
    allowed_at: BTreeMap<(NodeId, Favour), Time>,
    pub gossip_at: Time,
}

/// What a peer was last told in full. Each of its messages draws that again, which would fill a thin link
/// while it fetches the hand-over.
#[derive(Clone, Copy)]
struct Told {
    /// The peer's roster, and whether the proof was a certificate.
    gist: (u32, bool),
    repeats: u32,
    at: Time,
}

impl News {
    /// Forgets all, and returns the messages that came early.
    pub fn begin_again(&mut self) -> VecDeque<(NodeId, Message)> {
        std::mem::take(self).early
    }
}

pub(super) fn bytes_of(change: &SignedChange) -> usize {
    borsh::object_length(change).expect("a change can be encoded")
}

impl Site {
    /// Whether this node will do `peer` that favour now.
    pub(super) fn allows(&mut self, peer: NodeId, favour: Favour) -> bool {
        let (now, at) =
            (self.node.base.cx.now, self.news.allowed_at.entry((peer, favour)).or_default());
        let is_allowed = now >= *at;
        if is_allowed {
            *at = now + NOTE_GAP;
        }
        is_allowed
    }

    /// Puts the next such favour off for as long as `changes` take.
    pub(super) fn charge(&mut self, peer: NodeId, favour: Favour, changes: &[SignedChange]) {
        let bytes: usize = changes.iter().map(bytes_of).sum();
        let cost = Duration::from_secs(bytes as u64) / HISTORY_BYTES_PER_SECOND;
        self.news.allowed_at.insert((peer, favour), self.node.base.cx.now + cost.max(NOTE_GAP));
    }

    pub(super) fn on_note(&mut self, from: NodeId, note: Note) {
        let (number, is_retired) = (self.roster().number(), self.retirement.is_some());
        if self.node.base.peers.is_banned(from, self.node.base.cx.now) {
            return;
        }
        match note.next().map(|next| next.change.number) {
            Some(next) if next <= self.newest_roster().number() => {
                return self.tell(from, next.saturating_sub(1));
            }
            Some(next) if next > number + 1 => return self.ask(from),
            _ => {}
        }
        let is_own = from == self.node.base.cx.me;
        let Some(note) = (if is_own { Some(note) } else { self.fill_stubs(from, note) }) else {
            return;
        };
        match note {
            Note::InForce { changes, proof } if is_own => self.on_proof(None, &changes, proof),
            Note::Shown(key, changes, proof) if is_own => self.on_proof(Some(key), &changes, proof),
            Note::Met(key, progress) if is_own => {
                self.node.base.kernel.hear_progress(key, progress)
            }
            Note::Met(..) | Note::Shown(..) => {}
            Note::Behind(theirs) => self.tell(from, theirs),
            Note::WantValues { view, bytes: 0, .. } => self.on_want_end(from, view),
            Note::WantValues { view, seqs, first, bytes } => {
                self.on_want_values(from, view, &seqs, first, bytes)
            }
            Note::WantChange(signature) => self.on_want_change(from, signature),
            Note::InForce { changes, proof } => self.on_in_force(from, &changes, proof, None, None),
            Note::Unnamed { changes, proof, hand_over, word } => {
                hand_over.iter().for_each(|it| self.on_end(from, it));
                self.on_in_force(from, &changes, proof, hand_over, word)
            }
            Note::Values { view, slots } => {
                self.on_view_of_end(from, &view);
                self.on_values(from, view, slots)
            }
            Note::Changes(changes) => self.on_changes(from, &changes),
            _ if is_retired => {}
            Note::Next(next) if is_own => self.on_submitted(next),
            Note::Next(next) => self.on_bid(from, Bid::first(next)),
            Note::Bid(bid) => self.on_bid(from, bid),
            Note::WantBid => self.show_choice(from),
            Note::WantPledge(rank) => self.on_want_pledge(from, rank),
            Note::Closed(successor, word) => self.on_closed(from, successor, &word),
            Note::Pledge(pledge) => self.on_pledge(from, pledge),
            Note::Chosen(next, decision) => self.on_chosen(from, next, decision),
        }
    }

    pub(super) fn on_other_roster(&mut self, from: NodeId, theirs: u32, message: Message) {
        let number = self.roster().number();
        if theirs <= number {
            return self.tell(from, theirs);
        }
        if theirs > self.newest_roster().number() {
            self.ask(from);
        }
        if theirs == number + 1 && self.kernel().closing_change().is_some() && is_small(&message) {
            if self.news.early.len() == EARLY_MAX {
                self.news.early.pop_front();
            }
            self.news.early.push_back((from, message.under(theirs)));
        }
    }

    fn ask(&mut self, peer: NodeId) {
        if self.allows(peer, Favour::Ask) {
            self.send(vec![peer], Note::Behind(self.roster().number()));
        }
    }

    pub(super) fn send(&mut self, mut to: Vec<NodeId>, mut note: Note) {
        note.changes_mut().iter_mut().for_each(|it| *it = abridged(self.roster(), it));
        to.retain(|peer| *peer != self.node.base.cx.me);
        self.node.base.cx.send_all(to, note);
    }

    /// Whom this node passes news on to: its source tells one member of each row, and that one its row.
    pub(super) fn audience(&mut self, from: NodeId) -> Vec<NodeId> {
        let base = &mut self.node.base;
        let (grid, own) = (base.cx.grid.clone(), base.cx.row());
        let mut to = Vec::from_iter(
            base.cx.row_mates().filter(|_| from == base.cx.me || grid.row_of(from) != own),
        );
        for row in (0..grid.rows()).filter(|row| *row != own) {
            if from == base.cx.me {
                to.extend(base.pick_peer(grid.row_members(row).iter().copied()));
            }
        }
        to
    }

    /// The hand-over whose values this site can supply.
    pub(super) fn hand_over(&self) -> Option<Whole> {
        match &self.retirement {
            Some(retirement) => retirement.hand_over.clone(),
            None => self.node.held_hand_over(),
        }
    }

    /// Shows `peer`, who is under roster number `theirs`, that a later one is in force.
    pub(super) fn tell(&mut self, peer: NodeId, theirs: u32) {
        let roster = self.newest_roster().clone();
        let (gist, now) = ((theirs, self.in_force().is_some()), self.node.base.cx.now);
        let same = self.news.told.get(&peer).copied().filter(|it| it.gist == gist);
        let is_soon = same.is_some_and(|it| now < it.at + NOTE_GAP * (1 << it.repeats));
        if theirs >= roster.number() || is_soon || !self.allows(peer, Favour::Tell) {
            return;
        }
        let proof = self.in_force().map(|(_, certificate)| certificate.clone());
        if let Some(proof) = proof.or_else(|| Some(self.hand_over()?.certificate)) {
            // After the last note it begins again, so one that is lost comes round.
            let first = self.news.told_up_to.remove(&peer).unwrap_or(0).max(theirs);
            let (rest, mut bytes) = (&roster.changes()[first as usize..], 0);
            let abridged = |it| abridged(self.roster(), it);
            let fitting = rest.iter().map(abridged).enumerate().take_while(|(at, change)| {
                bytes += bytes_of(change);
                bytes <= CHUNK_BYTES || *at == 0
            });
            let changes = Vec::from_iter(fitting.map(|(_, change)| change));
            self.charge(peer, Favour::Tell, &changes);
            let is_unnamed = proof.ballot.successor.is_none() && !proof.ballot.names(&roster);
            let leads_there = |it: &&Certificate| it.ballot.successor == Some(roster.digest());
            let last = self.kernel().entered_on().filter(leads_there);
            let hand_over = self.ends.of(theirs).filter(|_| !is_unnamed).or(last);
            // H12: the peer can then tell whether it has gone past its roster's end.
            let ends_theirs = hand_over.is_some_and(|it| number_at(it.ballot.round) == theirs)
                && proof.ballot.successor.is_none();
            let hand_over = hand_over.cloned().map(Box::new);
            if changes.len() < rest.len() {
                self.news.told_up_to.insert(peer, first + changes.len() as u32);
                return self.send(vec![peer], Note::Changes(changes));
            }
            let repeats = same.map_or(0, |it| DOUBLINGS_MAX.min(it.repeats + 1));
            self.news.told.insert(peer, Told { gist, repeats, at: now });
            if is_unnamed || ends_theirs {
                let word = self.kernel().word_of_entry();
                self.send(vec![peer], Note::Unnamed { changes, proof, hand_over, word });
            } else {
                self.send(vec![peer], Note::InForce { changes, proof });
            }
        }
    }

    /// Those of `changes` that are past the current roster, after the known ones that lead to them.
    fn lead_up_to(&self, changes: &[SignedChange]) -> Vec<SignedChange> {
        let number = self.roster().number();
        let changes = &changes[changes.partition_point(|it| it.change.number <= number)..];
        let before = |it: &&SignedChange| self.news.later.get(&it.change.previous);
        let mut all = Vec::from_iter(std::iter::successors(changes.first(), before).cloned());
        all.reverse();
        all.extend(changes.iter().skip(1).cloned());
        all
    }

    pub(super) fn on_changes(&mut self, from: NodeId, changes: &[SignedChange]) {
        let is_new = |it: &SignedChange| !self.news.later.contains_key(&it.change.digest());
        let Some(last) = changes.last().filter(|it| is_new(it)) else { return };
        if !self.news.stubs.take_answer(from, last) && !self.allows(from, Favour::CheckChanges) {
            return;
        }
        let changes = self.lead_up_to(changes);
        if changes.first().is_none_or(|it| it.change.number != self.roster().number() + 1) {
            return;
        }
        self.charge(from, Favour::CheckChanges, &changes);
        match self.node.base.kernel.follow(&changes) {
            Some(_) => {
                self.news.later.extend(changes.into_iter().map(|it| (it.change.digest(), it)))
            }
            None => self.node.base.ban(from),
        }
    }

    fn on_in_force(
        &mut self,
        from: NodeId,
        changes: &[SignedChange],
        proof: Certificate,
        hand_over: Option<Box<Certificate>>,
        word: Option<Signature>,
    ) {
        let number = self.roster().number();
        let changes = &self.lead_up_to(changes)[..];
        let Some(first) = changes.first().filter(|_| !self.has_proof_of(changes)) else { return };
        if first.change.number > number + 1 {
            return self.ask(from);
        }
        if !self.allows(from, Favour::CheckProof) {
            return;
        }
        let Some(roster) = self.node.base.kernel.follow(changes) else {
            return self.node.base.ban(from);
        };
        if proof.is_made_under(&roster) {
            let kernel = &mut self.node.base.kernel;
            hand_over.inspect(|it| kernel.hear_of_hand_over(&roster, it));
            word.inspect(|it| kernel.hear_entered(from, &roster, it));
            if kernel.is_borne_out(&roster, &proof) {
                self.enter(roster, Ground::Certificate(from, proof));
            }
        } else if self.fetch.knows(&proof, &roster) || proof.is_hand_over_to(&roster) {
            // Those who made it hold it, and the site has left already.
            if self.retirement.is_some() && !self.votes_in(&roster) {
                return;
            }
            self.on_hand_over(from, roster, proof.clone());
            if let [next] = changes
                && self.roster().number() == number
                && self.retirement.is_none()
            {
                // Its sender may never supply it, and then the rest must make another.
                self.node.base.kernel.close_on_hand_over(next, &proof);
            }
        } else {
            self.node.base.ban(from);
        }
    }

    pub(super) fn advance_news(&mut self) {
        let Some(next) = self.kernel().closing_change().cloned() else {
            return self.node.hand_over = None;
        };
        if let Some((from, certificate)) = self.node.hand_over.take()
            && let Some(contents) = self.node.base.kernel.contents_of(&certificate.ballot)
            && let Some(roster) = self.node.base.kernel.follow(std::slice::from_ref(&next))
        {
            match certificate.is_hand_over_to(&roster) {
                true => self.enter(roster, Ground::HandOver(Whole { certificate, contents })),
                false => self.node.base.ban(from),
            }
        } else if self.node.base.cx.is_due(self.news.gossip_at)
            && let Some(chosen) = self.chosen()
        {
            // A roster that only some have closed has no quorum of either kind.
            self.news.gossip_at = self.node.base.cx.after(self.node.base.pace.step());
            let others = Vec::from_iter(self.node.base.cx.others());
            let peers = [(); 2].map(|()| self.node.base.cx.pick(&others));
            self.send(peers.into_iter().flatten().collect(), chosen);
        }
    }
}

#[test]
fn a_short_message_that_is_large_in_memory_is_not_kept_for_the_next_roster() {
    use crate::message::feed::{Cell, CellBody, Down};
    use crate::message::{Frame, Tunnel};

    let is_kept = |(count, body)| {
        let down =
            Down::Cells { cells: vec![Cell { cell: 0, seq: 0, body }; count], receipt: None };
        is_small(&Tunnel { id: 0, frame: Frame::Down(None, down) }.into())
    };
    let values = (120, CellBody::Whole(vec![0; 1000].into()));
    assert_eq!([values, (30_000, CellBody::None)].map(is_kept), [true, false]);
}
