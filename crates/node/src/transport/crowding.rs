//! Tells a full line from one that is only hard on datagrams.
//!
//! Both lose datagrams, but on a full line TCP queues too, and copies by TCP would keep it full. The
//! path is then **crowded**. The kernel times the round trips, so a busy process does not stretch them.

use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use nix::libc;

use super::{Stage, Transport};

/// A round trip has queued if it takes this much more than twice the least.
const QUEUED: Duration = Duration::from_millis(100);
/// Short, since a line that is full of values may be hard on datagrams as well.
const CROWDED_FOR: Duration = Duration::from_secs(2);
/// The least grows by this at each measurement, in case the route has become longer.
const DRIFT: Duration = Duration::from_micros(200);

/// Of the path to one peer.
#[derive(Default)]
pub struct Crowding {
    least: Option<Duration>,
    until: Option<Instant>,
}

/// A connection's round trips.
#[derive(Clone, Copy)]
struct Trips {
    usual: Duration,
    least: Duration,
}

impl Crowding {
    fn note(&mut self, now: Instant, trips: Trips) {
        // A connection that began on a full line has never seen it empty.
        let least = self.least.map_or(trips.least, |least| trips.least.min(least + DRIFT));
        self.least = Some(least);
        if trips.usual > least * 2 + QUEUED {
            self.until = Some(now + CROWDED_FOR);
        }
    }

    fn is_crowded(&self, now: Instant) -> bool {
        self.until.is_some_and(|until| now < until)
    }
}

/// `None` unless data has been sent and acknowledged `within` that time, since they are old otherwise.
#[expect(unsafe_code, reason = "no library has this call")]
fn trips(socket: &TcpStream, within: Duration) -> Option<Trips> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct holds only integers, and the call writes at most `length` bytes of it.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (socket, place) = (socket.as_raw_fd(), (&raw mut info).cast());
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &raw mut length);
        info
    };
    let age = Duration::from_millis(info.tcpi_last_data_sent.max(info.tcpi_last_ack_recv).into());
    let [usual, least] =
        [info.tcpi_rtt, info.tcpi_min_rtt].map(|it| Duration::from_micros(it.into()));
    (age <= within && !usual.is_zero()).then_some(Trips { usual, least })
}

impl Transport {
    /// Call this once in each `gap`.
    pub(super) fn measure_crowding(&mut self, gap: Duration) {
        self.crowding.resize_with(self.links.peers().len(), Crowding::default);
        for (_, connection) in &self.connections {
            if let Stage::Open(id) = connection.stage
                && let Some(trips) = trips(&connection.stream.socket, gap * 2)
            {
                self.crowding[usize::from(id.peer)].note(self.now, trips);
            }
        }
        for (peer, crowding) in (0..).zip(&self.crowding) {
            self.detours.silence.set_crowded(peer, crowding.is_crowded(self.now));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    #[test]
    fn a_path_is_crowded_while_its_round_trips_are_far_above_the_least_ever() {
        let (mut crowding, began, ms) =
            (Crowding::default(), Instant::now(), Duration::from_millis);
        let mut is_crowded = |at, usual, least| {
            crowding.note(began + ms(at), Trips { usual: ms(usual), least: ms(least) });
            crowding.is_crowded(began + ms(at))
        };
        assert!(!is_crowded(0, 400, 300), "it is only long");
        assert!(!is_crowded(500, 60, 20));
        assert!(is_crowded(1000, 400, 20));
        assert!(is_crowded(4000, 400, 350), "a new connection has only seen it full");
        assert!(is_crowded(4500, 30, 20) && !is_crowded(6000, 30, 20));
        assert!((0..2000).any(|turn| !is_crowded(7000 + 500 * turn, 400, 400)), "a longer route");
    }

    #[test]
    fn the_kernel_gives_round_trips() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket.write_all(b"?").unwrap();
        listener.accept().unwrap().0.read_exact(&mut [0]).unwrap();
        let trips = trips(&TcpStream::from_std(socket), Duration::MAX).unwrap();
        assert!(trips.usual.max(trips.least) < Duration::from_secs(60));
    }
}
