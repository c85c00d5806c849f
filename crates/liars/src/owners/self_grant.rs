//! Marks a claim as granted with no regard for other sites' claims: its whole rating in period 0 of each of
//! its pools, under the id `self-grant`.

use std::time::Duration;

use bytes::Bytes;
use stillframe_core::lattice::{Body, Seq};
use stillframe_reserve::{Desk, Request, Seen};

use super::scrawl::insist_on;
use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct SelfGrant {
    signed: Seq,
}

/// The last body that a real desk writes, if every other slot seems empty to it.
fn granted_alone(cx: &Context) -> Option<Bytes> {
    let mut seen = Seen::new(cx.roster.clone(), cx.round())?;
    (0..cx.roster.slots()).for_each(|slot| seen.read(slot as _, 0, Some(Body::default()), None));
    let (mut desk, mut last) = (Desk::open(cx.me, &seen), None);
    for (call, pool) in (0..).zip(cx.roster.pools().of(cx.me)) {
        let amount = pool.terms.rating_of(cx.me);
        desk.handle_call(
            call,
            Request::reserve(cx.me, (pool.number, 0), "self-grant", amount, true),
        );
    }
    loop {
        desk.advance(&seen);
        let Some((edition, update)) = desk.poll_write() else { return last };
        // An update's claims follow the roster's number.
        let body =
            Body { claims: &Body::of(&update).claims[size_of::<u32>()..], ..Body::default() };
        seen.read(cx.me, cx.seq(), Some(body), None);
        desk.handle_saved(edition);
        last = Some(body.encode());
    }
}

impl Lie for SelfGrant {
    fn act(&mut self, cx: &mut Context) {
        if cx.every(Duration::from_millis(100))
            && let Some(body) = granted_alone(cx)
        {
            insist_on(cx, &mut self.signed, body);
        }
    }
}
