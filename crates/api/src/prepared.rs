//! Encodes the newest view while a scan waits for its quorum, since the scan will mostly return it.

use std::sync::{Arc, Mutex, MutexGuard};

use stillframe_client::Format;

use crate::encode::Chunks;
use crate::handle::Handle;
use crate::shown::{Name, Shown};

/// A smaller view takes no time to encode, and a larger one too much memory to keep.
const VIEW_BYTES: std::ops::Range<usize> = 64 << 10..4 << 20;

/// The slots that the node has of a view, as they follow an answer's opening.
pub(crate) struct Encoded {
    view: Name,
    pub slots: Vec<u8>,
    /// How many they are. A guest may have only a part of the view.
    pub count: usize,
}

/// The view last encoded, in each format.
#[derive(Default)]
pub(crate) struct Prepared([Mutex<Option<Arc<Encoded>>>; 2]);

impl Prepared {
    fn last(&self, format: Format) -> MutexGuard<'_, Option<Arc<Encoded>>> {
        self.0[format as usize].lock().expect("nothing panics under this lock")
    }

    pub fn get(&self, format: Format, shown: &Shown) -> Option<Arc<Encoded>> {
        self.last(format).clone().filter(|encoded| encoded.view == shown.name())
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
                let shown = newest.borrow_and_update().shown();
                self.prepare(format, shown);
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

    fn prepare(&self, format: Format, shown: Shown) {
        if self.get(format, &shown).is_some() {
            return;
        }
        *self.last(format) = None;
        let (view, count) = (shown.name(), shown.numbers().count());
        let mut slots = Chunks::new(format, None, shown, None);
        let length = slots.remaining();
        if VIEW_BYTES.contains(&length) {
            let slots = slots.next(usize::MAX).expect("the view is not empty");
            *self.last(format) = Some(Arc::new(Encoded { view, slots, count }));
        }
    }
}
