//! Answers polls at once, under good tags, with a last vote that is far too low or too high.

use std::collections::BTreeMap;

use stillframe_core::crypto::Statement;
use stillframe_core::lattice::Height;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct FalseVote {
    keys: BTreeMap<NodeId, [u8; 32]>,
}

impl Lie for FalseVote {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        let Message::Questions { number, questions } = message else { return Some(message) };
        // No two liars state the same vote, so that no one can add their tags up.
        let round = if cx.me.is_multiple_of(2) { 0 } else { cx.round() + 1000 };
        let (voted, mut tags) = (Height { round, weight: cx.me.into() }, Vec::new());
        for question in questions {
            let topic = Statement::Poll(question.root, voted).topic(&cx.roster);
            for scanner in question.scanners {
                let member = cx.roster.listing().members.get(usize::from(scanner))?;
                let key =
                    self.keys.entry(scanner).or_insert_with(|| cx.keys.shared_with(&member.keys));
                let mac = blake3::keyed_hash(key, &[&topic.0[..], &cx.me.to_le_bytes()].concat());
                tags.push(u64::from_le_bytes(*mac.as_bytes().first_chunk()?));
            }
        }
        cx.tell(vec![from], Message::Tagged { number, voted, tags });
        None
    }
}
