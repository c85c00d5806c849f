//! Chooses the views to keep, and notices gaps.
//!
//! It keeps the last view of each interval of the clock, each view with a new roster or new claims, and
//! the views on both sides of a gap. It believes the node's first roster, and nothing else unchecked.
//! Once it has said how far a gap reaches, it keeps no view from before then.
//!
//! Its times are those of the steady clock, and become dates as they go to the writer or to readers.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use stillframe_core::lattice::Height;

use crate::follow::{Event, Sighting};
use crate::retention::Retention;
use crate::segment::Cause;
use crate::store::{Progress, SILENCE_MS_MAX, Store};
use crate::writer::Writer;
use crate::{WAITING_MAX, clock};

const TICK_MS: u64 = 250;
/// Readings of the two clocks differ by so much through rounding alone.
const JITTER_MS: u64 = 2;
/// How long a disk that has failed is left alone.
const REST: Duration = Duration::from_secs(1);

pub struct Recorder {
    store: Arc<Store>,
    interval_ms: u64,
    retention: Retention,
    /// When it failed, if there is none.
    writer: Result<Writer, Instant>,
    /// The last view on this connection, unless it was refused.
    newest: Option<Sighting>,
    /// `newest` is to be kept, unless its interval has a later one.
    is_waiting: bool,
    heard: u64,
    woke: u64,
    /// When it last woke from a pause, or a wait for its disk, that was long enough to explain a silence.
    stalled: u64,
    /// From a steady time to its date.
    offset: i64,
    /// It has given up on the time before this.
    gap_reaches: u64,
    outage: Option<(Cause, String)>,
}

impl Recorder {
    pub fn open(store: Arc<Store>, interval: Duration, retention: Retention) -> Result<Self> {
        // On a full disk it waits for room, as it would have if it had been running.
        let (writer, outage) = match Writer::open(store.clone(), retention) {
            Ok(writer) => {
                let cause = if writer.lost.is_some() { Cause::Damaged } else { Cause::Stopped };
                (Ok(writer), (cause, "the node has given no view yet".into()))
            }
            Err(error) => {
                let full = store.check_space().err().ok_or(error)?;
                tracing::warn!("not recording: {full}");
                (Err(Instant::now()), (Cause::Disk, full.to_string()))
            }
        };
        let recorder = Self {
            writer,
            store,
            interval_ms: interval.as_millis().clamp(1, u64::MAX.into()) as u64,
            retention,
            newest: None,
            is_waiting: false,
            heard: 0,
            woke: 0,
            stalled: 0,
            offset: 0,
            gap_reaches: 0,
            outage: Some(outage),
        };
        recorder.publish();
        Ok(recorder)
    }

    pub fn run(mut self, events: Receiver<Event>) {
        loop {
            let wait_ms = self.interval_ms - self.date(clock::steady()) % self.interval_ms;
            let first = match events.recv_timeout(Duration::from_millis(wait_ms.min(TICK_MS))) {
                Err(RecvTimeoutError::Disconnected) => return,
                first => first.ok(),
            };
            let now = clock::steady();
            self.wake(now);
            self.set_clock(clock::offset(), now);
            self.handle(first.into_iter().chain(events.try_iter().take(WAITING_MAX)), now);
        }
    }

    fn wake(&mut self, now: u64) {
        if std::mem::replace(&mut self.woke, now) + SILENCE_MS_MAX / 2 < now {
            self.stalled = now;
        }
    }

    /// Follows the wall clock, if that has been set.
    fn set_clock(&mut self, offset: i64, now: u64) {
        let step = offset - self.offset;
        if step.unsigned_abs() <= JITTER_MS {
            return;
        }
        self.attempt(Self::keep_waiting);
        // The dates that it skips are a gap, so they do not count towards the age of any view.
        if step > SILENCE_MS_MAX as i64 && self.outage.is_none() {
            self.gap_reaches = now;
            self.attempt(|it| it.interrupt(Cause::Slow, "the clock has jumped ahead".into()));
        }
        self.attempt(|it| it.writer.as_mut().map_or(Ok(()), Writer::commit));
        self.offset = offset;
        self.publish();
    }

