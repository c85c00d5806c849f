//! Encodes the newest view while a scan waits for its quorum, since the scan will mostly return it.

use std::sync::{Arc, Mutex, MutexGuard};

use stillframe_client::Format;
use stillframe_core::Snapshot;
use stillframe_core::crypto::Digest;

use crate::encode::Chunks;
use crate::handle::Handle;

/// A smaller view takes no time to encode, and a larger one too much memory to keep.
const VIEW_BYTES: std::ops::Range<usize> = 64 << 10..4 << 20;

/// All of a view's slots, as they follow an answer's opening.
pub(crate) struct Encoded {
    view: (Digest, usize),
    pub slots: Vec<u8>,
}

/// The view last encoded, in each format.
#[derive(Default)]
pub(crate) struct Prepared([Mutex<Option<Arc<Encoded>>>; 2]);

impl Prepared {
    fn last(&self, format: Format) -> MutexGuard<'_, Option<Arc<Encoded>>> {
        self.0[format as usize].lock().expect("nothing panics under this lock")
    }

    pub fn get(&self, format: Format, snapshot: &Snapshot) -> Option<Arc<Encoded>> {
        self.last(format).clone().filter(|encoded| encoded.view == name(snapshot))
    }

    /// Runs `scan`, and until it ends encodes each view that is the node's newest.
    pub async fn during<T>(
        &self,
        handle: &Handle,
        format: Format,
        scan: impl Future<Output = T>,
    ) -> T {
        let prepare = async {
            let mut newest = handle.newest();
            loop {
                let snapshot = newest.borrow_and_update().snapshot.clone();
                self.prepare(format, snapshot);
                if newest.changed().await.is_err() {
                    return std::future::pending().await;
                }
            }
        };
        tokio::select! {
            biased;
            outcome = scan => outcome,
            never = prepare => never,
        }
    }

    fn prepare(&self, format: Format, snapshot: Arc<Snapshot>) {
        if self.get(format, &snapshot).is_some() {
            return;
        }
        *self.last(format) = None;
        let view = name(&snapshot);
        let mut slots = Chunks::new(format, None, snapshot, None);
        let length = slots.remaining();
        if VIEW_BYTES.contains(&length) {
            let slots = slots.next(usize::MAX).expect("the view is not empty");
            *self.last(format) = Some(Arc::new(Encoded { view, slots }));
        }
    }
}

fn name(snapshot: &Snapshot) -> (Digest, usize) {
    (snapshot.certificate.ballot.view, snapshot.values.len())
}
