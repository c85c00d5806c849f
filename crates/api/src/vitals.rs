//! What the kernel knows of a connection. It does the timing, so a busy process stretches nothing.

use std::os::fd::AsRawFd;
use std::time::Duration;

/// The kernel's first state of congestion in which it resends. The next, and last, follows a timeout.
const TCP_CA_RECOVERY: u8 = 3;

/// A full link can lose a packet this many times in a row, which takes about 6 s.
const TIMEOUTS_MAX: u8 = 4;

/// All zero where the system does not say.
#[derive(Clone, Copy, Default)]
pub struct Vitals {
    pub usual_trip: Duration,
    pub least_trip: Duration,
    /// Since data was last both sent and acknowledged.
    pub age: Duration,
    /// Since data last came.
    pub heard_ago: Duration,
    /// How often in a row it has waited in vain for an acknowledgment. Each wait follows the round trip.
    pub timeouts: u8,
    /// The kernel's guess at the peer's segment size, from the largest that have arrived.
    pub received_segment_bytes: u32,
    pub received_bytes: u64,
    /// Whether it is resending what was lost.
    pub is_resending: bool,
}

impl Vitals {
    /// How long the peer has taken nothing, unless the link is to blame.
    pub(crate) fn unread_for(&self) -> Duration {
        if (1..=TIMEOUTS_MAX).contains(&self.timeouts) { Duration::ZERO } else { self.age }
    }

    #[expect(unsafe_code, reason = "no library has this call")]
    pub fn of(socket: &impl AsRawFd) -> Self {
        let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: the struct holds only integers, and the call writes at most `length` bytes of it.
        let info = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let (socket, place) = (socket.as_raw_fd(), (&raw mut info).cast());
            libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &raw mut length);
            info
        };
        Self {
            usual_trip: Duration::from_micros(info.tcpi_rtt.into()),
            least_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
            age: Duration::from_millis(
                info.tcpi_last_data_sent.max(info.tcpi_last_ack_recv).into(),
            ),
            heard_ago: Duration::from_millis(info.tcpi_last_data_recv.into()),
            timeouts: info.tcpi_retransmits,
            received_segment_bytes: info.tcpi_rcv_mss,
            is_resending: info.tcpi_ca_state >= TCP_CA_RECOVERY,
            received_bytes: info.tcpi_bytes_received,
        }
    }
}
