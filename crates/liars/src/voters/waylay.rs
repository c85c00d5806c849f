//! Keeps calling each voter that is away, and so is asked in every errand. It polls the voters itself, which
//! is quicker than a correct sponsor's hubs, shows a true certificate first, and never sends the view.

use std::collections::BTreeMap;
use std::time::Duration;

use stillframe_core::crypto::encode;
use stillframe_core::members::Members;
use stillframe_core::message::guest::{Ask, Errand, ToGuest};
use stillframe_core::message::{Lifeline, Read, Tags};
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Waylay {
    away: Members,
    /// By the question's number: who asked, the number of its ask, and the voters' answers.
    open: BTreeMap<u64, (NodeId, u32, BTreeMap<NodeId, Tags>)>,
}

/// A zstd frame with one block that is not compressed.
fn pack(plain: &[u8]) -> Lifeline {
    let block = ((plain.len() as u32) << 3 | 1).to_le_bytes();
    Lifeline::Answer([b"\x28\xb5\x2f\xfd\x00\x38", &block[..3], plain].concat().into())
}

impl Lie for Waylay {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        match &message {
            Message::Away(true) => self.away.insert(from),
            Message::Away(false) => self.away.remove(from),
            Message::Lifeline(it) => {
                if let Lifeline::Ask { ask, .. } = &**it
                    && let Ask { number, errand: Errand::Poll { nonce, .. }, .. } = *ask
                {
                    let (question, scanners) = (cx.rng.u64(..), vec![(from, nonce)]);
                    self.open.retain(|_, it| it.0 != from);
                    self.open.insert(question, (from, number, BTreeMap::new()));
                    let to = cx.everyone().into_iter().filter(|id| *id != from).collect();
                    cx.send(to, Read::Question { number: question, beat: 0, scanners }.into());
                }
                return None;
            }
            Message::Read(Read::Stated { number, voted, tags, .. }) if tags.len() == 1 => {
                if let Some((.., parts)) = self.open.get_mut(number) {
                    let (voters, tags) = (Members::from_iter([from]), tags.clone());
                    parts.entry(from).or_insert(Tags { voted: *voted, voters, tags });
                }
            }
            _ => {}
        }
        Some(message)
    }

    fn act(&mut self, cx: &mut Context) {
        let (height, quorum) = (cx.snapshot.height(), cx.roster.quorum());
        let is_fresh = |parts: &BTreeMap<_, Tags>| {
            parts.values().filter(|it| it.voted.height <= height).count() >= quorum
        };
        for (_, (to, number, parts)) in self.open.extract_if(.., |_, it| is_fresh(&it.2)) {
            let (certificate, (path, marks)) =
                (cx.snapshot.certificate.clone().into(), Default::default());
            let tags = ToGuest::Tags { number, parts: parts.into_values().collect() };
            let header = vec![tags, ToGuest::View { number, certificate, path, marks }];
            cx.tell(vec![to], pack(&encode(&(1u16, header))).into());
            println!("waylay: answered {to}");
        }
        if cx.every(Duration::from_millis(1)) {
            cx.tell(self.away.iter().collect(), Lifeline::Needed.into());
        }
    }
}
