//! What the bridge says to a broker, and what it makes of the answers. It has no I/O and no clock.
//!
//! It keeps up with what the broker retains by surveys, each of which is a subscription:
//!
//! - A full one takes every filter. It follows each connection, and each [backlog](crate::backlog), since
//!   only then can a message have been missed.
//! - A narrow one takes a few topics by name. It follows their live messages, so that little is
//!   [in doubt](crate::retained) when a connection ends. Unchanged topics are not fetched again.
//!
//! A payload that comes back after an outage is judged by the [`Memory`], and by the broker's [`Uptime`].
//!
//! Call [`Session::begin`] for each connection, and then `tick` and the handlers. Empty `outputs` after each.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use anyhow::{Result, ensure};
use rumqttc::{Packet, Publish, QoS, Subscribe, SubscribeFilter, SubscribeReasonCode, Unsubscribe};
use stillframe_client::wire::VALUE_BYTES_MAX;

use crate::backlog::Backlog;
use crate::filter;
use crate::memory::{Arrival, Fact, Memory, hash, hash_json};
use crate::retained::{EMPTY, Fingerprint, Retained, Verdict};
use crate::uptime::{self, Life, Uptime};
use crate::value::{Message, Topics};

/// For the topics that are followed, each of which takes its name and [`TOPIC_BYTES`].
const FOLLOWED_BYTES_MAX: usize = 16 << 20;
const TOPIC_BYTES: usize = 200;
pub(crate) const TOPICS_MAX: usize = FOLLOWED_BYTES_MAX / TOPIC_BYTES;
const REMEMBERED_MESSAGES_MAX: usize = 1 << 20;
/// Some brokers take no more filters in one subscription. So few answers also make no backlog.
const NARROW_TOPICS_MAX: usize = 8;
/// So many of a topic's messages in a tick are each surveyed at once, if they have at most so many bytes.
const PROMPT_MESSAGES_MAX: usize = 4;
const PROMPT_BYTES_MAX: usize = 1 << 10;
/// What full surveys may cost in a tick, beyond as many bytes as the live messages take.
const SURVEY_BYTES_A_TICK: usize = 64 << 10;
/// Some brokers hang up on a client that asks for their uptime. After so many times it asks no more.
const HANG_UPS_MAX: usize = 2;
/// A survey ends by unsubscribing, which needs a filter even if there is none to give up.
const NO_FILTER: &str = "stillframe/survey";

pub(crate) enum Output {
    Send(Packet),
    /// Begin a [listing](crate::listing), and pass its end to [`Session::handle_list`].
    List,
    Subscribed,
    /// A topic's newest message.
    News(String, Message),
    /// The broker has begun, or ceased, to retain the newest message of this topic.
    Retains(String, bool),
    /// A topic's newest message, of so many bytes, can never fit.
    TooLarge(String, usize),
    /// The broker retains a message of this topic that may or may not be its newest.
    Doubt(String),
    /// This topic is one too many to follow.
    Unfollowed(String),
    /// This topic has gone back to an earlier payload, at a broker that may have crashed.
    Repeat(String),
    /// Topics may be missing, and their names are not known.
    Unlisted,
}

#[derive(Default)]
pub(crate) struct Session {
    pub outputs: Vec<Output>,
    pub memory: Memory,
    filters: Vec<String>,
    /// When the last packet came.
    heard_ms: u64,
    /// The slot has been taken over.
    is_open: bool,
    /// How many connections in a row have ended while they asked for the uptime.
    hang_ups: usize,
    late_list: Option<Option<Vec<String>>>,
    topics: BTreeMap<String, Topic>,
    followed_bytes: usize,
    link: Link,
}

#[derive(Default)]
struct Topic {
    retained: Retained,
    /// What the broker retains can never fit, so it is not worth a narrow survey.
    is_oversized: bool,
    /// This connection has had a message of it.
    is_heard: bool,
    /// It has had none since the last full survey began, so its retained message may have been cleared.
    is_missing: bool,
    /// How many narrow surveys have lacked it since, but may have lost it in a backlog.
    unclear_looks: usize,
    /// If it has not been surveyed on this connection: when the broker last had what `retained` says.
    unseen_since_ms: Option<u64>,
    /// An earlier run did not learn that its newest message was retained, so any earlier one may still be.
    is_unconfirmed: bool,
    /// Its newest message came in this run.
    has_news: bool,
    live_this_tick: usize,
}

