//! Polls every portal for single tags, and as a head asks every voter to tag for every member.

use stillframe_core::message::Question;
use stillframe_core::{Message, NodeId};

use super::Volley;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Polls;

impl Volley for Polls {
    fn fire(&mut self, cx: &mut Context, _: Vec<NodeId>) {
        let (nonce, heads) = (cx.digest(), cx.heads.clone());
        cx.tell(heads.clone(), Message::Poll { nonce, singly: true });
        if heads.contains(&cx.me) {
            let question = Question { root: nonce, scanners: cx.everyone(), singly: true };
            cx.tell(heads, Message::PollRow(question.clone()));
            let row = cx.grid.row_members(cx.grid.row_of(cx.me)).to_vec();
            cx.tell(row, Message::Questions { number: 0, questions: vec![question; 16] });
        }
    }
}
