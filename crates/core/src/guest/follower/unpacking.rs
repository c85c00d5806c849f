//! The heavy part of taking a view, which a driver can run on a thread of its own so that no poll waits for it.

use std::sync::Arc;
use std::time::Duration;

use super::LinkId;
use crate::feed::{Received, Room, Stream};
use crate::message::feed::{Cell, Down};
use crate::message::guest::ToGuest;
use crate::{Guest, Roster, Time};

/// Some cells, and the stream that they are for. The follower does without that until it has this back.
pub struct ViewUnpacking {
    /// The subscription's link and number.
    pub(super) source: (LinkId, u32),
    pub(super) roster: Arc<Roster>,
    pub(super) stream: Stream,
    pub(super) cells: Vec<Cell>,
    /// What the view may take, and whether the cells end it.
    pub(super) room: Room,
    pub(super) is_last: bool,
}

/// What [`ViewUnpacking::run`] has made.
pub struct UnpackedView {
    pub(super) source: (LinkId, u32),
    pub(super) stream: Stream,
    /// The view that the cells end, if they do. `None` if the upstream has lied.
    pub(super) view: Option<Option<Received>>,
    pub(super) needs_more_room: bool,
}

impl ViewUnpacking {
    /// Unpacks and hashes the values.
    pub fn run(self) -> UnpackedView {
        let Self { source, roster, mut stream, cells, room, is_last } = self;
        let view = match stream.add(&roster, cells, room) {
            Some(()) if is_last => stream.end_view(&roster).map(Some),
            added => added.map(|()| None),
        };
        UnpackedView { source, needs_more_room: !stream.fits(room), stream, view }
    }
}

/// The one [`ViewUnpacking`] that a guest's driver can have at a time.
#[derive(Default)]
pub(in crate::guest) struct Loan {
    is_wanted: bool,
    /// One is waiting for the driver, or has yet to come back.
    pub is_open: bool,
    waiting: Option<ViewUnpacking>,
}

impl Loan {
    /// Returns the work if the driver wants none.
    pub fn begin(&mut self, work: ViewUnpacking) -> Option<ViewUnpacking> {
        if !self.is_wanted {
            return Some(work);
        }
        (self.is_open, self.waiting) = (true, Some(work));
        None
    }
}

impl Guest {
    /// From now on it unpacks no view itself. Its driver runs each [`Guest::poll_unpacking`], and meanwhile holds back
    /// the first message that [must wait](Guest::must_wait), and all that follow.
    pub fn lend_unpacking(&mut self) {
        self.loan.is_wanted = true;
    }

    pub fn poll_unpacking(&mut self) -> Option<ViewUnpacking> {
        self.loan.waiting.take()
    }

    /// Only answers to polls and pings can overtake a view.
    pub fn must_wait(&self, message: &ToGuest) -> bool {
        self.loan.is_open && !matches!(message, ToGuest::Feed(Down::Tags { .. } | Down::Pong(_)))
    }

    /// The work had `waited` so long for a processor.
    pub fn handle_unpacked(&mut self, now: Time, unpacked: UnpackedView, waited: Duration) {
        self.loan.is_open = false;
        self.follow(now, |it, cx| {
            it.gateways.unpacking_lateness.note_timer(waited);
            it.take_unpacked(cx, unpacked);
        });
        self.note_served(now);
        self.take_effects();
    }
}
