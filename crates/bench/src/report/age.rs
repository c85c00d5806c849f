//! The age of a scan's oldest live slot: from when that slot's value was sent to its owner until
//! the scan ended. A slot is live if its owner is driven, writes, and is neither faulty nor down.
//! Light sites write seldom, so their slots count only in a scan that has no live voter's.

use std::collections::HashMap;
use std::ops::Range;

use stillframe_history::{Cell, Node, Time, ViewId};

use crate::recording::Recording;

/// For each scan that began in `window`, its node and that age in microseconds.
pub(super) fn ages(
    recording: &Recording,
    is_live: impl Fn(Node) -> bool,
    window: &Range<Time>,
) -> Vec<(Node, Option<u32>)> {
    let Recording { timings, history } = recording;
    let mut sent: HashMap<Node, HashMap<u64, Time>> = HashMap::new();
    for update in history.updates().filter(|update| is_live(update.node)) {
        sent.entry(update.node).or_default().insert(update.value, update.start);
    }
    // A value from before the run is as old as the run.
    let oldest_in = |view: ViewId| {
        let is_light = |slot: Node| timings.guests.light.contains(&slot);
        let has_voters =
            history.listed(view).any(|(slot, _)| !is_light(slot) && sent.contains_key(&slot));
        let counted = history.listed(view).filter(|(slot, _)| !(has_voters && is_light(*slot)));
        let sent_at = |(slot, cell): (Node, Cell)| {
            Some(sent.get(&slot)?.get(&cell.value).copied().unwrap_or(timings.start))
        };
        counted.filter_map(sent_at).min()
    };
    // Nothing is sent in a quiet spell, so ages count afresh from its end.
    let wake = timings.workload.quiet.map(|span| timings.workload.times(timings.start, span).end);
    let mut oldest: HashMap<ViewId, Option<Time>> = HashMap::new();
    (history.scans().filter(|scan| window.contains(&scan.start)))
        .filter_map(|scan| {
            let Some(seen) = scan.seen else { return Some((scan.node, None)) };
            let sent = (*oldest.entry(seen.view).or_insert_with(|| oldest_in(seen.view)))?;
            let since = wake.filter(|wake| *wake <= scan.start).map_or(sent, |wake| sent.max(wake));
            Some((scan.node, scan.end.saturating_sub(since).try_into().ok()))
        })
        .collect()
}
