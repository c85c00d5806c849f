//! Dates a view by when the node sent it, on the archive's steady clock.
//!
//! Views can wait in a connection's buffers, for minutes if the archive is slow or paused. The time of
//! their arrival would then put an old view at a moment when the fleet looked different.

use crate::store::SILENCE_MS_MAX;

/// Two clocks are taken to drift apart by at most one part in this many.
const DRIFT: u64 = 1000;

#[derive(Debug, thiserror::Error)]
#[error("the archive has fallen {0} ms behind its node")]
pub struct Lag(u64);

/// Of the view on this connection that came quickest: when it was sent, and when it arrived.
#[derive(Default)]
pub struct Dater(Option<(u64, u64)>);

impl Dater {
    /// `sent` is by the node's clock, and `now` and the result by the archive's.
    pub fn date(&mut self, sent: u64, now: u64) -> Result<u64, Lag> {
        let due = self.0.map_or(now, |(first_sent, arrived)| {
            let since = sent.saturating_sub(first_sent);
            arrived.saturating_add(since).saturating_add(since / DRIFT)
        });
        if now <= due {
            self.0 = Some((sent, now));
        }
        match now.saturating_sub(due) {
            lag @ ..=SILENCE_MS_MAX => Ok(now - lag),
            lag => Err(Lag(lag)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_view_keeps_its_time_and_a_very_late_one_is_refused() {
        let mut dater = Dater::default();
        assert_eq!(dater.date(0, 10_040).unwrap(), 10_040);
        assert_eq!(dater.date(100, 10_100).unwrap(), 10_100);
        assert_eq!(dater.date(200, 12_000).unwrap(), 10_200);
        assert!(dater.date(300, 13_400).is_err());
    }

    #[test]
    fn clocks_that_drift_apart_for_days_make_no_lag() {
        for rate in [0.9995, 1.0005] {
            let mut dater = Dater::default();
            for sent in (0..3 * 86_400_000).step_by(150) {
                let now = (sent as f64 * rate) as u64;
                assert!(now - dater.date(sent, now).unwrap() <= 1);
            }
        }
    }
}
