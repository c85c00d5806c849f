//! The runs side by side.

use comfy_table::{CellAlignment, Table, presets};
use serde_json::Value;

/// Correct nodes' waits in milliseconds. A failed operation is infinitely slow.
pub(crate) struct Figures {
    /// Scans and acknowledgments: over the whole run, then over its second half.
    p99: [f64; 4],
    longest: [f64; 2],
    memory_mib: f64,
    lies_told: u64,
}

impl Figures {
    /// Takes two reports of `stillframe check`.
    pub fn new(whole: &Value, late: &Value, lies_told: u64) -> Self {
        let number = |value: &Value| value.as_f64().unwrap_or(f64::INFINITY);
        let waits = |report: &Value, figure: &str| {
            // Followers are a group of their own.
            let report = Some(&report["pooled"]).filter(|it| !it.is_null()).unwrap_or(report);
            ["scan", "acknowledgment"].map(|operation| number(&report[operation][figure]))
        };
        let ([a, b], [c, d]) = (waits(whole, "p99_ms"), waits(late, "p99_ms"));
        let memory_mib = number(&whole["usage"]["memory_mib"]["busiest"]);
        Self { p99: [a, b, c, d], longest: waits(whole, "max_ms"), memory_mib, lies_told }
    }
}

pub(crate) struct Row {
    pub name: String,
    pub figures: Option<Figures>,
    pub passed: bool,
}

/// Each p99 is followed by its ratio to that of the run named `none`.
pub(crate) fn render(rows: &[Row]) -> Table {
    let calm = rows.iter().find(|row| row.name == "none").and_then(|row| row.figures.as_ref());
    let mut table = Table::new();
    table.load_style(presets::ASCII_MARKDOWN).set_header([
        "ms",
        "scan p99",
        "ack p99",
        "scan, 2nd half",
        "ack, 2nd half",
        "longest scan",
        "longest ack",
        "most MiB",
        "lies told",
        "verdict",
    ]);
    for Row { name, figures, passed } in rows {
        let mut cells = vec![name.clone()];
        if let Some(figures) = figures {
            cells.extend(figures.p99.iter().enumerate().map(|(at, p99)| match calm {
                Some(calm) => format!("{p99:.0} ({:.1}x)", p99 / calm.p99[at]),
                None => format!("{p99:.0}"),
            }));
            let rest = figures.longest.into_iter().chain([figures.memory_mib]);
            cells.extend(rest.map(|figure| format!("{figure:.0}")));
            cells.push(figures.lies_told.to_string());
        }
        cells.resize(table.column_count() - 1, String::new());
        cells.push(if *passed { "passes" } else { "FAILS" }.into());
        table.add_row(cells);
    }
    table
        .column_iter_mut()
        .skip(1)
        .for_each(|column| column.set_cell_alignment(CellAlignment::Right));
    table
}