/// All that ends with a connection.
#[derive(Default)]
struct Link {
    is_subscribed: bool,
    last_id: u16,
    backlog: Backlog,
    has_had_backlog: bool,
    survey: Option<Survey>,
    needs_full_survey: bool,
    /// What the last full survey cost, less what has been earned since.
    owed_bytes: usize,
    /// The topics for the next narrow surveys. They take turns, by name, from after the last that was asked about.
    due: BTreeSet<String>,
    last_asked: String,
    /// Those that must wait for the next tick, each with whether it is due then.
    resting: BTreeMap<String, bool>,
    /// Those that the broker would not let it ask about by name. The next full survey does that instead.
    refused: BTreeSet<String>,
    refuses_names: bool,
    /// The topics whose verdicts wait for the opening, or for the uptime.
    undecided: BTreeSet<String>,
    /// There is none until a verdict needs it.
    uptime: Option<Uptime>,
    has_had_oversized: bool,
    has_listed: bool,
    /// A connection notes [`Fact::Current`] once, after a tick. Its first survey may be too close to the
    /// broker's start for an uptime to tell which came first.
    needs_date: bool,
    is_dated: bool,
}

struct Survey {
    /// Those of its subscription, and of the packet that ends it.
    ids: [u16; 2],
    is_full: bool,
    /// Those for which no answer means that nothing is retained.
    topics: Vec<String>,
    /// A tick's ping has followed it, whose answer cannot overtake its end.
    is_chased: bool,
    may_lack_answers: bool,
}

impl Session {
    /// `seen` is what an earlier run has left in the slot so far, and `memory` what it had learnt.
    pub fn new(filters: Vec<String>, seen: &Topics, memory: Memory) -> Self {
        let topics =
            seen.iter().map(|(name, it)| (name.clone(), Topic::inherited(name, it, &memory)));
        Self { filters, topics: topics.collect(), memory, ..Self::default() }
    }

    /// The slot has been taken over, and holds `saved`. An earlier run's last write may have landed since
    /// it was seen, and a new key keeps nothing of such a run.
    pub fn handle_opening(&mut self, saved: &Topics) {
        let is_saved =
            |name: &String, it: &Topic| saved.get(name).map(arrival) == Some(it.retained.newest());
        let stale = self.topics.extract_if(.., |name, it| !it.has_news && !is_saved(name, it));
        self.link.due.extend(stale.map(|(name, _)| name));
        for (name, message) in saved {
            if !self.topics.contains_key(name) {
                let topic =
                    Topic { is_missing: true, ..Topic::inherited(name, message, &self.memory) };
                self.topics.insert(name.clone(), topic);
                self.link.due.insert(name.clone());
            }
        }
        // What it has brought so far may just have been forgotten.
        self.link.survey.iter_mut().for_each(|it| it.may_lack_answers |= !it.topics.is_empty());
        self.is_open = true;
        self.link.due.append(&mut self.link.undecided);
        self.survey();
    }

    /// The broker has accepted a new connection.
    pub fn begin(&mut self) {
        let was_asking = self.link.uptime.as_ref().is_some_and(Uptime::is_unanswered);
        self.hang_ups = if was_asking { self.hang_ups + 1 } else { 0 };
        self.link = Link { needs_full_survey: true, ..Link::default() };
        for topic in self.topics.values_mut() {
            topic.is_heard = false;
            topic.unseen_since_ms.get_or_insert(self.heard_ms);
        }
        self.survey();
        if let Some(names) = self.late_list.take() {
            self.handle_list(names);
        }
    }

