//! The archive measures all spans on a steady clock. The wall clock only gives dates, and may be set at any time.

use std::sync::LazyLock;

use stillframe_api::Clock;
use stillframe_client::history::Time;

static STEADY: LazyLock<Clock> = LazyLock::new(Clock::start);

/// In ms. It never jumps, and runs on while the machine sleeps.
pub fn steady() -> u64 {
    STEADY.now().as_millis() as u64
}

/// What to add to a steady time for its date, in ms since 1970.
pub fn offset() -> i64 {
    loop {
        let (before, wall, after) = (STEADY.now(), Time::now().0, STEADY.now());
        // A pause between the readings would pass for a step of the wall clock.
        if (after - before).as_millis() < 1 {
            return wall as i64 - before.as_millis() as i64;
        }
    }
}
