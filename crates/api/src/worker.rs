//! Runs long jobs on another thread, so that scans do not wait for them.

use std::sync::Arc;

use axum::http::StatusCode;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::failure::Failure;

/// Its jobs run one at a time, so they take one core and the memory of one. They share an `S`.
#[derive(Default)]
pub(crate) struct Worker<S>(pub Arc<Mutex<S>>);

impl<S: Send + 'static> Worker<S> {
    /// Refuses a job that cannot begin by the `deadline`. `what` names such jobs.
    pub async fn run<T: Send + 'static>(
        &self,
        what: &str,
        deadline: Instant,
        job: impl FnOnce(&mut S) -> T + Send + 'static,
    ) -> Result<T, Failure> {
        let busy = || {
            let message =
                format!("the node has more {what} to add up than it can in time: ask for fewer");
            Failure::new(StatusCode::SERVICE_UNAVAILABLE, "overloaded", message)
        };
        let turn = timeout_at(deadline, self.0.clone().lock_owned());
        let mut state = turn.await.map_err(|_| busy())?;
        tokio::task::spawn_blocking(move || job(&mut state)).await.map_err(|_| busy())
    }
}

#[tokio::test]
async fn a_job_is_refused_while_another_runs_though_that_ones_caller_has_gone() {
    use futures_util::FutureExt;
    let (worker, (_hold, held)) = (Worker::<()>::default(), std::sync::mpsc::channel::<()>());
    assert!(worker.run("jobs", Instant::now(), move |_| held.recv()).now_or_never().is_none());
    assert!(worker.run("jobs", Instant::now(), |_| ()).await.is_err());
}