    /// Fails if the broker refuses one of the filters.
    pub fn handle(&mut self, packet: Packet, now_ms: u64) -> Result<()> {
        self.heard_ms = now_ms;
        let [first_id, last_id] = self.link.survey.as_ref().map_or([0; 2], |it| it.ids);
        match packet {
            Packet::Publish(message) => {
                self.measure(&message);
                let asked = self.link.uptime.as_mut().filter(|_| message.topic == uptime::TOPIC);
                let is_wanted = asked.is_none()
                    || self.filters.iter().any(|it| filter::matches(it, uptime::TOPIC));
                if let Some(uptime) = asked {
                    uptime.note(&message.payload, !message.retain, now_ms);
                    self.link.due.append(&mut self.link.undecided);
                }
                if is_wanted {
                    self.handle_message(message, now_ms);
                }
            }
            Packet::SubAck(answer) if answer.pkid == first_id => {
                self.handle_grants(&answer.return_codes)?
            }
            Packet::SubAck(_) => {
                self.link.uptime.iter_mut().for_each(Uptime::note_answer);
                self.link.due.append(&mut self.link.undecided);
            }
            Packet::UnsubAck(answer) if answer.pkid == last_id => self.end_survey(),
            Packet::PingResp => {
                self.link.backlog.note_answer();
                if std::mem::take(&mut self.link.needs_date) && self.is_current() {
                    self.link.is_dated = true;
                    self.memory.note("", Fact::Current, now_ms);
                }
                let is_drained = !self.link.backlog.is_measuring();
                if let Some(lost) = self.link.survey.take_if(|it| it.is_chased && is_drained) {
                    self.link.needs_full_survey |= lost.is_full;
                    lost.topics.iter().for_each(|topic| self.link.ask_about(topic));
                }
            }
            _ => {}
        }
        self.survey();
        Ok(())
    }

    /// There are no `names` if the listing has failed.
    pub fn handle_list(&mut self, names: Option<Vec<String>>) {
        self.link.has_listed = true;
        self.outputs.extend(names.is_none().then_some(Output::Unlisted));
        self.link
            .due
            .extend(names.into_iter().flatten().filter(|it| !self.topics.contains_key(it)));
        self.survey();
    }

    /// The same, for a listing that has outlasted its connection. It serves the next.
    pub fn handle_late_list(&mut self, names: Option<Vec<String>>) {
        self.late_list = Some(names);
    }

    /// Call it every few seconds. Its ping keeps the connection alive.
    pub fn tick(&mut self) {
        let link = &mut self.link;
        link.owed_bytes = link.owed_bytes.saturating_sub(SURVEY_BYTES_A_TICK);
        let rested = std::mem::take(&mut link.resting);
        link.due.extend(rested.into_iter().filter_map(|(name, is_due)| is_due.then_some(name)));
        if link.uptime.as_ref().is_some_and(Uptime::is_unanswered) {
            self.outputs.push(link.subscribe(&[uptime::TOPIC.into()]));
        }
        link.needs_date = !link.is_dated;
        link.backlog.tick();
        link.survey.iter_mut().for_each(|survey| survey.is_chased = true);
        let remembered: usize = self.topics.values().map(|it| it.retained.remembered()).sum();
        if remembered > REMEMBERED_MESSAGES_MAX {
            self.topics.values_mut().for_each(|topic| topic.retained.forget());
        }
        self.ping();
        self.survey();
        self.topics.values_mut().for_each(|topic| topic.live_this_tick = 0);
    }

    /// Whether every topic has been judged on this connection.
    fn is_current(&self) -> bool {
        let link = &self.link;
        let is_asked = |name: &String| {
            link.will_ask_about(name)
                || link.survey.as_ref().is_some_and(|it| it.is_full || it.topics.contains(name))
        };
        let mut unseen = self.topics.iter().filter(|(_, it)| it.unseen_since_ms.is_some());
        self.is_open
            && !link.needs_full_survey
            && !unseen.any(|(name, it)| it.retained.may_be_held() || is_asked(name))
    }

    fn ping(&mut self) {
        self.link.backlog.note_ping();
        self.outputs.push(Output::Send(Packet::PingReq));
    }

