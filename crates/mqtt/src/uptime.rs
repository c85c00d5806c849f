//! Finds out when the broker started, since one that has crashed can return with older retained messages.
//!
//! Mosquitto and others retain a text such as "12 seconds" under [`TOPIC`], and renew it about every 10 s.

pub(crate) const TOPIC: &str = "$SYS/broker/uptime";
/// It is asked for again at each tick. A fresh one is awaited for so many answers.
const ANSWERS_MAX: u8 = 5;

/// What one connection has learnt since it subscribed to [`TOPIC`].
#[derive(Default)]
pub(crate) struct Uptime {
    started_by_ms: Option<u64>,
    is_fresh: bool,
    answers: u8,
    /// There has been a backlog since.
    pub may_be_dropped: bool,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Life {
    Unbroken,
    Restarted,
    /// The broker does not say.
    Hidden,
}

impl Uptime {
    pub fn note(&mut self, payload: &[u8], is_fresh: bool, now_ms: u64) {
        let seconds = String::from_utf8_lossy(payload).split(' ').next().map(str::parse::<u64>);
        if let Some(Ok(seconds)) = seconds {
            // The broker rounds, by up to a second.
            let latest = now_ms.saturating_sub(seconds.saturating_sub(1).saturating_mul(1000));
            self.started_by_ms = Some(self.started_by_ms.unwrap_or(latest).min(latest));
            self.is_fresh |= is_fresh;
        }
    }

    /// The broker has granted or refused the subscription.
    pub fn note_answer(&mut self) {
        self.answers = self.answers.saturating_add(1);
    }

    pub fn is_unanswered(&self) -> bool {
        self.life_since(u64::MAX).is_none()
    }

    /// `None` while a better answer may come.
    pub fn life_since(&self, since_ms: u64) -> Option<Life> {
        match self.started_by_ms {
            Some(start) if start < since_ms => Some(Life::Unbroken),
            Some(_) => (self.is_fresh || self.answers >= ANSWERS_MAX).then_some(Life::Restarted),
            None if self.may_be_dropped && self.answers < ANSWERS_MAX => None,
            // A retained message follows its answer.
            None => (self.answers >= 2).then_some(Life::Hidden),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_uptime_shows_no_restart() {
        let mut uptime = Uptime::default();
        uptime.note(b"0 seconds", false, 108_000);
        assert_eq!(uptime.life_since(105_000), None);
        uptime.note(b"11 seconds", true, 111_000);
        assert_eq!(uptime.life_since(105_000), Some(Life::Unbroken));
        assert_eq!(uptime.life_since(99_900), Some(Life::Restarted));
    }
}
