//! Has peers keep each new snapshot for it, and keeps using the last few, so that a slow node's is dropped.

use std::collections::VecDeque;
use std::sync::Arc;

use stillframe_core::crypto::Digest;
use stillframe_core::lattice::Height;
use stillframe_core::message::{Want, Wanted};
use stillframe_core::{Message, Snapshot};

use crate::context::Context;
use crate::liar::Lie;

const VIEWS_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct Unpin {
    views: VecDeque<Arc<Snapshot>>,
}

impl Lie for Unpin {
    fn begin_round(&mut self, cx: &mut Context) {
        self.views.truncate(VIEWS_MAX - 1);
        self.views.push_front(cx.snapshot.clone());
        // The victim asks its row first.
        let row = cx.grid.row_members(cx.grid.row_of(cx.victim())).to_vec();
        let want = Want::View { above: Height::default(), keep: true };
        cx.tell(row, Message::Want { job: Digest::default(), want });
    }

    fn act(&mut self, cx: &mut Context) {
        if cx.every(super::BADGER_EVERY)
            && let Some(old) = cx.rng.choice(&self.views)
        {
            let wanted = old.view.entries().take(1).map(|entry| Wanted::from(&entry)).collect();
            let (job, want) = (old.certificate.ballot.view, Want::Entries { wanted, bytes_max: 1 });
            let to = cx.rng.choice(cx.grid.row_members(cx.grid.row_of(cx.victim()))).copied();
            cx.tell(Vec::from_iter(to), Message::Want { job, want });
        }
    }
}