    fn handle_grants(&mut self, codes: &[SubscribeReasonCode]) -> Result<()> {
        if !std::mem::replace(&mut self.link.is_subscribed, true) {
            for (filter, code) in self.filters.iter().zip(codes) {
                let is_taken = *code != SubscribeReasonCode::Failure;
                ensure!(is_taken, "the broker does not let this user subscribe to {filter:?}");
            }
            self.outputs.push(Output::Subscribed);
        } else if codes.contains(&SubscribeReasonCode::Failure) {
            // Its rules allow the filters, but not a topic's own name.
            self.link.refused.extend(self.link.survey.take().into_iter().flat_map(|it| it.topics));
            (self.link.refuses_names, self.link.needs_full_survey) = (true, true);
        }
        Ok(())
    }

    /// Counts a message towards the backlog, and towards the budget of full surveys.
    fn measure(&mut self, message: &Publish) {
        let (link, bytes) = (&mut self.link, message.size());
        if !message.retain {
            link.owed_bytes = link.owed_bytes.saturating_sub(bytes);
        } else if link.survey.as_ref().is_none_or(|survey| survey.is_full) {
            link.owed_bytes += bytes;
        }
        link.has_had_oversized |= message.retain && message.payload.len() > VALUE_BYTES_MAX;
        if let Some(is_live) = link.backlog.note_message(bytes, !message.retain) {
            link.has_had_backlog = true;
            // A full survey that is a backlog by itself would only be one again.
            link.needs_full_survey |= is_live;
            if link.has_had_oversized && !std::mem::replace(&mut link.has_listed, true) {
                self.outputs.push(Output::List);
            }
            link.survey.iter_mut().for_each(|survey| survey.may_lack_answers = true);
        }
        if link.backlog.needs_ping() {
            self.ping();
        }
    }

    fn handle_message(&mut self, publish: Publish, now_ms: u64) {
        let Publish { topic: name, payload, retain, .. } = publish;
        let is_new = !self.topics.contains_key(&name);
        if is_new {
            if self.followed_bytes > FOLLOWED_BYTES_MAX {
                return self.outputs.push(Output::Unfollowed(name));
            }
            self.followed_bytes += name.len() + TOPIC_BYTES;
        }
        let fits = payload.len() <= VALUE_BYTES_MAX;
        let message = fits.then(|| Message::new(&payload, (!retain).then_some(now_ms)));
        let fingerprint = message.as_ref().map_or_else(|| hash(&payload), fingerprint);
        let topic = self.topics.entry(name.clone()).or_default();
        (topic.is_missing, topic.unclear_looks) = (false, 0);
        let is_news = if retain {
            topic.is_oversized = !fits;
            let may_be_missed = !topic.is_heard || self.link.has_had_backlog;
            self.handle_retained(&name, fingerprint, may_be_missed)
        } else {
            let before = topic.retained.newest();
            topic.retained.note_live((fingerprint, Some(now_ms)));
            topic.is_heard = true;
            topic.live_this_tick += 1;
            let is_cheap =
                topic.live_this_tick <= PROMPT_MESSAGES_MAX && payload.len() <= PROMPT_BYTES_MAX;
            if fits && !topic.is_oversized {
                if is_cheap && (topic.retained.is_held() || before.0 == EMPTY) {
                    self.link.resting.remove(&name);
                }
                self.link.ask_about(&name);
            }
            self.remember_news(&name, before);
            true
        };
        let is_kept = self.topics[&name].retained.is_kept();
        self.outputs.extend(is_news.then(|| match message {
            Some(mut message) => {
                message.is_retained |= is_kept;
                Output::News(name, message)
            }
            None => Output::TooLarge(name, payload.len()),
        }));
    }

    /// Takes what the broker retains of a topic now, and says whether that is news.
    fn handle_retained(&mut self, name: &str, payload: Fingerprint, may_be_missed: bool) -> bool {
        let Some(verdict) = self.judge(name, payload, may_be_missed) else {
            self.link.undecided.insert(name.into());
            return false;
        };
        let topic = self.topics.entry(name.into()).or_default();
        let (before, was_kept) = (topic.retained.newest(), topic.retained.is_kept());
        topic.retained.settle(payload, verdict);
        (topic.unseen_since_ms, topic.is_unconfirmed) = (None, false);
        topic.is_heard |= payload != EMPTY;
        let (newest, is_kept) = (topic.retained.newest(), topic.retained.is_kept());
        self.outputs.extend((is_kept != was_kept).then(|| Output::Retains(name.into(), is_kept)));
        match verdict {
            Verdict::News => self.remember_news(name, before),
            Verdict::Earlier => self.outputs.push(Output::Doubt(name.into())),
            Verdict::Known => {}
        }
        if payload == newest.0 {
            self.memory.note(name, Fact::Retained(newest), self.heard_ms);
        } else if verdict == Verdict::Earlier {
            self.memory.note(name, Fact::Lags, self.heard_ms);
        }
        if ![EMPTY, newest.0].contains(&payload) {
            self.memory.note(name, Fact::Replaced(payload), self.heard_ms);
        }
        verdict == Verdict::News
    }

