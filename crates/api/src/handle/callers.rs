//! The keys that have lately connected to this node. One may be that of the site that a pair is to have (H4).

use std::collections::VecDeque;

use stillframe_core::Time;
use stillframe_core::roster::SigningKey;
use tokio::sync::watch;

use crate::clock::since_boot;

/// A call shows for this long that its site runs. One that is turned away as a peer dials again well within that.
const CALLS_WITHIN: Time = Time::from_secs(5);
const CALLERS_MAX: usize = 256;

#[derive(Clone, Default)]
pub struct Callers(watch::Sender<VecDeque<(SigningKey, Time)>>);

impl Callers {
    pub fn note(&self, key: SigningKey) {
        self.0.send_modify(|calls| {
            calls.retain(|(by, _)| *by != key);
            calls.push_front((key, since_boot()));
            calls.truncate(CALLERS_MAX);
        });
    }

    pub(super) fn contains(&self, key: &SigningKey) -> bool {
        self.0.borrow().iter().any(|(by, at)| by == key && since_boot() < *at + CALLS_WITHIN)
    }
}
