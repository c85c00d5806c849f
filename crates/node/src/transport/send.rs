//! Queues messages, and writes them as their connections allow.

use super::link::{LinkId, place};
use super::queue::{Frame, Queue};
use super::{LANES, Transport};
use crate::post::Parcel;

/// Caps on one link's queue. Each also has room for one message of the largest size.
pub const QUEUE_FRAMES_MAX: usize = 1024;
const QUEUE_BYTES_MAX: [usize; 2] = [1 << 20, 8 << 20];
/// Of that, for what this node passes on for others, so that none can push out its own messages.
const FORWARDED_FRAMES_MAX: usize = QUEUE_FRAMES_MAX / 4;
const FORWARDED_BYTES_MAX: [usize; 2] = [256 << 10, 4 << 20];

impl Transport {
    /// Queues a message, dropping older ones where there is no room.
    pub fn send(&mut self, Parcel { to, lane, kind, bytes, is_detour, writer, slots }: Parcel) {
        let (lane, frame) = (
            LANES[place(lane)],
            Frame::new(bytes, is_detour, (writer, slots), &self.queued, self.now),
        );
        let frame_bytes_max = self.directory.frame_bytes_max;
        if frame.body.len() > frame_bytes_max {
            let cause = format!("a message of {} bytes is too long to send", frame.body.len());
            return self.complaints.log(self.now, || cause);
        }
        let bytes_max = QUEUE_BYTES_MAX[place(lane)] + frame_bytes_max;
        let (mut recipients, mut dropped) = (0, 0);
        let peers = self.links.peers();
        for &peer in to.iter().filter(|peer| **peer != self.me && peers.contains(peer)) {
            let id = LinkId { peer, lane };
            let queue = &mut self.links[id].queue;
            queue.push(frame.clone());
            if writer.is_some() {
                dropped +=
                    queue.shed_forwarded(FORWARDED_BYTES_MAX[place(lane)], FORWARDED_FRAMES_MAX);
            }
            dropped +=
                queue.shed(|queue, _| queue.len() > QUEUE_FRAMES_MAX || queue.bytes() > bytes_max);
            self.links.make_due(id);
            recipients += 1;
        }
        if is_detour {
            self.metrics.detoured.inc_by(recipients);
        } else {
            self.metrics.count_sent(kind, recipients, frame.bytes());
        }
        self.metrics.dropped.inc_by(dropped);
    }

    /// Writes what [`Transport::send`] has queued: control before bulk, and otherwise in order.
    pub fn flush(&mut self) {
        for lane in LANES {
            while let Some(id) = self.links.next_due(lane) {
                let link = &self.links[id];
                if let Some(key) = link.writer {
                    self.write(key, Some(id));
                }
                self.dial(id);
            }
        }
        self.limit_queues();
    }

    /// Writes what the connection has begun, and then the queue of `link`.
    pub(super) fn write(&mut self, key: usize, link: Option<LinkId>) {
        let connection = &mut self.connections[key];
        let queue = match link {
            Some(id) => &mut self.links[id].queue,
            None => &mut Queue::default(),
        };
        if !queue.is_empty() {
            connection.used = self.now;
        }
        if let Err(error) = connection.stream.flush(queue, &self.metrics.bytes_sent) {
            self.close(key, error.into());
        }
    }
}
