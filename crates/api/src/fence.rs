//! Keeps an update that its client gave up on from undoing a later one.
//!
//! Such a request can wait in a socket while a newer one overtakes it on another connection. The
//! mark needs no disk, because no connection outlives the process.

use axum::http::StatusCode;
use tokio::sync::Mutex;

use crate::failure::Failure;

/// The highest fence of any update queued so far.
#[derive(Default)]
pub(crate) struct Fence(Mutex<Option<u64>>);

impl Fence {
    /// Runs `queue`, unless the update has a fence and it is not the highest yet.
    pub async fn pass<T>(
        &self,
        fence: Option<u64>,
        queue: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let Some(fence) = fence else { return queue.await };
        // Held until the update is queued, so that the queue's order is the fences' order.
        let mut mark = self.0.lock().await;
        if let Some(highest) = mark.filter(|highest| fence <= *highest) {
            let message = format!(
                "the node has taken an update with fence {highest}, so this one's {fence} is out \
                 of date: scan, and use the new view's round"
            );
            return Err(Failure::new(StatusCode::CONFLICT, "fenced", message));
        }
        let queued = queue.await?;
        *mark = Some(fence);
        Ok(queued)
    }
}
