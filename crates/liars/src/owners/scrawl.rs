//! Signs as its whole body whatever the file in `SCRAWL` holds, until a view shows that.
//! Once that file has `.twice` beside it, it shows everyone two values for an old seq.

use std::time::Duration;

use bytes::Bytes;
use stillframe_core::Message;
use stillframe_core::lattice::{Equivocation, Published, Seq};
use stillframe_core::message::Proof;

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Scrawl {
    signed: Seq,
}

/// Signs `body` once a round until a view shows it. `signed` is the last seq that this has used.
pub(super) fn insist_on(cx: &mut Context, signed: &mut Seq, body: Bytes) {
    if *cx.snapshot.claims(cx.me).1 != body && std::mem::replace(signed, cx.seq()) < cx.seq() {
        let entry = Published::sign(&cx.roster, &cx.keys, cx.me, cx.seq(), body);
        cx.publish(&entry, |_| true);
    }
}

impl Lie for Scrawl {
    fn act(&mut self, cx: &mut Context) {
        if !cx.every(Duration::from_millis(100)) {
            return;
        }
        let Ok(path) = std::env::var("SCRAWL") else { return };
        if let Ok(body) = std::fs::read(&path) {
            insist_on(cx, &mut self.signed, body.into());
        }
        if std::fs::exists(path + ".twice").unwrap_or(false) {
            let [first, second] = [(); 2].map(|()| cx.entry(2).signed_entry());
            let proof = Proof::Equivocation(Equivocation(first, second));
            cx.tell(cx.everyone(), Message::Proofs(vec![proof]));
        }
    }
}
