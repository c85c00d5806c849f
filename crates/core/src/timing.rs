//! The fixed times that several components share, and how they must relate.
//!
//! A wait follows what is measured: round trips (`read/pings`), the rounds and the disk (`base/pace`), and the node's
//! own lateness. These only bound such waits, or say how long a finding holds. No answer depends on any.

use std::time::Duration;

/// The default timeout of a client's call.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// No measurement counts for more than this.
pub const SAMPLE_MAX: Duration = Duration::from_secs(2);
/// A measurement may be of a fault that has ended since, so it stretches no wait for longer than this.
pub const LAPSE_AFTER: Duration = Duration::from_secs(4);
/// No answer is awaited for longer, however slow the link.
pub const ANSWER_WAIT_MAX: Duration = Duration::from_secs(8);
/// What has gone unused for this long has no call waiting for it, and nothing is kept or sought for it.
pub const IDLE_AFTER: Duration = Duration::from_secs(10);

/// A path that has fallen silent is probed this far apart at first.
pub const PROBE_GAP_MIN: Duration = Duration::from_millis(200);
/// A small message that gets no answer is repeated ever more slowly, down to this.
pub const RETRY_GAP_MAX: Duration = Duration::from_millis(500);
/// The same for a repeat that costs more: values, a request for them, a search or a connection.
pub const COSTLY_RETRY_GAP_MAX: Duration = Duration::from_secs(1);
/// With no sign of trouble, a node checks on its peers, its ways and its disk this often.
pub const CHECK_EVERY: Duration = Duration::from_secs(1);
/// Routers forget an idle path after 30 s at the least.
pub const KEEP_OPEN_GAP: Duration = Duration::from_secs(18);

/// A machine that is only busy can fire every timer this late.
pub const BUSY_TIMER_LATE: Duration = Duration::from_millis(30);
/// What passes through several of its threads, or several such machines, can be this late.
pub const BUSY_ANSWER_LATE: Duration = Duration::from_millis(100);

/// What a member says of itself, such as that it is slow or hidden, holds for this long.
pub const WORD_HOLDS_FOR: Duration = Duration::from_secs(60);
/// A misdeed that cannot be proved is held against a peer for this long.
pub const SUSPECT_FOR: Duration = Duration::from_secs(60);

/// Whether `count` times `short` is less than `long`.
pub const fn fits(count: u32, short: Duration, long: Duration) -> bool {
    short.as_nanos() * (count as u128) < long.as_nanos()
}

const _: () = {
    // A call that begins as a fault ends outlasts the waits that the fault has stretched.
    assert!(fits(1, LAPSE_AFTER, CALL_TIMEOUT));
    // The slowest measurement is made again before it lapses, and the slowest answer comes before it is given up.
    assert!(fits(1, SAMPLE_MAX, LAPSE_AFTER) && fits(3, SAMPLE_MAX, ANSWER_WAIT_MAX));
    // A peer still holds what is asked for by the next request, and for a call that still waits.
    assert!(fits(1, ANSWER_WAIT_MAX, IDLE_AFTER) && fits(1, CALL_TIMEOUT, IDLE_AFTER));
    // A call outlasts the loss of four repeats.
    assert!(fits(1, PROBE_GAP_MIN, RETRY_GAP_MAX) && fits(1, RETRY_GAP_MAX, COSTLY_RETRY_GAP_MAX));
    assert!(fits(4, COSTLY_RETRY_GAP_MAX, CALL_TIMEOUT));
    // A busy machine alone causes no probe.
    assert!(fits(3, BUSY_TIMER_LATE, BUSY_ANSWER_LATE) && fits(1, BUSY_ANSWER_LATE, PROBE_GAP_MIN));
    // A hidden member's word outlasts the loss of two knocks.
    assert!(fits(3, KEEP_OPEN_GAP, WORD_HOLDS_FOR));
};
