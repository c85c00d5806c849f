//! What the bridge says to a broker, and what it makes of the answers. It has no I/O and no clock.
//!
//! It keeps up with what the broker retains by surveys, each of which is a subscription:
//!
//! - A full one takes every filter. It follows each connection, and each [backlog](crate::backlog), since
//!   only then can a message have been missed.
//! - A narrow one takes a few topics by name. It follows their live messages, so that little is
//!   [in doubt](crate::retained) when a connection ends. Unchanged topics are not fetched again.
//!
//! What a survey cannot tell, an [`Errand`] finds out.
//!
//! Call [`Session::begin`] for each connection, and then `handle`, `handle_outcome` and `tick`. Empty
//! `outputs` after each.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use anyhow::{Result, ensure};
use rumqttc::{Packet, Publish, QoS, Subscribe, SubscribeFilter, SubscribeReasonCode, Unsubscribe};
use stillframe_client::wire::VALUE_BYTES_MAX;

use crate::backlog::Backlog;
use crate::memory::{Arrival, Fact, Memory, hash, hash_json};
use crate::retained::{EMPTY, Fingerprint, Retained, Verdict};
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
/// A survey ends by unsubscribing, which needs a filter even if there is none to give up.
const NO_FILTER: &str = "stillframe/survey";

pub(crate) enum Output {
    Send(Packet),
    /// One runs at a time. It ends with its [`Outcome`], or with the connection.
    Run(Errand),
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

pub(crate) enum Errand {
    /// Have the broker queue the messages of these topics from now on, in a session that it keeps. What it
    /// retains of them is old, so a survey would not show that the same has been sent again.
    Watch(Vec<String>),
    /// Ask whether the broker has run since this time, and what it has queued.
    Inquire { since_ms: u64, has_queue: bool },
    /// Name the retained topics of these filters, without the huge messages that make the broker drop others.
    List(Vec<String>),
}

pub(crate) enum Outcome {
    Watched(bool),
    Inquired(Outage),
    Listed(Option<Vec<String>>),
}

/// What happened while the bridge was away.
pub(crate) struct Outage {
    pub started_by_ms: Option<u64>,
    pub queued: Vec<Publish>,
}

#[derive(Default)]
pub(crate) struct Session {
    pub outputs: Vec<Output>,
    pub memory: Memory,
    filters: Vec<String>,
    /// When the last packet came.
    heard_ms: u64,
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
    /// If it has not been surveyed on this connection: when the broker last had what `retained` says.
    unseen_since_ms: Option<u64>,
    /// An earlier run did not learn that its newest message was retained, so any earlier one may still be.
    is_unconfirmed: bool,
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
    has_errand: bool,
    /// The topics of the [`Errand::Watch`] that runs, each with its newest message.
    watching: Vec<(String, Arrival)>,
    /// The topics that cannot be judged until the `outage` is known.
    undecided: BTreeSet<String>,
    outage: Option<Outage>,
    has_had_oversized: bool,
    /// Once a backlog has followed an oversized message: whether an [`Errand::List`] has yet to begin.
    needs_list: Option<bool>,
}

struct Survey {
    is_full: bool,
    /// Those for which no answer means that nothing is retained.
    topics: Vec<String>,
    /// A tick's ping has followed it, whose answer cannot overtake its end.
    is_chased: bool,
    may_lack_answers: bool,
}

impl Session {
    /// `saved` is what an earlier run has left in the slot, and `memory` what it had learnt.
    pub fn new(filters: Vec<String>, saved: &Topics, memory: Memory) -> Self {
        let inherit = |(name, message): (&String, &Message)| {
            let newest = (fingerprint(message), message.at_ms);
            let recall = |fact: fn(Arrival) -> Fact| memory.recall(name, fact(newest));
            let mut retained = Retained::inherited(newest, message.is_retained);
            if !message.is_retained && recall(Fact::Came).is_none() {
                retained.distrust();
            }
            let is_unconfirmed = recall(Fact::Retained).is_none();
            let unseen_since_ms = recall(Fact::Retained).or(recall(Fact::Watched));
            (name.clone(), Topic { retained, is_unconfirmed, unseen_since_ms, ..Topic::default() })
        };
        Self { filters, topics: saved.iter().map(inherit).collect(), memory, ..Self::default() }
    }

