//! A liar that a script speaks for: a real node, muzzled, that supplies the script's batches.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use stillframe_core::crypto::Digest;
use stillframe_core::lattice::{Batch, Published};
use stillframe_core::members::Members;
use stillframe_core::message::{Goods, Want, Wanted};
use stillframe_core::{Machine, Message, NodeId, Output, RequestId, Status, Time};
use stillframe_sim::process::Running;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Mode {
    #[default]
    Honest,
    /// It answers polls and relays values, so that its turns are waited for, and does nothing else.
    Present,
    Silent,
}

/// What all of a script's liars share.
#[derive(Default)]
pub struct Plot {
    pub mode: Mode,
    /// Each with the values that may be supplied for it.
    pub batches: BTreeMap<Digest, (Batch, Vec<Published>)>,
    /// Those who are supplied with batches' lists, and with their values.
    pub gets_lists: Members,
    pub gets_values: Members,
    /// The answer to every request for a view.
    pub view: Option<Goods>,
    /// Who has asked the liars for what job.
    pub requests: BTreeSet<(NodeId, Digest)>,
}

impl Plot {
    fn goods(&self, peer: NodeId, job: Digest, want: &Want) -> Option<Goods> {
        match (want, self.batches.get(&job)) {
            (Want::View { .. }, _) => self.view.clone(),
            (Want::Batch, Some((batch, _))) if self.gets_lists.contains(peer) => {
                Some(Goods::Batch(batch.entries().to_vec()))
            }
            (Want::Entries { wanted, .. }, Some((_, values)))
                if self.gets_values.contains(peer) =>
            {
                let find = |wanted: &Wanted| values.iter().find(|it| it.slot == wanted.slot);
                Some(Goods::Entries(wanted.iter().flat_map(find).cloned().collect()))
            }
            _ => None,
        }
    }
}

pub struct Puppet {
    pub node: Running,
    pub plot: Arc<Mutex<Plot>>,
    pub replies: VecDeque<Output>,
}

impl Puppet {
    fn plot(&self) -> MutexGuard<'_, Plot> {
        self.plot.lock().unwrap()
    }
}

impl Machine for Puppet {
    fn handle_message(&mut self, now: Time, from: NodeId, message: Message) {
        if let (roster, Message::Want { job, want }) = message.clone().opened() {
            self.plot().requests.insert((from, job));
            let goods = self.plot().goods(from, job, &want);
            if let Some(goods) = goods {
                let message = Message::Supply { job, goods }.under(roster);
                return self.replies.push_back(Output::Send { to: vec![from], message });
            }
        }
        if self.plot().mode != Mode::Silent {
            self.node.handle_message(now, from, message);
        }
    }

    fn poll_output(&mut self) -> Option<Output> {
        let mode = self.plot().mode;
        let is_let_out = |output: &Output| match (output, mode) {
            (Output::Halt(_), _) | (Output::Send { .. }, Mode::Silent) => false,
            (Output::Send { message, .. }, Mode::Present) => {
                matches!(message, Message::Read(_) | Message::Bundle(_) | Message::Want { .. })
            }
            _ => true,
        };
        let own = std::iter::from_fn(|| self.node.poll_output()).find(is_let_out);
        own.or_else(|| self.replies.pop_front())
    }

    fn advance(&mut self, now: Time) {
        if self.plot().mode != Mode::Silent {
            self.node.advance(now);
        }
    }

    fn deadline(&self) -> Time {
        match self.plot().mode {
            Mode::Silent => Duration::from_secs(1 << 20),
            Mode::Honest | Mode::Present => self.node.deadline(),
        }
    }

    fn handle_link(&mut self, now: Time, peer: NodeId, up: bool) {
        self.node.handle_link(now, peer, up);
    }

    fn handle_update(&mut self, now: Time, request: RequestId, value: Bytes) {
        self.node.handle_update(now, request, value);
    }

    fn handle_scan(&mut self, now: Time, request: RequestId) {
        self.node.handle_scan(now, request);
    }

    fn handle_cancel(&mut self, request: RequestId) {
        self.node.handle_cancel(request);
    }

    fn handle_synced(&mut self, now: Time, number: u64) {
        self.node.handle_synced(now, number);
    }

    fn status(&self, now: Time) -> Status {
        self.node.status(now)
    }
}
