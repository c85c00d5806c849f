//! Compares times across a step of the clock, or a boot.
//!
//! A clock that has gone back makes a broker that has crashed seem to have run since before the crash.

use crate::memory::hash;
use crate::value::now_ms;

/// After a power cut, the broker's machine may have been up for this long when the bridge's boots.
const BOOT_LEAD_MS: u64 = 300_000;

/// How the clock was set.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    /// Stands for one boot of the machine.
    pub boot: u64,
    /// When that was, by this clock.
    pub boot_ms: u64,
}

impl Clock {
    pub fn read() -> Option<Self> {
        let boot = hash(&std::fs::read("/proc/sys/kernel/random/boot_id").ok()?);
        let uptime = std::fs::read_to_string("/proc/uptime").ok()?;
        let seconds: f64 = uptime.split(' ').next()?.parse().ok()?;
        Some(Self { boot, boot_ms: now_ms().saturating_sub((seconds * 1000.0) as u64) })
    }

    pub fn is_like(self, other: Self) -> bool {
        self.boot == other.boot && self.boot_ms.abs_diff(other.boot_ms) < 1000
    }

    /// A time on this clock that is no later than `time_ms` was on the `earlier` one, if any is known.
    pub fn at_or_before(self, time_ms: u64, earlier: Self) -> Option<u64> {
        if self.boot == earlier.boot {
            return time_ms.checked_sub(earlier.boot_ms.saturating_sub(self.boot_ms));
        }
        (time_ms <= self.boot_ms).then(|| time_ms.min(self.boot_ms.saturating_sub(BOOT_LEAD_MS)))
    }
}