    /// The broker has accepted a new connection.
    pub fn begin(&mut self) {
        self.link = Link { needs_full_survey: true, ..Link::default() };
        for topic in self.topics.values_mut() {
            topic.is_heard = false;
            topic.unseen_since_ms.get_or_insert(self.heard_ms);
        }
        self.survey();
    }

    /// Fails if the broker refuses one of the filters.
    pub fn handle(&mut self, packet: Packet, now_ms: u64) -> Result<()> {
        self.heard_ms = now_ms;
        match packet {
            Packet::Publish(message) => {
                self.measure(&message);
                self.handle_message(message, now_ms);
            }
            Packet::SubAck(answer) => self.handle_grants(&answer.return_codes)?,
            Packet::UnsubAck(answer) if answer.pkid == self.link.last_id => self.end_survey(),
            Packet::PingResp => {
                self.link.backlog.note_answer();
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

    pub fn handle_outcome(&mut self, outcome: Outcome, now_ms: u64) {
        let link = &mut self.link;
        link.has_errand = false;
        match outcome {
            Outcome::Watched(true) => {
                for (name, newest) in link.watching.drain(..) {
                    self.memory.note(&name, Fact::Watched(newest), now_ms);
                }
            }
            // `watching` stays, so the same is not tried again on this connection.
            Outcome::Watched(false) => {}
            Outcome::Inquired(outage) => {
                link.outage = Some(outage);
                link.due.append(&mut link.undecided);
            }
            Outcome::Listed(Some(names)) => {
                link.due.extend(names.into_iter().filter(|it| !self.topics.contains_key(it)));
            }
            Outcome::Listed(None) => self.outputs.push(Output::Unlisted),
        }
        self.survey();
    }

    /// Call it every few seconds. Its ping keeps the connection alive.
    pub fn tick(&mut self) {
        let link = &mut self.link;
        link.owed_bytes = link.owed_bytes.saturating_sub(SURVEY_BYTES_A_TICK);
        let rested = std::mem::take(&mut link.resting);
        link.due.extend(rested.into_iter().filter_map(|(name, is_due)| is_due.then_some(name)));
        link.backlog.tick();
        link.survey.iter_mut().for_each(|survey| survey.is_chased = true);
        let remembered: usize = self.topics.values().map(|it| it.retained.remembered()).sum();
        if remembered > REMEMBERED_MESSAGES_MAX {
            self.topics.values_mut().for_each(|topic| topic.retained.forget());
        }
        self.ping();
        self.survey();
        self.watch();
        self.topics.values_mut().for_each(|topic| topic.live_this_tick = 0);
    }

    /// Has the broker watch the quiet topics whose retained messages are old. Busy ones soon speak again.
    fn watch(&mut self) {
        let lagging = || self.topics.iter().filter(|(_, topic)| topic.retained.lags());
        // A new watch empties the queue, which a topic may yet need.
        let is_awaited = lagging().any(|(_, topic)| topic.unseen_since_ms.is_some());
        let quiet = lagging().filter(|(_, topic)| topic.live_this_tick <= 1 && !topic.is_oversized);
        let quiet = Vec::from_iter(quiet.map(|(name, it)| (name.clone(), it.retained.newest())));
        let is_done = quiet == self.link.watching || quiet.iter().all(|it| self.is_watched(&it.0));
        if !(is_awaited || is_done || self.link.has_errand) {
            self.run(Errand::Watch(quiet.iter().map(|(name, _)| name.clone()).collect()));
            self.link.watching = quiet;
        }
    }

    fn is_watched(&self, name: &str) -> bool {
        self.memory.recall(name, Fact::Watched(self.topics[name].retained.newest())).is_some()
    }

    fn run(&mut self, errand: Errand) {
        self.link.has_errand = true;
        self.outputs.push(Output::Run(errand));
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
            link.needs_list = link.needs_list.or(link.has_had_oversized.then_some(true));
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
        topic.is_missing = false;
        let is_news = if retain {
            topic.is_oversized = !fits;
            let may_be_missed = !topic.is_heard || self.link.has_had_backlog;
            self.handle_retained(&name, fingerprint, may_be_missed)
        } else {
            let before = topic.retained.newest();
            topic.retained.note_live(fingerprint, now_ms);
            topic.is_heard = true;
            topic.live_this_tick += 1;
            let is_cheap =
                topic.live_this_tick <= PROMPT_MESSAGES_MAX && payload.len() <= PROMPT_BYTES_MAX;
            if fits && !topic.is_oversized {
                if is_cheap && topic.retained.is_held() {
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
        if payload != EMPTY {
            let fact = if is_kept { Fact::Retained(newest) } else { Fact::Replaced(payload) };
            self.memory.note(name, fact, self.heard_ms);
        }
        verdict == Verdict::News
    }

    /// There is no verdict while it rests on an outage that is not yet known.
    fn judge(&mut self, name: &str, payload: Fingerprint, may_be_missed: bool) -> Option<Verdict> {
        let topic = &self.topics[name];
        let verdict = topic.retained.judge(payload, may_be_missed);
        let is_repeat = || self.memory.recall(name, Fact::Replaced(payload)).is_some();
        let is_open = verdict != Verdict::Known && payload != EMPTY && may_be_missed;
        let Some(since_ms) = topic.unseen_since_ms.filter(|_| is_open && is_repeat()) else {
            return Some(verdict);
        };
        // An earlier payload is back. If the broker had replaced it, only a crash or a device brings it back.
        let was_replaced = verdict == Verdict::News && !topic.is_unconfirmed;
        if !was_replaced && !self.is_watched(name) {
            return Some(Verdict::Earlier);
        }
        let outage = self.link.outage.as_ref()?;
        // A clock that has gone back dates nothing.
        let has_restarted =
            outage.started_by_ms.map(|it| it >= since_ms || self.heard_ms < since_ms);
        let is_resent = (outage.queued.iter())
            .any(|it| it.topic == name && fingerprint(&Message::new(&it.payload, None)) == payload);
        if has_restarted == Some(true) || !(was_replaced || is_resent) {
            return Some(Verdict::Earlier);
        }
        self.outputs
            .extend((has_restarted.is_none() && was_replaced).then(|| Output::Repeat(name.into())));
        Some(Verdict::News)
    }

    fn remember_news(&mut self, name: &str, (before, _): Arrival) {
        let newest = self.topics[name].retained.newest();
        if ![EMPTY, newest.0].contains(&before) {
            self.memory.note(name, Fact::Replaced(before), self.heard_ms);
        }
        self.memory.note(name, Fact::Came(newest), self.heard_ms);
    }

    fn begin_errand(&mut self) {
        if !self.link.undecided.is_empty() {
            let unseen = self.topics.values().filter_map(|topic| topic.unseen_since_ms);
            let since_ms = unseen.filter(|&it| it > 0).min().unwrap_or_default();
            let has_queue = self.topics.keys().any(|name| self.is_watched(name));
            self.run(Errand::Inquire { since_ms, has_queue });
        } else if self.link.needs_list.as_mut().is_some_and(std::mem::take) {
            self.run(Errand::List(self.filters.clone()));
        }
    }

    /// Begins the next errand and the next survey, if any are due.
    fn survey(&mut self) {
        if !self.link.has_errand {
            self.begin_errand();
        }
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
        // Only the newest message counts, so none is worth sending twice.
        let wish = |filter: &String| SubscribeFilter::new(filter.clone(), QoS::AtMostOnce);
        let filters = if is_full { &self.filters } else { &topics }.iter().map(wish).collect();
        let subscribe = Subscribe { pkid: link.next_id(), filters };
        let names = if is_full { &[][..] } else { &topics };
        let borrowed = names.iter().cloned().chain([NO_FILTER.into()]);
        let borrowed = borrowed.filter(|it| !self.filters.contains(it)).take(names.len().max(1));
        let unsubscribe = Unsubscribe { pkid: link.next_id(), topics: borrowed.collect() };
        let packets = [Packet::Subscribe(subscribe), Packet::Unsubscribe(unsubscribe)];
        self.outputs.extend(packets.map(Output::Send));
        link.survey = Some(Survey { is_full, topics, is_chased: false, may_lack_answers: false });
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
                self.link.ask_about(name);
            } else if std::mem::take(&mut topic.is_missing) {
                if self.handle_retained(name, EMPTY, true) {
                    self.outputs.push(Output::News(name.clone(), Message::new(b"", None)));
                }
            } else if !is_held && !self.link.will_ask_about(name) {
                // None of its live messages was retained.
                self.handle_retained(name, EMPTY, false);
            }
        }
        if survey.is_full {
            // A broker may send what it retains a little late, so the second look waits for a tick.
            let looks_at_all = survey.may_lack_answers && !self.link.refuses_names;
            let is_unclear = |(name, topic): &(&String, &Topic)| {
                topic.is_missing
                    && topic.retained.is_held()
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

impl Link {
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