    /// There is no verdict while it waits for the opening, or for the uptime.
    fn judge(&mut self, name: &str, payload: Fingerprint, may_be_missed: bool) -> Option<Verdict> {
        let topic = &self.topics[name];
        let verdict = topic.retained.judge(payload, may_be_missed);
        let is_repeat = self.memory.recall(name, Fact::Replaced(payload)).is_some();
        if verdict == Verdict::News && !self.is_open && (is_repeat || payload == EMPTY) {
            return None;
        }
        let Some(since_ms) =
            topic.unseen_since_ms.filter(|_| verdict == Verdict::News && is_repeat)
        else {
            return Some(verdict);
        };
        // An earlier payload is back. Unless the broker never replaced it, a device or a crash has brought
        // it. A clock that has gone back cannot tell which.
        if topic.is_unconfirmed || self.heard_ms < since_ms || self.hang_ups >= HANG_UPS_MAX {
            return Some(Verdict::Earlier);
        }
        if self.link.uptime.is_none() {
            self.outputs.push(self.link.subscribe(&[uptime::TOPIC.into()]));
        }
        let life = self.link.uptime.get_or_insert_default().life_since(since_ms)?;
        self.outputs.extend((life == Life::Hidden).then(|| Output::Repeat(name.into())));
        Some(if life == Life::Restarted { Verdict::Earlier } else { Verdict::News })
    }

    fn remember_news(&mut self, name: &str, (before, _): Arrival) {
        let topic = self.topics.entry(name.into()).or_default();
        topic.has_news = true;
        let newest = topic.retained.newest();
        if ![EMPTY, newest.0].contains(&before) {
            self.memory.note(name, Fact::Replaced(before), self.heard_ms);
        }
        self.memory.note(name, Fact::Came(newest), self.heard_ms);
    }

    /// Begins the next survey, if one is due.
    fn survey(&mut self) {
        let link = &mut self.link;
        let is_full = link.needs_full_survey && link.owed_bytes == 0;
        if link.survey.is_some() || !is_full && link.due.is_empty() {
            return;
        }
        let mut topics = Vec::new();
        if is_full {
            link.needs_full_survey = false;
            // A retained message counts as cleared only when a second survey lacks it.
            let is_clear = |it: &Topic| it.is_missing || !it.retained.is_held();
            let refused = std::mem::take(&mut link.refused).into_iter();
            topics.extend(refused.filter(|name| self.topics.get(name).is_some_and(is_clear)));
            self.topics.values_mut().for_each(|topic| topic.is_missing = true);
        } else {
            topics.extend(std::iter::from_fn(|| link.take_due()).take(NARROW_TOPICS_MAX));
            link.resting.extend(topics.iter().map(|name| (name.clone(), false)));
        }
        let subscribe = link.subscribe(if is_full { &self.filters } else { &topics });
        let names = if is_full { &[][..] } else { &topics };
        let borrowed = names.iter().cloned().chain([NO_FILTER.into()]);
        let borrowed = borrowed.filter(|it| !self.filters.contains(it)).take(names.len().max(1));
        let ids = [link.last_id, link.next_id()];
        let unsubscribe = Unsubscribe { pkid: ids[1], topics: borrowed.collect() };
        self.outputs.extend([subscribe, Output::Send(Packet::Unsubscribe(unsubscribe))]);
        link.survey =
            Some(Survey { ids, is_full, topics, is_chased: false, may_lack_answers: false });
    }

