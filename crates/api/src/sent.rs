//! Remembers the views last sent, so that a scan can list only the slots that changed.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use stillframe_core::Snapshot;
use stillframe_core::crypto::Digest;
use stillframe_core::lattice::Seq;

/// Costs 8 bytes a slot for each view.
const VIEWS_MAX: usize = 64;

/// The seqs of the views last sent, by hash. A slot and seq fix a value (P3), so a client that
/// holds one of these views needs only the slots whose seqs differ.
#[derive(Default)]
pub(crate) struct SentViews(Mutex<VecDeque<(Digest, Arc<[Seq]>)>>);

impl SentViews {
    /// Remembers `snapshot`, and returns the seqs of the view `held`, if it is known.
    pub fn exchange(&self, snapshot: &Snapshot, held: Option<Digest>) -> Option<Arc<[Seq]>> {
        let mut views = self.0.lock().expect("nothing panics under this lock");
        let id = snapshot.certificate.ballot.view;
        if !views.iter().any(|(known, _)| *known == id) {
            views.push_front((id, snapshot.slots().map(|(_, seq, _)| seq).collect()));
            views.truncate(VIEWS_MAX);
        }
        let (_, seqs) = views.iter().find(|(known, _)| Some(*known) == held)?;
        (seqs.len() == snapshot.values.len()).then(|| seqs.clone())
    }
}
