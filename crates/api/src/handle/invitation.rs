//! Lets a site that waits to join start ahead of the change that makes it one of a pair (H4).
//!
//! A pair needs both its sites, so that change is taken only once the new one runs as a voter.

use std::sync::Arc;

use stillframe_core::Roster;
use stillframe_core::roster::SigningKey;
use tokio::sync::watch;

/// The new site's key, and the roster that was last submitted for it.
#[derive(Clone, Default)]
pub struct Invitation(watch::Sender<Option<(SigningKey, Arc<Roster>)>>);

impl Invitation {
    pub(crate) fn make(&self, key: SigningKey, next: Arc<Roster>) {
        self.0.send_replace(Some((key, next)));
    }

    pub(super) fn end(&self) {
        self.0.send_replace(None);
    }

    pub fn roster_for(&self, key: &SigningKey) -> Option<Arc<Roster>> {
        self.0.borrow().as_ref().filter(|it| it.0 == *key).map(|it| it.1.clone())
    }
}