    /// All of `events` share one sync, so that a slow disk can keep up. With none, none is waiting.
    pub fn handle(&mut self, events: impl IntoIterator<Item = Event>, now: u64) {
        if self.writer.as_ref().is_err_and(|failed| failed.elapsed() >= REST) {
            self.attempt(|it| {
                it.writer = Ok(Writer::open(it.store.clone(), it.retention)?);
                Ok(())
            });
            self.publish();
        }
        let mut events = events.into_iter().peekable();
        if events.peek().is_none() {
            self.attempt(|it| it.pass_time(now));
        }
        for event in events {
            self.attempt(|it| match event {
                Event::View(sighting) => it.handle_view(sighting),
                Event::Unchanged(time) => it.handle_unchanged(time),
                Event::Lost(cause, why) => it.lose_node(cause, why),
            });
        }
        self.attempt(|it| it.writer.as_mut().map_or(Ok(()), Writer::commit_and_expire));
        self.publish();
    }

    /// Runs a step that fails only if the disk does.
    fn attempt(&mut self, step: impl FnOnce(&mut Self) -> Result<()>) {
        if let Err(error) = step(self) {
            (self.writer, self.is_waiting) = (Err(Instant::now()), false);
            self.note_outage(Cause::Disk, format!("{error:#}"));
        }
    }

    fn lose_node(&mut self, cause: Cause, why: String) -> Result<()> {
        let interrupted = self.interrupt(cause, why);
        self.newest = None;
        interrupted
    }

    fn handle_view(&mut self, sighting: Sighting) -> Result<()> {
        self.pass_time(sighting.time)?;
        if let Err(refusal) = self.check(&sighting) {
            return self.lose_node(Cause::Node, format!("{refusal:#}"));
        }
        let (time, height) = (sighting.time, sighting.view.snapshot.height());
        // One that has waited through a gap is kept only once a scan has confirmed it.
        let is_late = self.outage.is_some() && time < self.gap_reaches;
        let (Ok(writer), false) = (&self.writer, is_late) else {
            self.newest = Some(sighting);
            return Ok(());
        };
        let is_new = writer.place.is_none_or(|last| last.height < height);
        let is_urgent = self.outage.is_some() || writer.is_notable(&sighting.view)?;
        (self.newest, self.heard) = (Some(sighting), time);
        self.is_waiting = is_new || is_urgent;
        if is_urgent { self.keep_waiting() } else { Ok(()) }
    }

    fn handle_unchanged(&mut self, time: u64) -> Result<()> {
        self.pass_time(time)?;
        // A scan that has waited through a gap says nothing of that time, and the gap has been shown.
        if time < self.gap_reaches {
            return Ok(());
        }
        let (Some(newest), Ok(writer)) = (&mut self.newest, &mut self.writer) else {
            return Ok(());
        };
        self.heard = self.heard.max(time);
        if self.outage.is_some() {
            (newest.time, self.is_waiting) = (time, true);
            return self.keep_waiting();
        }
        if self.is_waiting {
            Ok(())
        } else {
            writer.confirm(time.saturating_add_signed(self.offset))
        }
    }

    fn pass_time(&mut self, now: u64) -> Result<()> {
        if self.outage.is_none() && now > self.heard + SILENCE_MS_MAX {
            self.gap_reaches = now;
            let why = "the node has no quorum, or it or the archive is too slow";
            let cause = if self.stalled > self.heard { Cause::Slow } else { Cause::Node };
            self.interrupt(cause, why.into())?;
        }
        if self.outage.is_some() {
            // It stays behind the clock, or a view or scan that takes any time could never end the gap.
            self.gap_reaches = self.gap_reaches.max(now.saturating_sub(SILENCE_MS_MAX));
        }
        let is_over = |it: &Sighting| {
            self.date(it.time) / self.interval_ms != self.date(now) / self.interval_ms
        };
        if self.newest.as_ref().is_some_and(is_over) { self.keep_waiting() } else { Ok(()) }
    }

