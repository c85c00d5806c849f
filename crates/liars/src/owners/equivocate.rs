//! Signs two entries for each seq, and shows each to half of the members.

use stillframe_core::Message;
use stillframe_core::lattice::{Body, Published};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Equivocate;

impl Lie for Equivocate {
    fn begin_round(&mut self, cx: &mut Context) {
        let entries = [cx.entry(cx.seq()), cx.entry(cx.seq())];
        show_apart(cx, entries);
    }
}

/// Does that with takes, of which two at one seq convict nobody (R23).
#[derive(Default)]
pub(crate) struct Tie;

impl Lie for Tie {
    fn begin_round(&mut self, cx: &mut Context) {
        let takes = [cx.digest(), cx.digest()].map(|life| {
            Published::sign(&cx.roster, &cx.keys, cx.me, cx.seq() + 1, Body::take(life))
        });
        show_apart(cx, takes);
    }
}

fn show_apart(cx: &mut Context, entries: [Published; 2]) {
    if cx.rng.bool() {
        for (entry, half) in entries.iter().zip(cx.halves(&cx.everyone())) {
            cx.publish(entry, |id| half.contains(&id));
        }
    } else {
        // The cutter batches an entry that no voter has.
        let ([most, rival], cutter) = (entries, cx.cutter());
        cx.tell(vec![cutter], Message::Plea(Box::new(rival)));
        cx.publish(&most, |id| id != cutter);
    }
}
