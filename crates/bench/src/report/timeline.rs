//! The run second by second, and the spells in which nothing finished.

use std::fmt;

use serde::Serialize;
use stillframe_history::Time;

use super::Waits;
use crate::recording::{Operation, Sample};

const SECOND: Time = 1_000_000;
/// The shortest stall that is listed.
const STALL_MIN: Time = 200_000;
const STALLS_MAX: usize = 10;

/// Operations count in the second in which they were due. Second 0 follows the warm-up.
#[derive(Debug, Serialize)]
pub(crate) struct Timeline(pub Vec<Second>);

#[derive(Debug, Serialize)]
pub(crate) struct Second {
    pub scans: Option<Waits>,
    /// Includes update-then-scan.
    pub updates: Option<Waits>,
}

/// A spell in which operations waited and none succeeded at any node. In seconds after the warm-up.
#[derive(Debug, PartialEq, Serialize)]
pub(crate) struct Stall {
    pub from: f64,
    pub to: f64,
}

impl Timeline {
    /// `zero` is the end of the warm-up, counted like [`Sample::due`].
    pub fn of(samples: &[&Sample], zero: Time) -> Self {
        let mut seconds: Vec<Vec<&Sample>> = Vec::new();
        for sample in samples {
            let second = ((sample.due - zero) / SECOND) as usize;
            seconds.resize_with(seconds.len().max(second + 1), Vec::new);
            seconds[second].push(sample);
        }
        let second = |samples: Vec<&Sample>| {
            let waits = |scans: bool| {
                let chosen = samples.iter().filter(|s| (s.operation == Operation::Scan) == scans);
                Waits::of(chosen.map(|sample| sample.wait))
            };
            Second { scans: waits(true), updates: waits(false) }
        };
        Self(seconds.into_iter().map(second).collect())
    }
}

/// The longest stalls, in order of time.
pub(super) fn stalls<'a>(samples: impl Iterator<Item = &'a Sample>, zero: Time) -> Vec<Stall> {
    let mut events: Vec<(Time, bool)> = Vec::new();
    for sample in samples {
        events.push((sample.due, false));
        events.extend(sample.wait.map(|wait| (sample.due + Time::from(wait), true)));
    }
    events.sort_unstable();
    // The end of the record closes a stall that never ended.
    events.extend(events.last().map(|&(time, _)| (time, true)));
    let (mut spells, mut waiting_since) = (Vec::new(), None);
    for (time, succeeded) in events {
        if !succeeded {
            waiting_since.get_or_insert(time);
        } else if let Some(from) = waiting_since.take().filter(|from| time - from >= STALL_MIN) {
            spells.push((from, time));
        }
    }
    spells.sort_unstable_by_key(|(from, to)| std::cmp::Reverse(to - from));
    spells.truncate(STALLS_MAX);
    spells.sort_unstable();
    let seconds = |time: Time| (time - zero) as f64 / 1e6;
    spells.into_iter().map(|(from, to)| Stall { from: seconds(from), to: seconds(to) }).collect()
}

/// The longest time from one success to the next, at any nodes, in milliseconds. The last intended
/// start closes a gap that never ended.
pub(super) fn longest_gap_ms<'a>(samples: impl Iterator<Item = &'a Sample> + Clone) -> f64 {
    let last_due = samples.clone().map(|sample| sample.due).max();
    let ends = samples.filter_map(|sample| Some(sample.due + Time::from(sample.wait?)));
    let mut times = Vec::from_iter(ends.chain(last_due));
    times.sort_unstable();
    times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0) as f64 / 1e3
}

impl fmt::Display for Timeline {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let columns = "failed     p50     p99     max";
        writeln!(f, "second    scans {columns}  updates {columns}")?;
        for (index, second) in self.0.iter().enumerate() {
            write!(f, "{index:>6}")?;
            for waits in [&second.scans, &second.updates] {
                match waits {
                    Some(Waits { count, failed, p50_ms, p99_ms, max_ms }) => {
                        write!(f, "{count:>9}{failed:>7}{p50_ms:>8}{p99_ms:>8}{max_ms:>8}")?;
                    }
                    None => write!(f, "{:>9}{:31}", 0, "")?,
                }
            }
            writeln!(f)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_is_a_stall_and_a_quiet_spell_is_not() {
        let scan = |tenth: Time| Sample {
            node: 0,
            operation: Operation::Scan,
            due: tenth * 100_000,
            lag: 0,
            wait: (!(10..30).contains(&tenth)).then_some(50_000),
        };
        let samples: Vec<Sample> = (0..40).chain(80..90).map(scan).collect();
        assert_eq!(stalls(samples.iter(), 0), [Stall { from: 1.0, to: 3.05 }]);
        assert_eq!(longest_gap_ms(samples[..40].iter()), 2100.0);
        assert_eq!(longest_gap_ms(samples[..20].iter()), 950.0);
        let timeline = Timeline::of(&samples.iter().collect::<Vec<_>>(), 0);
        let failed = timeline.0.iter().map(|second| second.scans.as_ref().map(|w| w.failed));
        assert!(failed.take(5).eq([Some(0), Some(10), Some(10), Some(0), None]));
    }
}
