//! What the read path and the rest of a node tell each other under one roster. All of it is hints.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use stillframe_kernel::Witness;

use super::RoundTrips;
use crate::Time;
use crate::census::Census;
use crate::members::Members;

pub(crate) struct Board {
    pub witness: Arc<Witness>,
    /// The next roster's board, once the site has moved on.
    pub successor: OnceLock<Arc<Board>>,
    notices: Mutex<Notices>,
}

#[derive(Default)]
pub(crate) struct Notices {
    /// From the node: it cannot vote.
    pub abstains: bool,
    pub trips: RoundTrips,
    /// When each slot's member last answered a poll, and those that said that they cannot vote.
    pub heard_at: Vec<Option<Time>>,
    pub abstaining: Members,
    /// When the last poll that a quorum answered was sent.
    pub quorum_heard_at: Option<Time>,
    pub census: Census,
    /// A scan has long had its answers, and they are above the snapshot.
    pub awaits_view: bool,
}

impl Board {
    pub fn new(witness: Arc<Witness>) -> Arc<Self> {
        let heard_at = vec![None; witness.roster().slots()];
        let notices = Mutex::new(Notices { heard_at, abstains: true, ..Notices::default() });
        Arc::new(Self { witness, successor: OnceLock::new(), notices })
    }

    pub fn notices(&self) -> MutexGuard<'_, Notices> {
        self.notices.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
