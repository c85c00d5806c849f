//! Cuts of changed entries. A hash binds a cut to its batch, so that is made again like a signature.

use std::collections::{BTreeMap, VecDeque};

use stillframe_core::crypto::MultiSignature;
use stillframe_core::kernel::Code;
use stillframe_core::lattice::{Batch, Cut, Places, Published, Seal, Warrant};
use stillframe_core::message::{Goods, Proposal, Subject, Want};
use stillframe_core::{Message, NodeId};

use super::{Mutator, signing};
use crate::context::Context;

const KEPT_MAX: usize = 16;

struct Made {
    cut: Cut,
    batch: Batch,
    entries: Vec<Published>,
    vouches: BTreeMap<NodeId, MultiSignature>,
}

#[derive(Default)]
pub(super) struct Batches {
    /// The last whole entry that it has seen of each slot.
    pub entries: BTreeMap<NodeId, Published>,
    made: VecDeque<Made>,
}

impl Batches {
    /// A cut of a new batch, or the last hand-over's seal with that batch in place of its own.
    pub fn offer(&mut self, cx: &mut Context, mutator: &mut Mutator) -> Option<Message> {
        let count = cx.rng.usize(1..=self.entries.len().max(1));
        let mut entries = cx.rng.choose_multiple(self.entries.values().cloned(), count);
        if cx.rng.u8(..4) > 0 {
            entries = mutator.mutate(entries);
        }
        entries.sort_by_key(|it| it.slot);
        entries.dedup_by_key(|it| it.slot);
        entries.iter_mut().for_each(|it| signing::sign_entry(cx, it));
        let batch = Batch::new(entries.iter().map(|it| it.signed_entry().entry).collect())?;
        let code = Code::new(&cx.roster).filter(|_| cx.rng.u8(..4) == 0);
        let root = code.and_then(|code| code.encode(entries.iter().map(|it| &it.value), 0).root());
        let round = if cx.rng.bool() { cx.round() } else { cx.best_rank().1 };
        let cut = Cut { round, batch: batch.id(), root, renewed: false };
        // Without its slots and seqs, voters ask for the list.
        let places = if cx.rng.bool() { batch.places() } else { Places::default() };
        let own = cx.keys.share(cx.me, Subject::Cut(cut).topic(&cx.roster));
        self.made.push_front(Made { cut, batch, entries, vouches: [(cx.me, own)].into() });
        self.made.truncate(KEPT_MAX);
        Some(match cx.hand_over.clone().filter(|_| cx.rng.u8(..8) == 0) {
            Some(it) => {
                let warrant = Warrant::HandOver { ballot: it.ballot, batch: cut.batch };
                Message::Seal(Seal { warrant, vouchers: it.votes }.into())
            }
            None => {
                let (light_places, wave_in_micros) = Default::default();
                Message::Cut(Proposal { cut, places, light_places, wave_in_micros }.into())
            }
        })
    }

    /// Its answer to a message about one of its batches, and who is to get that.
    pub fn answer(
        &mut self,
        cx: &Context,
        from: NodeId,
        message: &Message,
    ) -> Option<(Vec<NodeId>, Message)> {
        match message {
            Message::Want { job, want } => {
                let made = self.made.iter().find(|it| it.cut.batch == *job)?;
                let goods = match want {
                    Want::Batch => Goods::Batch(made.batch.entries().to_vec()),
                    _ => Goods::Entries(made.entries.clone()),
                };
                Some((vec![from], Message::Supply { job: *job, goods }))
            }
            Message::Share(share) => {
                let made = self.made.iter_mut().find(|it| Subject::Cut(it.cut) == share.subject)?;
                made.vouches.insert(from, share.multi());
                (made.vouches.len() == cx.roster.quorum()).then(|| {
                    let vouchers = cx.roster.add_up(made.vouches.values());
                    let seal = Seal { warrant: Warrant::Cut(made.cut), vouchers };
                    (cx.everyone(), Message::Seal(seal.into()))
                })
            }
            _ => None,
        }
    }
}
