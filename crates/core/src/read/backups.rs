//! Polls that a hub asks only if the hub before it has not.
//!
//! A poll that needs every block is as late as the latest of their hubs, and one of those is often paused. So the next
//! turn's hub gets a **backup**. As a voter it sees the first hub's question, and then drops the backup. That costs one
//! packet, where a second poll costs tags and reports too. See `journal/quicker-polls.md`.

use std::collections::BTreeMap;

use crate::NodeId;
use crate::message::{Nonce, Request};

/// Every other idle poll is a census, and so thorough. A hub of release 0.5.0 asks this one as it does any.
pub(super) fn backup_of(request: Request) -> Request {
    Request { idle: true, thorough: false, ..request }
}

pub(super) fn is_backup(request: Request) -> bool {
    request.guest.is_none() && request == backup_of(request)
}

/// Each scanner's newest, which serves all its scans.
#[derive(Default)]
pub(super) struct Backups(BTreeMap<NodeId, Request>, BTreeMap<u64, Vec<(NodeId, Nonce)>>);

impl Backups {
    pub fn add(&mut self, scanner: NodeId, backup: Request) {
        self.0.insert(scanner, Request { idle: false, ..backup });
    }

    /// Another hub of the block has asked for these `scanners`.
    pub fn note_question(&mut self, scanners: &[(NodeId, Nonce)]) {
        self.0.retain(|scanner, it| !scanners.contains(&(*scanner, it.nonce)));
    }

    pub fn note_asked(&mut self, number: u64, scanners: &[(NodeId, Nonce)]) {
        if !self.0.is_empty() {
            self.1.insert(number, scanners.to_vec());
        }
    }

    pub fn note_done(&mut self, number: u64) {
        self.1.remove(&number).inspect(|it| self.note_question(it));
        self.0.is_empty().then(|| self.1.clear());
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn take(&mut self) -> impl Iterator<Item = (NodeId, Request)> {
        self.1.clear();
        std::mem::take(&mut self.0).into_iter()
    }
}
