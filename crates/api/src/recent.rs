//! What the server remembers of its recent answers.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use stillframe_client::Latency;
use stillframe_core::Snapshot;
use stillframe_core::crypto::Digest;
use stillframe_core::lattice::Seq;

/// Costs 8 bytes a slot for each view.
const VIEWS_MAX: usize = 64;
const WAITS_MAX: usize = 512;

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

/// How long the last requests of one kind waited, those that timed out included.
#[derive(Default)]
pub(crate) struct Waits(Mutex<VecDeque<Duration>>);

impl Waits {
    pub fn record(&self, wait: Duration) {
        let mut waits = self.0.lock().expect("nothing panics under this lock");
        waits.truncate(WAITS_MAX - 1);
        waits.push_front(wait);
    }

    pub fn latency(&self) -> Option<Latency> {
        let mut waits = Vec::from(self.0.lock().expect("nothing panics under this lock").clone());
        waits.sort_unstable();
        let samples = waits.len();
        let at = |percent: usize| waits.get((samples * percent).div_ceil(100).checked_sub(1)?);
        Some(Latency { samples, p50_ms: millis(*at(50)?), p99_ms: millis(*at(99)?) })
    }
}

pub(crate) fn millis(span: Duration) -> f64 {
    span.as_micros() as f64 / 1000.0
}
