//! Gives the [`Link`](stillframe_core::link::Link) what the kernel knows of the bulk connections.

use stillframe_core::link::{Reading, Room};
use stillframe_core::message::Lane;

use super::Transport;
use super::link::LinkId;
use super::vitals::Vitals;

impl Transport {
    /// What to tell the core of the link's room, if that has changed.
    pub fn take_room(&mut self) -> Option<Room> {
        self.uplink.look(self.began.elapsed(), |peer| {
            let writer = self.links[LinkId { peer, lane: Lane::Bulk }].writer;
            let vitals = writer.map(|key| Vitals::of(&self.connections[key].stream.socket));
            let Vitals { least_trip, unsent_bytes, flying_bytes, .. } = vitals.unwrap_or_default();
            Reading {
                unacknowledged: unsent_bytes + flying_bytes,
                round_trip: least_trip,
                is_refused: unsent_bytes > 0 && flying_bytes == 0,
            }
        })
    }
}
