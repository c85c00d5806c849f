//! Remembers the views last sent, so that a scan can list only the slots that changed.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use stillframe_core::crypto::Digest;
use stillframe_core::lattice::Seq;
use stillframe_core::members::Members;

use crate::shown::{Row, Shown};

/// Costs 8 bytes a slot for each view.
const VIEWS_MAX: usize = 64;

/// The views last sent, by hash.
#[derive(Default)]
pub(crate) struct SentViews(Mutex<VecDeque<(Digest, Held)>>);

/// What a client that holds one view has.
#[derive(Clone)]
pub(crate) struct Held {
    seqs: Arc<[Seq]>,
    /// The slots that any answer with that view has marked.
    marked: Members,
}

impl Held {
    /// A slot and seq fix a value (P3). A view's id does not fix its marks, so a slot that has one,
    /// or may have had, is sent again.
    pub fn has(&self, row: &Row) -> bool {
        self.seqs[usize::from(row.slot)] == row.seq
            && !row.equivocated
            && !self.marked.contains(row.slot)
    }
}

impl SentViews {
    /// Remembers `shown`, and returns the view `held`, if it is known.
    pub fn exchange(&self, shown: &Shown, held: Option<Digest>) -> Option<Held> {
        let mut views = self.0.lock().expect("nothing panics under this lock");
        let (id, slots, marked) = shown.name();
        match views.iter_mut().find(|(known, _)| *known == id) {
            Some((_, sent)) => sent.marked.extend(marked.iter()),
            None => {
                let seqs = shown.slots().map(|row| row.seq).collect();
                views.push_front((id, Held { seqs, marked }));
                views.truncate(VIEWS_MAX);
            }
        }
        let (_, held) = views.iter().find(|(known, _)| Some(*known) == held)?;
        (held.seqs.len() == slots).then(|| held.clone())
    }
}
