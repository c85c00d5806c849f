//! A **run** is a time in which no other process has written the node's slot.
//!
//! A process usually has one. A second begins if it was cut off while a standby served in its place.
//! What the server remembers of its clients' updates then holds no more than after a restart.

use stillframe_core::lattice::Round;

use super::{Handle, Inbox, Stopped};

/// Counts this process's runs, from 0.
pub(crate) type Run = u32;

impl Stopped {
    pub(crate) fn displaced() -> Self {
        Self("another process has written its slot, so it begins anew".into())
    }
}

impl Inbox {
    /// Passes on `Output::Displaced`.
    pub fn displaced(&self, round: Round) {
        tracing::warn!(
            "another process has written this node's slot, or this folder has no note of that write, \
             so earlier tickets and writers are void"
        );
        self.newest.send_modify(|newest| newest.own_round = newest.own_round.map(|_| round));
        self.run.send_modify(|run| *run += 1);
    }
}

impl Handle {
    pub(crate) fn run(&self) -> Run {
        *self.0.run.borrow()
    }

    /// Until it has, the node takes whatever its slot holds for the work of an earlier process.
    pub(crate) fn has_rejoined(&self) -> bool {
        self.0.newest.borrow().own_round.is_some()
    }

    /// Ends `call` with `run`, or once a roster has dropped this node's key.
    pub(crate) async fn during<T>(
        &self,
        run: Run,
        call: impl Future<Output = Result<T, Stopped>>,
    ) -> Result<T, Stopped> {
        let mut runs = self.0.run.clone();
        tokio::select! {
            biased;
            true = async { runs.wait_for(|it| *it != run).await.is_ok() } => {
                Err(Stopped::displaced())
            }
            outcome = self.while_member(call) => outcome,
        }
    }
}
