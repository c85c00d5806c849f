//! A second cutter beside the node's own, which has batches sealed behind the collectors' backs.
//!
//! It asks its fellows, and only as many correct voters as make a quorum with them. Those give their
//! shares to whoever repeats the cut, and no collector gets enough.

use std::collections::BTreeMap;
use std::time::Duration;

use stillframe_core::crypto::MultiSignature;
use stillframe_core::kernel::{Filled, Held};
use stillframe_core::lattice::{Cut, Published, Round, Seal, Seq, Warrant, may_cut, seq_of};
use stillframe_core::message::{Goods, Proposal, Subject, Want};
use stillframe_core::{Message, NodeId, Time};

use crate::context::Context;

const REPEAT_EVERY: Duration = Duration::from_millis(8);

struct Secret {
    proposal: Proposal,
    filled: Filled,
    /// The correct voters that are asked.
    asked: Vec<NodeId>,
    shares: BTreeMap<NodeId, MultiSignature>,
    seal: Option<Seal>,
    is_shown: bool,
}

#[derive(Default)]
pub(crate) struct Sealer {
    /// Oldest first. A voter keeps one cut of each cutter, so they are sealed one after another.
    secrets: Vec<Secret>,
    /// The last seq that it signed.
    signed: Seq,
    repeat_at: Time,
}

/// A cut of `entries`, which may be in any order, with its values.
pub(crate) fn cut_of(round: Round, mut entries: Vec<Published>) -> (Proposal, Filled) {
    entries.sort_by_key(|entry| entry.slot);
    entries.dedup_by_key(|entry| entry.slot);
    let filled =
        Filled::new(entries.into_iter().flat_map(Held::new).collect()).expect("it is sorted");
    let cut = Cut { round, batch: filled.batch().id(), root: None, renewed: false };
    (
        Proposal {
            cut,
            places: filled.batch().places(),
            light_places: Default::default(),
            wave_in_micros: 0,
        },
        filled,
    )
}

impl Sealer {
    /// The round to cut for, if voters would soon serve this member and no cut of its own is open.
    pub fn turn(&self, cx: &Context) -> Option<Round> {
        let (rank, round) = cx.best_rank();
        (rank < 4 && self.secrets.iter().all(|it| it.seal.is_some())).then_some(round)
    }

    /// This member's entry for `round`, unless it has signed that or a later one.
    pub fn entry(&mut self, cx: &mut Context, round: Round, bytes: usize) -> Option<Published> {
        let seq = seq_of(round);
        (seq > self.signed.max(cx.snapshot.view.seq(cx.me))).then(|| {
            self.signed = seq;
            cx.entry_of(seq, bytes)
        })
    }

    /// Its entry for the lowest seq that it has left, if a cut of `round` may hold that.
    pub fn lowest_entry(&mut self, cx: &mut Context, round: Round) -> Option<Published> {
        let seq = cx.lowest_seq_above(self.signed);
        may_cut(seq, round).then(|| {
            self.signed = seq;
            cx.entry(seq)
        })
    }

    /// In its turn, has a new entry of this size sealed.
    pub fn seal_own(&mut self, cx: &mut Context, bytes: usize) {
        if let Some(round) = self.turn(cx)
            && let Some(entry) = self.entry(cx, round, bytes)
        {
            self.seal(cx, round, vec![entry]);
        }
    }

    /// The victim is asked last of all.
    pub fn seal(&mut self, cx: &mut Context, round: Round, entries: Vec<Published>) {
        let (proposal, filled) = cut_of(round, entries);
        let fellows = cx.roster.voters().len() - cx.dupes.len();
        let needed = cx.roster.quorum().saturating_sub(fellows);
        let asked = cx.dupes.iter().rev().take(needed).copied().collect();
        let own = cx.keys.share(cx.me, Subject::Cut(proposal.cut).topic(&cx.roster));
        let shares = [(cx.me, own)].into();
        self.secrets.push(Secret { proposal, filled, asked, shares, seal: None, is_shown: false });
    }

    /// Call this in every turn.
    pub fn advance(&mut self, cx: &mut Context) {
        let round = cx.round();
        self.secrets.retain(|it| match &it.seal {
            Some(seal) => !seal.warrant.is_dead_in(round.saturating_sub(1)),
            None => it.proposal.cut.is_live_in(round),
        });
        if let Some(open) = self.secrets.iter().find(|it| it.seal.is_none())
            && self.repeat_at <= cx.now
        {
            self.repeat_at = cx.now + REPEAT_EVERY;
            let voters = open.asked.iter().copied().chain(cx.liars.iter());
            let to = voters.filter(|id| !open.shares.contains_key(id)).collect();
            cx.tell(to, Message::Cut(Box::new(open.proposal.clone())));
        }
    }

    /// When it next wants a turn.
    pub fn deadline(&self) -> Option<Time> {
        self.secrets.iter().any(|it| it.seal.is_none()).then_some(self.repeat_at)
    }

    /// The seals that `is_due` picks among those that it has not given out yet.
    pub fn take(&mut self, is_due: impl Fn(&Cut) -> bool) -> Vec<Message> {
        let due = self.secrets.iter_mut().filter(|it| !it.is_shown && is_due(&it.proposal.cut));
        let show = |secret: &mut Secret| {
            secret.is_shown = secret.seal.is_some();
            secret.seal.clone().map(|seal| Message::Seal(Box::new(seal)))
        };
        due.flat_map(show).collect()
    }

    /// Counts vouches, and supplies a batch until it is sealed. After that, peers must find it elsewhere.
    /// Returns what is for the node.
    pub fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        for secret in self.secrets.iter_mut() {
            let (cut, is_open) = (secret.proposal.cut, secret.seal.is_none());
            match &message {
                Message::Share(share) if share.subject == Subject::Cut(cut) => {
                    secret.shares.insert(from, share.multi());
                    if is_open && secret.shares.len() >= cx.roster.quorum() {
                        let vouchers = cx.roster.add_up(secret.shares.values());
                        secret.seal = Some(Seal { warrant: Warrant::Cut(cut), vouchers });
                    }
                    return None;
                }
                Message::Want { job, want } if *job == cut.batch && is_open => {
                    let goods = match want {
                        Want::Entries { wanted, .. } => {
                            let held = wanted.iter().flat_map(|it| secret.filled.item(it.slot));
                            Goods::Entries(held.take(8).map(|held| held.published()).collect())
                        }
                        _ => Goods::Batch(secret.filled.batch().entries().to_vec()),
                    };
                    cx.send(vec![from], Message::Supply { job: *job, goods });
                    return None;
                }
                _ => {}
            }
        }
        Some(message)
    }
}
