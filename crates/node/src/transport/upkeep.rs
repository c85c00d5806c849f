//! Looks over every connection and queue twice a second, for what has timed out.

use std::io;
use std::time::{Duration, Instant};

use stillframe_api::Vitals;

use super::link::LinkId;
use super::packets::YOUNG;
use super::queue::Queue;
use super::{Connection, Fault, Stage, Transport};

const UPKEEP_GAP: Duration = Duration::from_millis(500);

/// The kernel's own retries grow too far apart to notice a healed partition soon.
const CONNECT_TIME_MAX: Duration = Duration::from_millis(2200);
const OPENING_TIME_MAX: Duration = Duration::from_secs(10);
/// While the host has addresses that have not been tried. The next pass gives each its full time.
const FIRST_TRY_TIME_MAX: Duration = Duration::from_millis(1500);
/// A slow link adds so many of its round trips to that, or it would never finish a first try.
const FIRST_TRY_ROUND_TRIPS: u32 = 3;
const IDLE_TIME_MAX: Duration = Duration::from_secs(60);

/// A message that has waited this long, for a connection or behind others on a slow one, is of no
/// more use.
const UNSENT_TIME_MAX: Duration = Duration::from_secs(3);

/// A router that has forgotten a connection says nothing, and without datagrams nothing else gets through
/// meanwhile. So many timeouts take 1.6 s on a short path, and as much longer as a slow one needs.
const TIMEOUTS_MAX: u8 = 3;

impl Connection {
    fn overdue(
        &self,
        now: Instant,
        first_try: Option<Duration>,
        exchange: Duration,
    ) -> Option<Fault> {
        let timed_out = |what| Fault::Io(io::Error::new(io::ErrorKind::TimedOut, what));
        if let Stage::Open(_) = self.stage {
            let active = self.used.max(self.heard.unwrap_or(self.began));
            return (now - active > IDLE_TIME_MAX).then_some(Fault::Parted);
        }
        // The peer has done its part, and it is this node that is late.
        if self.dialled_for.is_some() && self.stream.has_input() {
            return None;
        }
        if !self.stream.writable && now - self.began > CONNECT_TIME_MAX.max(exchange) {
            return Some(timed_out("it does not answer"));
        }
        let first_try = first_try.filter(|_| matches!(self.stage, Stage::Handshake));
        let most = first_try.unwrap_or(OPENING_TIME_MAX.max(exchange * FIRST_TRY_ROUND_TRIPS));
        // A visit that is cut off must begin its part again, so it may go on while that arrives.
        let since = self.heard.filter(|_| self.stage == Stage::Visit).unwrap_or(self.began);
        (now - since > most).then(|| timed_out("the handshake timed out"))
    }
}

impl Transport {
    /// Call this once a dialled socket has connected.
    pub(super) fn time_connecting(&mut self, key: usize) {
        let Connection { dialled_for, began, stream, .. } = &self.connections[key];
        if let Some(id) = dialled_for.filter(|_| stream.socket.peer_addr().is_ok()) {
            for id in LinkId::both(id.peer) {
                self.links[id].connecting_took = self.now - *began;
            }
        }
    }

    /// The least time to allow any one question and its answer. The core counts no round trip as over 2 s, so this
    /// has room for the longest that polls can bear.
    pub(super) fn exchange_time(&self) -> Duration {
        self.round_trip * 3
    }

    fn first_try_time(&self, id: LinkId) -> Duration {
        FIRST_TRY_TIME_MAX + self.links[id].connecting_took * FIRST_TRY_ROUND_TRIPS
    }

    /// Why to give up a connection that keeps resending, before the kernel does.
    fn stalled(&self, connection: &Connection) -> Option<io::Error> {
        let Stage::Open(id) = connection.stage else { return None };
        if Vitals::of(&connection.stream.socket).timeouts < TIMEOUTS_MAX {
            return None;
        }
        if self.may_be_too_wide(id, connection) {
            return Some(io::Error::new(io::ErrorKind::TimedOut, "its large packets are lost"));
        }
        // Without datagrams, a young one is left its full time, by which both ends tell that its packets are too large.
        let is_forgotten =
            self.detours.silence.address(id.peer).is_none() && self.now - connection.began >= YOUNG;
        is_forgotten.then(|| io::Error::other("it has stopped answering"))
    }

    /// When it next looks over its connections. It never sleeps beyond that.
    pub fn upkeep_at(&self) -> Instant {
        self.upkeep_at
    }

    pub(super) fn keep_up(&mut self) {
        let now = self.now;
        if now < self.upkeep_at {
            return;
        }
        self.upkeep_at = now + UPKEEP_GAP;
        self.listener_is_ready = true;
        let overdue: Vec<_> = (self.connections.iter())
            .filter_map(|(key, connection)| {
                if let Some(error) = self.stalled(connection) {
                    return Some((key, error.into()));
                }
                let id = connection.dialled_for;
                let id = id.filter(|id| self.has_other_address(*id, connection.remote.ip()));
                let first_try = id.map(|id| self.first_try_time(id));
                Some((key, connection.overdue(now, first_try, self.exchange_time())?))
            })
            .collect();
        overdue.into_iter().for_each(|(key, fault)| self.close(key, fault));
        for (key, connection) in &mut self.connections {
            if connection.muted_until.take_if(|until| *until <= now).is_some() {
                connection.line_up(key, &mut self.lines);
            }
        }
        self.measure_crowding(UPKEEP_GAP);
        self.learn_names();
        let expire = |queue: &mut Queue| queue.shed(|_, frame| now - frame.made > UNSENT_TIME_MAX);
        self.metrics.dropped.inc_by(self.links.queues().map(expire).sum());
        self.metrics.connections.set(self.connections.len() as i64);
        self.metrics.queued_bytes.set(self.queued.bytes() as i64);
    }
}
