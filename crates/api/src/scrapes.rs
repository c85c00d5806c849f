//! Lets requests for `/metrics` that come together share one text.
//!
//! A text takes far longer to make than a request takes to send. With one for each request, a
//! connection could make a hundred in one turn on the server's thread.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use bytes::Bytes;

/// The text that is to be made next.
#[derive(Default)]
pub(crate) struct Scrapes(Mutex<Arc<OnceLock<Bytes>>>);

impl Scrapes {
    /// A text that was begun after this call was, so it is never stale.
    pub async fn share(&self, make: impl FnOnce() -> String) -> Bytes {
        let text = self.next().clone();
        // Other requests join meanwhile. The first to come back makes the text, so none waits for another.
        tokio::task::yield_now().await;
        let make = || {
            *self.next() = Arc::default();
            make().into()
        };
        text.get_or_init(make).clone()
    }

    fn next(&self) -> MutexGuard<'_, Arc<OnceLock<Bytes>>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
