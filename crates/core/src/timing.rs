//! The waits that the protocol's steps share. No answer depends on any.
//!
//! They follow pings, the node's own disk and how late its own timers fire, none of which liars can
//! stretch. A limit that only one step uses stands beside that step.

use std::time::Duration;

use crate::Node;
use crate::node::Context;

/// An idle lead shows this often that it still has a quorum.
pub(crate) const CERTIFY_EVERY: Duration = Duration::from_secs(1);

impl Context {
    /// How long `bytes` take at the rate that waves may use.
    pub fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_micros(bytes as u64 * 1_000_000 / self.tuning.wave_bytes_per_second.max(1))
    }

    /// The least time from a wave of `entries` to the next. Waves run back to back would hardly
    /// speed updates up, and would keep every processor too busy to answer scans.
    pub fn wave_gap(&self, entries: usize) -> Duration {
        self.tuning.wave_gap_min * entries.clamp(30, 90) as u32 / 30
    }

    /// Roughly what it costs a node to connect to every voter. A detour that needs that is not worth
    /// taking sooner, and would turn a short delay into a long one.
    pub fn time_to_reach_all(&self) -> Duration {
        Duration::from_millis(2) * self.roster.voters().len() as u32
    }
}

impl Node {
    /// How long a head waits for more of its row's replies.
    pub(crate) fn row_linger(&self) -> Duration {
        Duration::from_millis(2) + self.peers.round_trip / 10
    }

    /// What [`Node::linger`] would be on an idle machine, for waits that already follow the fleet's pace.
    pub(crate) fn calm_linger(&self) -> Duration {
        Duration::from_millis(4) + self.calm_round_trip() / 8
    }

    pub(crate) fn calm_round_trip(&self) -> Duration {
        self.peers.round_trip.saturating_sub(self.peers.pings.stall())
    }

    /// How long a relay waits for the rest of its group's entries.
    pub(crate) fn linger(&self) -> Duration {
        Duration::from_millis(4) + self.peers.round_trip / 8 + self.peers.pings.stall()
    }

    /// How long to wait for what is probably on its way, before fetching it.
    pub(crate) fn fetch_grace(&self) -> Duration {
        Duration::from_millis(15) + self.peers.round_trip * 3 / 2
    }

    /// The longest that the lead keeps a wave open for `bytes`. Entries held up by lost packets can
    /// trickle in for longer than the next wave would take.
    pub(crate) fn spread_max(&self, bytes: usize) -> Duration {
        let longest =
            self.fetch_grace() * 2 + self.cx.time_for(bytes) + self.peers.pings.stall() * 8;
        longest.min(self.wave_patience() / 3)
    }

    /// The least time between two side batches, if someone correct may be waiting for the second.
    pub(crate) fn urgent_side_gap(&self) -> Duration {
        self.cx.tuning.wave_gap_min * 10
    }

    /// Portals and heads each wait up to this long to gather questions.
    pub(crate) fn poll_gap(&self) -> Duration {
        let voters = self.cx.roster.voters().len() as u32;
        let gap = self.cx.tuning.poll_gap;
        let paced = (gap * voters / 200).min(gap.max(self.peers.round_trip / 3).min(gap * 4));
        // A head handles two messages a gap for each member of its row, and portals for each row.
        let paced = paced.max((gap * voters / 300).min(gap * 4));
        // On a slow link, fewer packets mean fewer losses for the rest to wait behind.
        paced.max((self.peers.pings.near / 3).min(gap * 4))
    }

    /// How long a portal's question takes while all is well.
    pub(crate) fn usual_question(&self) -> Duration {
        self.peers.round_trip + self.poll_gap() * 5 / 4 + self.row_linger()
    }

    /// How long a poll may take: its own round trip, and a ballot's if one is under way.
    pub(crate) fn poll_wait(&self) -> Duration {
        Duration::from_millis(25)
            + self.peers.round_trip * 5 / 2
            + self.poll_gap() * 2
            + self.disk.sync_time
            + self.peers.pings.stall() * 4
    }

    /// The lead calls at least this often.
    pub(crate) fn heartbeat(&self) -> Duration {
        self.cx.tuning.patience_min / 3
    }

    /// How long a small thing may take. It follows pings and this node's own disk, never the
    /// lead's pace, which a lead could ratchet up.
    pub(crate) fn patience(&self) -> Duration {
        let round_trip = self.peers.round_trip.max(self.peers.roll.round_trip());
        let measured = round_trip * 3 + self.disk.sync_time + self.peers.pings.stall() * 8;
        (self.cx.tuning.patience_min + measured) * (4 + self.unrest()) / 4
    }

    /// How long an entry may take to be certified.
    pub(crate) fn wave_patience(&self) -> Duration {
        self.patience() * 2
            + self.peers.pings.near * 8
            + self.cx.time_for(self.pool.bytes().max(self.chain.wave_bytes))
    }

    pub(crate) fn quorum_silence_max(&self) -> Duration {
        CERTIFY_EVERY * 2 + self.patience() * 2
    }
}

/// `base`, doubled `times` times, up to `cap`.
pub(crate) fn doubled(base: Duration, times: u32, cap: Duration) -> Duration {
    base.saturating_mul(1 << times.min(20)).min(cap.max(base))
}
