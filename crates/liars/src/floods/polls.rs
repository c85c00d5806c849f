//! Polls every portal for single tags, and as a portal or a head asks every voter to tag for every member.

use stillframe_core::message::Question;
use stillframe_core::{Message, NodeId};

use super::Volley;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Polls;

impl Volley for Polls {
    fn fire(&mut self, cx: &mut Context, _: Vec<NodeId>) {
        let (nonce, heads) = (cx.digest(), cx.heads.clone());
        let portals = cx.everyone().into_iter().filter(|id| cx.grid.is_portal(*id)).collect();
        cx.tell(portals, Message::Poll { nonce, singly: true });
        let question = Question { root: nonce, scanners: cx.everyone(), singly: true };
        if cx.grid.is_portal(cx.me) {
            cx.tell(heads.clone(), Message::PollRow(question.clone()));
        }
        if heads.contains(&cx.me) {
            let row = cx.grid.row_members(cx.grid.row_of(cx.me)).to_vec();
            cx.tell(row, Message::Questions { number: 0, questions: vec![question; 16] });
        }
    }
}
