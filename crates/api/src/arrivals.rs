//! Tells how long the bytes that are read from a socket had lain in it.
//!
//! The kernel dates only the newest byte, and under a steady load that is always young. So each look at the
//! socket is remembered until all that had come by then has been read.

use std::collections::VecDeque;
use std::time::Duration;

use stillframe_core::Time;

#[derive(Default)]
pub(crate) struct Arrivals {
    read_bytes: u64,
    /// So many bytes had come by that time. The oldest is first.
    looks: VecDeque<(u64, Time)>,
}

/// Later looks are left out, so their bytes seem younger than they are.
const LOOKS_MAX: usize = 16;

impl Arrivals {
    /// For a read of `length` bytes, after which the socket has had `received_bytes` in all, the last of them
    /// `heard_ago`. Returns the least time for which the last byte that was read has waited.
    pub fn note_read(
        &mut self,
        now: Time,
        length: usize,
        received_bytes: u64,
        heard_ago: Duration,
    ) -> Duration {
        self.read_bytes += length as u64;
        while self.looks.pop_front_if(|(bytes, _)| *bytes < self.read_bytes).is_some() {}
        let waited = self.looks.front().map_or(heard_ago, |(_, then)| now.saturating_sub(*then));
        let known = self.looks.back().map_or(self.read_bytes, |(bytes, _)| *bytes);
        if received_bytes > known && self.looks.len() < LOOKS_MAX {
            self.looks.push_back((received_bytes, now.saturating_sub(heard_ago)));
        }
        waited
    }
}

#[test]
fn bytes_are_as_old_as_the_first_look_that_found_them_though_newer_ones_keep_coming() {
    let (mut arrivals, seconds) = (Arrivals::default(), Duration::from_secs);
    let waits = (0..6).map(|step| {
        arrivals.note_read(seconds(10 + step), 100, 400 + 100 * step, Duration::ZERO).as_secs()
    });
    assert_eq!(Vec::from_iter(waits), [0, 1, 2, 3, 3, 3]);
    assert_eq!(arrivals.note_read(seconds(60), 400, 1000, seconds(1)), seconds(1));
}
