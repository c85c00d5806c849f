//! What waits for the bulk thread to do with the TCP connections.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::Waker;

use parking_lot::Condvar;
use stillframe_config::Config;
use stillframe_core::handover::Tidings;
use stillframe_core::members::Members;
use stillframe_core::message::Lane;
use stillframe_core::{NodeId, Time};

use crate::post::Parcel;

/// With this much waiting, the driver takes no turn until the bulk thread has caught up.
const BYTES_MAX: usize = 8 << 20;
/// Added to each order's bytes.
const OVERHEAD_BYTES: usize = 512;

/// What the driver asks of the transport. They are carried out in the order given.
pub enum Order {
    Send {
        parcel: Parcel,
        /// Whether the router should look for another way to a recipient that cannot be dialled.
        needs_way: bool,
    },
    /// Passes on `Output::Away`.
    SetAway {
        all: Members,
        new: Members,
    },
    NoteMet {
        peer: NodeId,
        is_new_process: bool,
    },
    NoteMoved(NodeId, IpAddr),
    CallBack(NodeId, Lane),
    SetRoundTrip(Time),
    SetTidings(Box<Tidings>),
    /// Says which of these unheard members speak another wire version.
    ReportVersions(Vec<NodeId>),
    AlsoListen(SocketAddr),
    /// The configuration holds the new roster.
    ChangeRoster(Box<Config>),
}

pub struct Orders {
    waiting: Vec<Order>,
    bytes: usize,
    wakes_bulk: Waker,
    /// Whether the bulk thread is sure to call [`Orders::take`] before it sleeps.
    pub(super) is_bulk_awake: bool,
    /// Whether it is handing over a run of messages, at whose end it gives the core a turn.
    pub(super) is_bulk_delivering: bool,
    pub(super) has_delivered: Arc<Condvar>,
}

impl Orders {
    pub fn new(wakes_bulk: Waker) -> Self {
        Self {
            waiting: Vec::new(),
            bytes: 0,
            wakes_bulk,
            is_bulk_awake: false,
            is_bulk_delivering: false,
            has_delivered: Arc::default(),
        }
    }

    pub(super) fn push(&mut self, order: Order) {
        let bytes = if let Order::Send { parcel, .. } = &order { parcel.bytes.len() } else { 0 };
        self.bytes += bytes + OVERHEAD_BYTES;
        self.waiting.push(order);
    }

    pub(super) fn is_full(&self) -> bool {
        self.bytes >= BYTES_MAX
    }

    /// Wakes the bulk thread if it has anything to do.
    pub(super) fn flush(&mut self) {
        if !self.waiting.is_empty() && !std::mem::replace(&mut self.is_bulk_awake, true) {
            self.wakes_bulk.wake_by_ref();
        }
    }

    pub(super) fn take(&mut self) -> Vec<Order> {
        (self.bytes, self.is_bulk_awake) = (0, false);
        self.is_bulk_delivering = false;
        self.has_delivered.notify_one();
        std::mem::take(&mut self.waiting)
    }
}
