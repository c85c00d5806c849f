//! Lets a site that waits to join start ahead of the change that makes it one of a pair (H4).
//!
//! A pair needs both its sites, so that change is taken only once the new one runs as a voter.

use std::sync::Arc;

use stillframe_core::roster::SigningKey;
use stillframe_core::{Roster, Time};
use tokio::sync::watch;

use super::Handle;
use crate::clock::since_boot;

#[derive(Clone, Default)]
pub struct Invitation {
    /// The new site's key, and the roster that was last submitted for it.
    open: watch::Sender<Option<(SigningKey, Arc<Roster>)>>,
    /// When the node's roster last changed, which ends any invitation.
    ended_at: watch::Sender<Time>,
}

impl Handle {
    /// Whether the last call came under the present roster. An earlier caller's file may be its rival.
    pub(crate) fn is_call_current(&self) -> bool {
        self.0.caller.borrow().is_some_and(|(_, at)| at > *self.0.invitation.ended_at.borrow())
    }
}

impl Invitation {
    pub(crate) fn make(&self, key: SigningKey, next: Arc<Roster>) {
        self.open.send_replace(Some((key, next)));
    }

    pub(super) fn end(&self) {
        self.open.send_replace(None);
        self.ended_at.send_replace(since_boot());
    }

    pub fn roster_for(&self, key: &SigningKey) -> Option<Arc<Roster>> {
        self.open.borrow().as_ref().filter(|it| it.0 == *key).map(|it| it.1.clone())
    }
}