    fn end_survey(&mut self) {
        let Some(survey) = self.link.survey.take() else { return };
        for name in &survey.topics {
            let topic = self.topics.entry(name.clone()).or_default();
            let is_held = topic.retained.is_held();
            if survey.may_lack_answers && survey.is_full {
                // Another would be no better.
                self.outputs
                    .extend((topic.is_missing && is_held).then(|| Output::Doubt(name.clone())));
            } else if survey.may_lack_answers {
                // On a link that is always busy, a clear look can take long.
                topic.unclear_looks += usize::from(topic.is_missing && is_held);
                self.outputs.extend((topic.unclear_looks > 2).then(|| Output::Doubt(name.clone())));
                self.link.ask_about(name);
            } else if std::mem::take(&mut topic.is_missing) {
                if self.handle_retained(name, EMPTY, true) {
                    self.outputs.push(Output::News(name.clone(), Message::new(b"", None)));
                }
            } else if topic.retained.may_be_empty() && !self.link.will_ask_about(name) {
                // None of its live messages was retained, or one has cleared it.
                self.handle_retained(name, EMPTY, false);
            }
        }
        if survey.is_full {
            // A broker may send what it retains a little late, so the second look waits for a tick.
            let looks_at_all = survey.may_lack_answers && !self.link.refuses_names;
            let is_unclear = |(name, topic): &(&String, &Topic)| {
                topic.is_missing
                    && topic.retained.may_be_held()
                    && survey.topics.binary_search(name).is_err()
                    || looks_at_all && !topic.is_oversized
            };
            let unclear = self.topics.iter().filter(is_unclear);
            self.link.resting.extend(unclear.map(|(name, _)| (name.clone(), true)));
        }
    }
}

fn fingerprint(message: &Message) -> Fingerprint {
    if message.is_empty() { EMPTY } else { hash_json(&message.payload()) }
}

fn arrival(message: &Message) -> Arrival {
    (fingerprint(message), message.at_ms)
}

impl Topic {
    /// For a message that an earlier run has left in the slot.
    fn inherited(name: &str, message: &Message, memory: &Memory) -> Self {
        let newest = arrival(message);
        let confirmed_ms = (memory.recall(name, Fact::Retained(newest)))
            .filter(|at| Some(*at) >= memory.recall(name, Fact::Lags))
            .map(|at| at.max(memory.recall("", Fact::Current).unwrap_or_default()));
        let mut retained = Retained::inherited(newest, message.is_retained);
        match (memory.recall(name, Fact::Came(newest)), confirmed_ms) {
            (None, None) if !message.is_retained => retained.distrust(),
            (Some(_), None) => retained.note_live(newest),
            _ => {}
        }
        let (is_unconfirmed, unseen_since_ms) = (confirmed_ms.is_none(), confirmed_ms.or(Some(0)));
        Self { retained, is_unconfirmed, unseen_since_ms, ..Self::default() }
    }
}

impl Link {
    fn subscribe(&mut self, filters: &[String]) -> Output {
        // Only the newest message counts, so none is worth sending twice.
        let wish = |filter: &String| SubscribeFilter::new(filter.clone(), QoS::AtMostOnce);
        let filters = filters.iter().map(wish).collect();
        Output::Send(Packet::Subscribe(Subscribe { pkid: self.next_id(), filters }))
    }

    fn next_id(&mut self) -> u16 {
        self.last_id = self.last_id % u16::MAX + 1;
        self.last_id
    }

    fn take_due(&mut self) -> Option<String> {
        let later = self.due.range::<String, _>((Excluded(&self.last_asked), Unbounded));
        self.last_asked = later.chain(&self.due).next()?.clone();
        self.due.take(&self.last_asked)
    }

    /// At once, but only once in a tick.
    fn ask_about(&mut self, topic: &str) {
        match self.resting.get_mut(topic) {
            Some(is_due) => *is_due = true,
            None => drop(self.due.insert(topic.into())),
        }
    }

    fn will_ask_about(&self, topic: &str) -> bool {
        self.due.contains(topic)
            || self.undecided.contains(topic)
            || self.resting.get(topic) == Some(&true)
    }
}

#[cfg(test)]
mod tests;
