//! A simulated battery fleet, and a dispatcher's live view of it.

use std::collections::VecDeque;
use std::fmt::Write;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use console::{Term, style};
use serde::{Deserialize, Serialize};
use stillframe_client::{Client, View};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};

use crate::report::Waits;

const UPDATE_GAP: Duration = Duration::from_millis(50);
const SCAN_GAP: Duration = Duration::from_millis(200);
const SCAN_TIMEOUT: Duration = Duration::from_secs(1);
/// Where the output is no terminal, one line is printed for this many scans.
const SCANS_A_LINE: usize = 10;
const WAITS_KEPT: usize = 100;
/// Each real second is this many simulated hours.
const HOURS_A_SECOND: f64 = 0.05;
const BAR_WIDTH: usize = 20;

/// What a site publishes.
#[derive(Serialize, Deserialize)]
struct Battery {
    capacity_kwh: f64,
    charge_kwh: f64,
    /// Positive while it charges.
    power_kw: f64,
    promised_kw: f64,
}

impl Battery {
    fn new() -> Self {
        let capacity_kwh = f64::from(fastrand::u32(4..=20) * 100);
        let charge_kwh = capacity_kwh * fastrand::f64();
        Self { capacity_kwh, charge_kwh, power_kw: 0.0, promised_kw: 0.0 }
    }

    fn step(&mut self) {
        let limit_kw = self.capacity_kwh / 2.0;
        let pull = 0.5 - self.charge_kwh / self.capacity_kwh;
        self.power_kw += limit_kw * (0.1 * (fastrand::f64() - 0.5) + 0.01 * pull);
        self.power_kw = self.power_kw.clamp(-limit_kw, limit_kw).round();
        self.charge_kwh += self.power_kw * HOURS_A_SECOND * UPDATE_GAP.as_secs_f64();
        self.charge_kwh = (self.charge_kwh.clamp(0.0, self.capacity_kwh) * 100.0).round() / 100.0;
        // What it can keep up for an hour.
        self.promised_kw = self.charge_kwh.min(limit_kw).floor();
    }
}

/// Has the node at each URL publish a battery, and scans at each in turn, until it is dropped.
pub async fn demo(urls: Vec<String>) -> Result<()> {
    ensure!(!urls.is_empty(), "the demo needs at least one node");
    let clients: Vec<Client> = urls.iter().map(|url| Client::new(url)).collect::<Result<_, _>>()?;
    let mut sites = JoinSet::new();
    for client in &clients {
        sites.spawn(publish(client.clone()));
    }

    let terminal = Term::stdout();
    let mut ticks = interval(SCAN_GAP);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut waits, mut table, mut lines_drawn) = (VecDeque::new(), String::new(), 0);
    for (count, (node, client)) in clients.iter().enumerate().cycle().enumerate() {
        ticks.tick().await;
        let began = Instant::now();
        let frame = match client.clone().with_timeout(SCAN_TIMEOUT).scan().await {
            Ok(view) => {
                waits.push_front(began.elapsed().as_micros().try_into().ok());
                waits.truncate(WAITS_KEPT);
                let rows_max = usize::from(terminal.size().0).saturating_sub(6);
                table = draw(&view, node, &waits, rows_max);
                table.clone()
            }
            // The last view stays in place, so that one dead node does not make it flicker.
            Err(error) => format!("{table}\nthe scan at node {node} failed: {error}"),
        };
        if terminal.is_term() {
            let width = usize::from(terminal.size().1);
            let lines: Vec<_> =
                frame.lines().map(|l| console::truncate_str(l, width, "")).collect();
            terminal.clear_last_lines(std::mem::replace(&mut lines_drawn, lines.len()))?;
            terminal.write_line(&lines.join("\n"))?;
        } else if count % SCANS_A_LINE == 0 {
            terminal.write_line(frame.lines().last().unwrap_or_default())?;
        }
    }
    Ok(())
}

async fn publish(client: Client) {
    let mut battery = Battery::new();
    let mut ticks = interval(UPDATE_GAP);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        battery.step();
        let value = serde_json::to_vec(&battery).expect("numbers always serialise");
        // A site whose node is down keeps trying, and its row stands still meanwhile.
        let _ = client.update(value).await;
    }
}

/// A table of sites, with the fleet's totals on the last line.
fn draw(view: &View, node: usize, waits: &VecDeque<Option<u32>>, rows_max: usize) -> String {
    let heading = format!("site     seq  {:<26}     power   promised", "charge");
    let mut frame = format!("{}\n", style(heading).bold());
    let mut promised_kw = 0.0;
    for (row, slot) in view.slots.iter().enumerate() {
        let battery = slot.value.as_ref().and_then(|v| serde_json::from_slice::<Battery>(v).ok());
        promised_kw += battery.as_ref().map_or(0.0, |battery| battery.promised_kw);
        if row < rows_max {
            let state = battery.map_or("no battery".into(), |battery| describe(&battery));
            let _ = writeln!(frame, "{:>4}{:>8}  {state}", slot.slot, slot.seq);
        }
    }
    if view.slots.len() > rows_max {
        let _ = writeln!(frame, "and {} more sites", view.slots.len() - rows_max);
    }
    let _ =
        write!(frame, "round {} at node {node}: {:.2} MW promised", view.round, promised_kw / 1e3);
    if let Some(waits) = Waits::of(waits.iter().copied()) {
        let _ = write!(frame, "; scans p50 {} ms, p99 {} ms", waits.p50_ms, waits.p99_ms);
    }
    frame
}

fn describe(battery: &Battery) -> String {
    let share = (battery.charge_kwh / battery.capacity_kwh).clamp(0.0, 1.0);
    let filled = (share * BAR_WIDTH as f64).round() as usize;
    let bar = style("█".repeat(filled) + &"░".repeat(BAR_WIDTH - filled));
    let bar = if battery.power_kw < 0.0 { bar.yellow() } else { bar.green() };
    let Battery { power_kw, promised_kw, .. } = battery;
    format!("{bar} {:>4.0}%{power_kw:>+7.0} kW{promised_kw:>8.0} kW", share * 100.0)
}
