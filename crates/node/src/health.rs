//! Measures how this node's own processor and disk have lately served it.

use std::collections::VecDeque;
use std::time::Duration;

use stillframe_core::io::Standing;
use stillframe_core::message::{Health, OWN_VERSIONS};
use stillframe_core::{Status, Time};

/// A turn on a machine that is only busy can end this long after it was due.
const GRACE: Duration = Duration::from_millis(50);
/// The figures are of this many spans between reports, which last about a second each.
const SPANS: usize = 10;

#[derive(Clone, Copy, Default)]
struct Span {
    began: Time,
    length: Duration,
    paused: Duration,
    /// The longest write's time.
    sync: Option<Duration>,
}

#[derive(Default)]
pub struct Gauges {
    present: Span,
    past: VecDeque<Span>,
    due: Option<Time>,
}

impl Gauges {
    pub fn note_turn(&mut self, began: Time, ended: Time, next_due: Time) {
        let due = self.due.replace(next_due.max(ended)).unwrap_or(ended);
        let taken = ended.saturating_sub(due.min(began));
        if taken > GRACE {
            self.present.paused += taken;
        }
    }

    /// Ends a span, in which a write took `sync`.
    pub fn read(&mut self, now: Time, status: &Status, sync: Option<Duration>) -> Health {
        self.end_span(now, sync);
        let micros = |time: Duration| time.as_micros().try_into().unwrap_or(u32::MAX);
        let release = [
            env!("CARGO_PKG_VERSION_MAJOR"),
            env!("CARGO_PKG_VERSION_MINOR"),
            env!("CARGO_PKG_VERSION_PATCH"),
        ];
        Health {
            round: status.round,
            trip_micros: micros(status.round_trip),
            sync_micros: self.usual_sync().map(micros),
            paused_percent: self.paused_percent(),
            is_catching_up: status.standing != Standing::Voting || status.settling,
            release: release.map(|number| number.parse().unwrap_or(0)),
            versions: OWN_VERSIONS,
            signature: None,
        }
    }

    fn end_span(&mut self, now: Time, sync: Option<Duration>) {
        let span = std::mem::replace(&mut self.present, Span { began: now, ..Span::default() });
        self.past.truncate(SPANS - 1);
        self.past.push_front(Span { length: now.saturating_sub(span.began), sync, ..span });
    }

    fn usual_sync(&self) -> Option<Duration> {
        let mut syncs = Vec::from_iter(self.past.iter().filter_map(|span| span.sync));
        syncs.sort_unstable();
        syncs.get(syncs.len().saturating_sub(1) / 2).copied()
    }

    /// The worst span is left out, since one pause or one suspension says nothing of the processor.
    fn paused_percent(&self) -> u8 {
        let but_worst = |part: fn(&Span) -> Duration| {
            let all = self.past.iter().map(part);
            all.clone().sum::<Duration>() - all.max().unwrap_or_default()
        };
        let length = but_worst(|span| span.length).max(Duration::from_secs(SPANS as u64 / 2));
        (100.0 * but_worst(|span| span.paused).div_duration_f64(length)).min(100.0) as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After 20 turns that are due a second apart, each as late as `late_ms` says.
    fn paused_percent(late_ms: impl Fn(u64) -> u64) -> u8 {
        let (mut gauges, mut due) = (Gauges::default(), Time::ZERO);
        for turn in 0..20 {
            let now = due + Duration::from_millis(late_ms(turn));
            due = now + Duration::from_secs(1);
            gauges.end_span(now, None);
            gauges.note_turn(now, now, due);
        }
        gauges.paused_percent()
    }

    #[test]
    fn only_pauses_that_recur_count() {
        assert_eq!(paused_percent(|_| 40), 0);
        assert_eq!(paused_percent(|turn| if turn == 15 { 60_000 } else { 0 }), 0);
        assert_eq!(paused_percent(|_| 1000), 50);
    }
}
