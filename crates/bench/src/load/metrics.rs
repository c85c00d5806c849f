//! Reads each node's `/metrics` now and then.

use futures_util::future::join_all;
use stillframe_client::Client;
use stillframe_history::{Node, Time};

use super::Run;
use crate::recording::{Histogram, Reading, StageReading};

const GAP_MIN: Time = 5_000_000;
const GAPS_MAX: Time = 120;
/// Nodes are read one after another over this long, so that reading them is no burst of its own.
const SPREAD: Time = 500_000;

/// Readings from the start of the measured time to its end.
pub(super) async fn read_all(
    run: &Run,
    clients: &[(Node, Client)],
) -> Vec<(Reading, StageReading)> {
    let measured = run.workload.measured(run.start);
    let length = measured.end - measured.start;
    let gaps = (length / GAP_MIN).clamp(1, GAPS_MAX);
    let spread = SPREAD.min(length / 2);
    let read_one = async |place: Time, node: Node, client: &Client| {
        let offset = spread * place / clients.len() as Time;
        let mut readings = Vec::new();
        for gap in 0..=gaps {
            let due = measured.start + (length - spread) * gap / gaps;
            let wait = run.stop.run_until_cancelled(run.clock.sleep_until(due + offset));
            let stopped = wait.await.is_none();
            if let Ok(text) = client.metrics().await {
                let due = due.min(run.record(|recording| recording.timings.end) - 1).max(run.start);
                let (due, at) = (due - run.start, run.clock.now().saturating_sub(run.start));
                let stages = StageReading { node, due, ..parse_stages(&text) };
                readings.push((Reading { node, due, at, ..parse(&text) }, stages));
            }
            if stopped {
                break;
            }
        }
        readings
    };
    let nodes = (0..).zip(clients).map(|(place, (node, client))| read_one(place, *node, client));
    join_all(nodes).await.concat()
}

/// Series that differ only in their labels are added up.
fn parse(text: &str) -> Reading {
    let mut reading = Reading::default();
    for line in text.lines() {
        let Some((series, number)) = line.rsplit_once(' ') else { continue };
        let field = match series.split('{').next() {
            Some("process_cpu_seconds_total") => &mut reading.cpu_seconds,
            Some("process_resident_memory_bytes") => &mut reading.memory_bytes,
            Some("stillframe_peer_messages_sent_total") => &mut reading.messages_sent,
            Some("stillframe_peer_bytes_sent_total") => &mut reading.bytes_sent,
            Some("stillframe_peer_bytes_received_total") => &mut reading.bytes_received,
            Some("stillframe_disk_bytes_written_total") => &mut reading.disk_bytes_written,
            Some("stillframe_disk_bytes_used") => &mut reading.disk_bytes_used,
            _ => continue,
        };
        *field += number.parse().unwrap_or(0.0);
    }
    reading
}

/// Takes every histogram that is named `stillframe_round_*_seconds` or `stillframe_scan_*_seconds`.
fn parse_stages(text: &str) -> StageReading {
    let mut reading = StageReading::default();
    let mut take = |line: &str| {
        let (series, number) = line.strip_prefix("stillframe_")?.rsplit_once(' ')?;
        match series {
            "entries_due_total" => reading.entries_due = number.parse().ok()?,
            "entries_left_out_total" => reading.entries_left_out = number.parse().ok()?,
            _ => {}
        }
        let (name, part) = (series.split_once("_seconds_"))
            .filter(|(name, _)| name.starts_with("round_") || name.starts_with("scan_"))?;
        if reading.histograms.last().is_none_or(|last| last.name != name) {
            reading.histograms.push(Histogram { name: name.into(), ..Histogram::default() });
        }
        let histogram = reading.histograms.last_mut()?;
        match part {
            "sum" => histogram.seconds = number.parse().ok()?,
            _ => histogram
                .buckets
                .push((part.split('"').nth(1)?.parse().ok()?, number.parse().ok()?)),
        }
        Some(())
    };
    text.lines().for_each(|line| _ = take(line));
    reading
}

#[cfg(test)]
mod tests {
    #[test]
    fn labelled_series_are_added_up() {
        let reading = super::parse(
            "# HELP process_cpu_seconds_total 9\nprocess_cpu_seconds_total 1.5\n\
             stillframe_peer_messages_sent_total{kind=\"a b\"} 3\n\
             stillframe_peer_messages_sent_total{kind=\"c\"} 4\n",
        );
        assert_eq!((reading.cpu_seconds, reading.messages_sent), (1.5, 7.0));
    }
}
