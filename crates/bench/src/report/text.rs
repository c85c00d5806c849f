//! The report for people. The headline figures come last, where the eye and `tail` find them.

use std::fmt::{Display, Formatter, Result};

use super::stages::{Stage, Stages};
use super::usage::{Spread, Usage};
use super::waits::{Pooled, Waits};
use super::{Figures, Report};

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        for (name, figures) in &self.groups {
            writeln!(f, "Group {name}, {} sites\n{figures}", figures.sites)?;
        }
        writeln!(
            f,
            "{} of {} nodes, driven from {} machine(s) for {:.0} s from Unix time {:.1}\n{}",
            self.figures.sites,
            self.nodes,
            self.machines,
            self.measured_s,
            self.zero_unix_s,
            self.figures
        )?;
        if let Some(lag) = &self.generator_lag {
            let (cores, p99) = (self.generator_cores, lag.p99_ms);
            writeln!(f, "load generator: {cores:.2} cores, p99 {p99} ms late")?;
        }
        for (what, stalls) in [("scan", &self.scan_stalls), ("update", &self.update_stalls)] {
            let spells: Vec<_> =
                stalls.iter().map(|s| format!("{:.2}-{:.2}", s.from, s.to)).collect();
            if !spells.is_empty() {
                writeln!(f, "no {what} finished in seconds {}", spells.join(" "))?;
            }
        }
        for error in &self.errors {
            writeln!(f, "error at {error}")?;
        }
        f.write_str(&self.check.verdict)
    }
}

impl Display for Figures {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        if let Some(stages) = &self.stages {
            writeln!(f, "{stages}")?;
        }
        if let Some(usage) = &self.usage {
            writeln!(f, "{usage}")?;
        }
        writeln!(
            f,
            "ms                   count  failed     p50     p99     max  worst site's p99"
        )?;
        let rows = [
            ("scan", &self.scan),
            ("acknowledgment", &self.acknowledgment),
            ("update-then-scan", &self.update_then_scan),
            ("oldest slot's age", &self.oldest_slot_age),
        ];
        for (name, pooled) in rows {
            let Some(Pooled { all, worst_node, worst }) = pooled else { continue };
            let Waits { count, failed, p50_ms, p99_ms, max_ms } = all;
            write!(f, "{name:<17}{count:>9}{failed:>8}{p50_ms:>8}{p99_ms:>8}{max_ms:>8}")?;
            writeln!(f, "{:>8} (node {worst_node})", worst.p99_ms)?;
        }
        Ok(())
    }
}

impl Display for Stages {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        writeln!(f, "stage in a node, ms    count    mean     p50     p99")?;
        for Stage { name, count, mean_ms, p50_ms, p99_ms } in &self.times {
            writeln!(f, "  {name:<17}{count:>9}{mean_ms:>8}{p50_ms:>8}{p99_ms:>8}")?;
        }
        writeln!(f, "entries that missed their round: {:.1}%", self.entries_left_out * 100.0)
    }
}

impl Display for Usage {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        writeln!(f, "a node              median   busiest")?;
        let rows = [
            ("CPU, cores", &self.cpu_cores, 3),
            ("memory, MiB", &self.memory_mib, 1),
            ("sent, Mbit/s", &self.sent_mbit_s, 1),
            ("received, Mbit/s", &self.received_mbit_s, 1),
            ("traffic, GB/month", &self.traffic_gb_month, 1),
            ("disk writes, KB/s", &self.disk_written_kb_s, 0),
            ("disk use, MB", &self.disk_used_mb, 1),
            ("messages sent/s", &self.messages_sent_s, 0),
        ];
        for (name, Spread { median, busiest, busiest_node, .. }, digits) in rows {
            writeln!(
                f,
                "{name:<17}{median:>9.digits$}{busiest:>10.digits$} (node {busiest_node})"
            )?;
        }
        writeln!(f, "peer messages an operation: {:.1}", self.messages_an_operation)
    }
}
