//! Times a total with its JSON, with no node. `cargo bench -p stillframe-totals` prints the table.
//!
//! Values are new in every run, a tenth of the slots get half of the writes, and every sum is checked.

use std::hint::black_box;
use std::time::Instant;

use serde_json::Value;
use stillframe_totals::{Formula, Slot, Tally};

const CALLS: usize = 200;

/// A reading of `bytes`, with the field behind all the others.
fn value(watts: i64, bytes: usize) -> Vec<u8> {
    let mut text = String::from("{");
    while text.len() + 40 < bytes {
        text += &format!("\"cell{}\":{:.3},", text.len(), fastrand::f64() * 4.2);
    }
    format!("{text}\"free_kw\":{:.3}}}", watts as f64 / 1000.0).into()
}

/// Milliseconds of the first call, and the median and the 99th percentile of the later ones. Last comes
/// what it takes to parse every value into a tree and add floats, as a client of scans would.
fn time(slots: usize, groups: usize, bytes: usize, changed: usize) -> [f64; 4] {
    let draw = || fastrand::i64(-5000..12_000);
    let mut watts = Vec::from_iter((0..slots).map(|_| draw()));
    let mut values = Vec::from_iter(watts.iter().map(|it| (0, value(*it, bytes))));
    let names = Vec::from_iter((0..slots).map(|_| format!("feeder-{}", fastrand::usize(..groups))));
    let (field, by) = ("/free_kw".parse().unwrap(), Some("feeder".into()));
    let mut tally = Tally::new(Formula { field, by, max: Some(12.into()), ..Formula::default() });
    let mut waits = Vec::new();
    for call in 0..=CALLS as u64 {
        let start = Instant::now();
        if call == 0 {
            tally.set_labels(slots as u32, |slot, _| Some(&names[slot as usize]));
        }
        let view =
            (0..).zip(&values).map(|(slot, it)| Slot { slot, version: (it.0, 0), excluded: None });
        let totals = tally.add_up(call, view, |slot| Some(&values[slot as usize].1));
        black_box(serde_json::to_vec(&totals).unwrap());
        waits.push(start.elapsed().as_secs_f64() * 1e3);
        assert_eq!(totals.all.total, format!("{}e-3", watts.iter().sum::<i64>()).parse().unwrap());
        for turn in 0..changed {
            let busy = if fastrand::bool() { slots.div_ceil(10) } else { slots };
            let slot = if changed == slots { turn } else { fastrand::usize(..busy) };
            watts[slot] = draw();
            values[slot] = (call + 1, value(watts[slot], bytes));
        }
    }
    let first = waits.remove(0);
    waits.sort_by(f64::total_cmp);
    let (start, tree) = (Instant::now(), |json| serde_json::from_slice::<Value>(json).unwrap());
    black_box(values.iter().flat_map(|it| tree(&it.1)["free_kw"].as_f64()).sum::<f64>());
    [first, waits[CALLS / 2], waits[CALLS * 99 / 100], start.elapsed().as_secs_f64() * 1e3]
}

fn main() {
    println!("  slots groups bytes changed   first  median     p99   trees (ms)");
    for (slots, groups, bytes, changed) in
        [(600, 4, 2048, 600), (100_000, 1000, 128, 100_000), (100_000, 1000, 128, 900)]
    {
        let [first, median, p99, trees] = time(slots, groups, bytes, changed);
        println!(
            "{slots:7}{groups:7}{bytes:6}{changed:8}{first:8.2}{median:8.2}{p99:8.2}{trees:8.2}"
        );
    }
}