    fn date(&self, time: u64) -> u64 {
        time.saturating_add_signed(self.offset)
    }

    /// That of the last view that was kept, whether or not it has been shown.
    fn height(&self) -> Height {
        let kept = self.writer.as_ref().ok().and_then(|it| it.place);
        kept.map_or_else(|| self.store.progress.borrow().height, |it| it.height)
    }

    /// Refuses a view that is not this fleet's, or is below one that it has taken.
    fn check(&self, Sighting { view, roster, .. }: &Sighting) -> Result<()> {
        let (certificate, earlier) = (&view.snapshot.certificate, self.newest.as_ref());
        if !earlier.is_some_and(|it| Arc::ptr_eq(&it.roster, roster)) {
            self.store.check_roster(roster)?;
        }
        let height =
            earlier.map(|it| it.view.snapshot.height()).unwrap_or_default().max(self.height());
        ensure!(certificate.ballot.round > roster.first_round(), "no quorum has signed a view yet");
        ensure!(
            certificate.height() >= height,
            "the node is at round {}, and has shown round {}",
            certificate.ballot.round,
            height.round
        );
        ensure!(certificate.proves(roster), "the node sent a false certificate");
        let is_known = |proof| earlier.is_some_and(|it| it.view.evidence.contains(proof));
        let is_true = view.evidence.iter().all(|proof| is_known(proof) || proof.is_valid(roster));
        ensure!(is_true, "the node sent false evidence against a site");
        Ok(())
    }

    fn keep_waiting(&mut self) -> Result<()> {
        let (true, Some(Sighting { time, view, roster }), Ok(writer)) =
            (std::mem::take(&mut self.is_waiting), &self.newest, &mut self.writer)
        else {
            return Ok(());
        };
        // A new writer may have found views that the last one could not show.
        if writer.place.is_some_and(|last| view.snapshot.height() < last.height) {
            return Ok(());
        }
        if let Err(full) = self.store.check_space() {
            self.note_outage(Cause::Disk, full.to_string());
            return Ok(());
        }
        if self.store.roster().is_none_or(|own| own.number() < roster.number()) {
            self.store.save_roster(roster.clone())?;
        }
        writer.append(
            time.saturating_add_signed(self.offset),
            view.clone(),
            self.outage.as_ref().map(|(cause, _)| *cause),
        )?;
        if self.outage.take().is_some() {
            tracing::info!(round = view.snapshot.round(), "recording");
        }
        Ok(())
    }

    /// Begins a gap where the node was last heard.
    fn interrupt(&mut self, cause: Cause, why: String) -> Result<()> {
        self.keep_waiting()?;
        if let (None, Ok(writer)) = (&self.outage, &mut self.writer) {
            writer.confirm(self.heard.saturating_add_signed(self.offset))?;
        }
        self.note_outage(cause, why);
        Ok(())
    }

    /// A gap keeps its first cause, but the words are those for the latest.
    fn note_outage(&mut self, cause: Cause, why: String) {
        let (cause, earlier) = self.outage.take().unwrap_or((cause, String::new()));
        if why != earlier {
            tracing::warn!("not recording: {why}");
        }
        self.outage = Some((cause, why));
    }

    fn publish(&self) {
        // Under this lock, no reader makes a time final that a clock which was set back has unsettled.
        let (outage, answered) = (self.outage.clone(), self.store.answered());
        let gap_reaches = self.date(self.gap_reaches).max(*answered + 1);
        self.store.progress.send_modify(|progress| match &self.writer {
            // The next writer may find views that this one could not show, so no gap is sure to begin.
            Err(_) => (progress.outage, progress.has_failed) = (outage, true),
            Ok(writer) => {
                *progress = Progress {
                    height: writer.place.map(|it| it.height).unwrap_or_default(),
                    known_until: writer.known_until,
                    heard: self.heard,
                    gap_reaches: outage.is_some().then_some(gap_reaches),
                    outage,
                    has_failed: false,
                    claims: writer.claims(),
                    bytes: writer.bytes,
                }
            }
        });
    }
}

#[cfg(test)]
mod tests;
