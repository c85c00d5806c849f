//! The thread that checks light sites' signatures with time that the others have left over.
//!
//! Among 100,000 sites that is over a third of all work under the driver's lock: see `journal/homes-beside-600.md`.

use std::sync::mpsc::{self, SyncSender};

use anyhow::Result;
use stillframe_config::keys::random;
use stillframe_core::{Checker, Unchecked};

use crate::daemon::lower_priority;

/// So many turns' entries may wait for a thread that has no core.
const UNREAD_MAX: usize = 64;

pub struct Checking(SyncSender<Unchecked>);

impl Checking {
    /// Its priority is as far below the rounds' as theirs is below the scans'.
    pub fn spawn(bulk_nice: u8) -> Result<Self> {
        let (sender, offers) = mpsc::sync_channel(UNREAD_MAX);
        let check_all = move || {
            lower_priority(bulk_nice.saturating_mul(2));
            let mut checker = Checker::new(random());
            while let Ok(first) = offers.recv() {
                checker.add(first);
                loop {
                    offers.try_iter().for_each(|it| checker.add(it));
                    if !checker.advance() {
                        break;
                    }
                }
            }
        };
        std::thread::Builder::new().name("checks".into()).spawn(check_all)?;
        Ok(Self(sender))
    }

    /// The core checks by itself whatever finds no room here.
    pub fn offer(&self, unchecked: Unchecked) {
        self.0.try_send(unchecked).ok();
    }
}
