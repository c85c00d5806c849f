//! When a call stops waiting for its rivals.

use std::time::Duration;

use stillframe_core::Roster;
use stillframe_core::roster::pools::Pool;
use stillframe_reserve::Haste;

/// A call expects its rivals to step back for this much of its time, up to [`PATIENCE_MAX`].
const PATIENT_SHARE: f64 = 0.4;
const PATIENCE_MAX: Duration = Duration::from_secs(8);
/// A call that still waits for rivals after this much of its time is refused, so that it ends with
/// an answer and not with an unknown outcome.
const CONTEST_SHARE: f64 = 0.75;
/// It waits up to this much for rivals that cannot be quicker.
const LAST_SHARE: f64 = 0.98;

/// How long the pool's slowest site may need to claim and then to step back, if a scan takes `scan`.
pub(super) fn contest(roster: &Roster, pool: &Pool, scan: Duration) -> Duration {
    let gap = pool.sites(roster.slots()).filter_map(|slot| roster.light_gap(slot)).max();
    // Each of the two writes takes about three scans' time.
    scan + 2 * (gap.unwrap_or_default() + 3 * scan)
}

/// How long after its start a call that has `limit` reaches each haste.
pub(super) fn steps(limit: Duration, contest: Duration) -> [(Duration, Haste); 4] {
    let (patience, last) =
        (limit.mul_f64(PATIENT_SHARE).min(PATIENCE_MAX), limit.mul_f64(LAST_SHARE));
    [
        (patience, Haste::Firm),
        (contest.max(patience), Haste::Impatient),
        (contest.max(limit.mul_f64(CONTEST_SHARE)), Haste::Out),
        (last, Haste::Last),
    ]
    .map(|step| if step.0 < last { step } else { (last, Haste::Last) })
}

/// How long one of the calls for a claim will still wait.
#[derive(Default)]
pub(super) struct Patience {
    pub haste: Haste,
    /// It was waiting when another ran out of time.
    has_outlasted: bool,
}

/// The calls for a claim share its answer, so the most patient one decides. But once one has run out of
/// time, later ones have no say, or repeats that overlap would never end.
pub(super) fn shared(mut calls: Vec<&mut Patience>) -> Haste {
    if calls.iter().any(|it| it.haste == Haste::Last) && !calls.iter().any(|it| it.has_outlasted) {
        calls.iter_mut().for_each(|it| it.has_outlasted = true);
    }
    calls.iter().map(|it| (!it.has_outlasted, it.haste)).min().unwrap_or_default().1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_call_gives_up_its_turn_before_its_rivals_can_have_stepped_back() {
        let limit = Duration::from_secs(5);
        for contest in [10, 3000, 4400, 60_000].map(Duration::from_millis) {
            let steps = steps(limit, contest);
            assert!(steps.is_sorted() && steps[3].0 < limit);
            let early = steps.iter().filter(|(wait, _)| *wait < contest);
            assert!(early.map(|it| it.1).all(|it| matches!(it, Haste::Firm | Haste::Last)));
        }
    }
}
