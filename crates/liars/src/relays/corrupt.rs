//! Changes the values, signatures, sums and tags that it passes on.

use bytes::Bytes;
use stillframe_core::crypto::Digest;
use stillframe_core::lattice::Height;
use stillframe_core::message::{Goods, Read};
use stillframe_core::{Message, NodeId};

use super::is_relayed;
use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Corrupt;

impl Lie for Corrupt {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, mut message: Message) {
        if !is_relayed(cx, &message) {
            return cx.send(to, message);
        }
        let other = cx.entry(1);
        let mut spoil = |value: &mut Bytes, signature: &mut [u8; 64]| match cx.rng.bool() {
            true => *value = other.value.clone(),
            false => *signature = other.signature,
        };
        match &mut message {
            Message::Bundle(bundle) => {
                bundle.iter_mut().for_each(|it| spoil(&mut it.bytes, &mut it.signature));
            }
            Message::Supply { goods: Goods::Entries(entries), .. } => {
                entries.iter_mut().for_each(|it| spoil(&mut it.value, &mut it.signature));
            }
            Message::Seal(seal) => seal.vouchers.sum = cx.keys.share(cx.me, Digest::VOID).sum,
            Message::Certificate(certificate) => certificate.ballot.view = cx.digest(),
            Message::Read(Read::Report(report)) => {
                report.parts.iter_mut().for_each(|part| part.voted = Height::default().into());
            }
            _ => return cx.send(to, message),
        }
        cx.tell(to, message);
    }
}
