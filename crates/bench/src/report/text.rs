//! The report for people. The headline figures come last, where the eye and `tail` find them.

use std::fmt::{Display, Formatter, Result};

use super::stages::{Stage, Stages};
use super::steal::Stolen;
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
        self.write_summary(f)?;
        if let Some(Stolen { median, most, .. }) = self.steal.as_ref().filter(|it| it.most >= 0.01)
        {
            let (median, most) = (median * 100.0, most * 100.0);
            writeln!(f, "steal: {median:.0}% at the median machine, and {most:.0}% at the worst")?;
        }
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

impl Report {
    /// One line for each set of sites, if there are several.
    fn write_summary(&self, f: &mut Formatter<'_>) -> Result {
        let mut rows = vec![("ungrouped", &self.figures)];
        rows.extend(self.least_stolen.iter().map(|it| ("least-stolen", it)));
        rows.extend(self.groups.iter().map(|(name, it)| (name.as_str(), it)));
        rows.extend(self.pooled.iter().map(|it| ("pooled", it)));
        if rows.len() == 1 {
            return Ok(());
        }
        let header = "sites          scan  acknowledgment   oldest slot  failed  in warm-up";
        writeln!(f, "p50 / p99, ms {header}")?;
        for (name, figures) in rows {
            let Figures { sites, scan, acknowledgment, failed_in_warm_up, .. } = figures;
            let [scans, updates, age] =
                [scan, acknowledgment, &figures.oldest_slot_age].map(|it| {
                    let pair =
                        |it: &Pooled| format!("{:.0} / {:.0}", it.all.p50_ms.0, it.all.p99_ms.0);
                    it.as_ref().map_or("-".into(), pair)
                });
            let calls = [scan, acknowledgment, &figures.update_then_scan].into_iter().flatten();
            let failed: usize = calls.map(|it| it.all.failed).sum();
            write!(f, "{name:<14}{sites:>5}{scans:>14}{updates:>16}{age:>14}")?;
            writeln!(f, "{failed:>8}{failed_in_warm_up:>12}")?;
        }
        writeln!(f)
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
