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

use crate::backlog::{Backlog, Queue};
use crate::clock::Clock;
use crate::filter;
use crate::memory::{ALL, Event, Memory, hash, hash_json};
use crate::retained::{ANY, EMPTY, Fingerprint, Verdict};
use crate::uptime::{self, Life, Uptime};
use crate::value::{Message, Topics};

/// For the topics that are followed, each of which takes its name and [`TOPIC_BYTES`].
const FOLLOWED_BYTES_MAX: usize = 16 << 20;
const TOPIC_BYTES: usize = 200;
pub(crate) const TOPICS_MAX: usize = FOLLOWED_BYTES_MAX / TOPIC_BYTES;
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
    /// A connection's first tick has brought no message. Mosquitto grants a filter that it forbids, and sends nothing.
    Silent,
}

#[derive(Default)]
pub(crate) struct Session {
    pub outputs: Vec<Output>,
    pub memory: Memory,
    filters: Vec<String>,
    now_ms: u64,
    /// When the last packet came.
    heard_ms: u64,
    /// The slot has been taken over.
    is_open: bool,
    /// How many connections in a row have ended while they asked for the uptime.
    hang_ups: usize,
    late_list: Option<Option<Vec<String>>>,
    topics: BTreeMap<String, Topic>,
    followed_bytes: usize,
    /// A topic has found no room since there last was some.
    has_unfollowed: bool,
    link: Link,
}

#[derive(Default)]
struct Topic {
    /// What the slot has of it, or is about to get.
    shown: Option<Fingerprint>,
    /// That came in this run.
    has_news: bool,
    /// That message's [`Message::is_retained`].
    is_kept: bool,
    /// What the broker retains can never fit, so it is not worth a narrow survey.
    is_oversized: bool,
    /// It has had one all the same, since a small message may have replaced that.
    has_had_second_look: bool,
    /// So many of this connection's backlogs had ended before its last live message, and hide no later one.
    past_backlogs: usize,
    /// This connection has had a message of it.
    is_heard: bool,
    /// It has had none since the last full survey began, so its retained message may have been cleared.
    is_missing: bool,
    /// How many narrow surveys have lacked it since, but may have lost it in a backlog.
    unclear_looks: usize,
    /// This connection has learnt what the broker retains of it.
    is_surveyed: bool,
    /// A retained payload whose verdict waits.
    undecided: Option<Fingerprint>,
    live_this_tick: usize,
}

/// All that ends with a connection.
#[derive(Default)]
struct Link {
    is_subscribed: bool,
    last_id: u16,
    backlog: Backlog,
    backlogs: usize,
    /// How many of them came before the last survey that met none, and so have ended.
    past_backlogs: usize,
    /// The least time in which a subscription has been answered.
    trip_ms: Option<u64>,
    survey: Option<Survey>,
    was_last_full: bool,
    needs_full_survey: bool,
    /// What the last full survey cost, less what has been earned since.
    owed_bytes: usize,
    /// The topics for the next narrow surveys. They take turns, by name, from after the last that was asked about.
    due: BTreeSet<String>,
    last_asked: String,
    /// The same for cleared topics. They can be far more than a slot holds, so they must not hold up the rest.
    due_cleared: BTreeSet<String>,
    last_asked_cleared: String,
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
    has_ticked: bool,
    /// A connection makes a note on [`ALL`] once, after a tick. Its first survey may be too close to the
    /// broker's start for an uptime to tell which came first.
    needs_date: bool,
    is_dated: bool,
}

#[derive(Default)]
struct Survey {
    /// Those of its subscription, and of the packet that ends it.
    ids: [u16; 2],
    is_full: bool,
    /// Those of which nothing is retained, unless a message of theirs comes before its end.
    topics: BTreeSet<String>,
    sent_ms: u64,
    backlogs_before: usize,
    is_granted: bool,
    /// A tick's ping has followed it, whose answer cannot overtake its end.
    is_chased: bool,
    /// What has come since its first answer could have. Earlier messages had left the broker's queue.
    queue: Queue,
}

impl Session {
    /// `seen` is what an earlier run has left in the slot so far, and `memory` what it had learnt.
    pub fn new(filters: Vec<String>, seen: &Topics, memory: Memory) -> Self {
        let mut session = Self { filters, memory, ..Self::default() };
        seen.iter().for_each(|(name, message)| _ = session.inherit(name, message));
        session
    }

    /// Takes a message that an earlier run has left in the slot.
    fn inherit(&mut self, name: &str, message: &Message) -> &mut Topic {
        let (payload, at_ms) = (fingerprint(message), message.at_ms.unwrap_or_default());
        if self.memory.of(name).last_seen_ms(payload) < Some(at_ms) {
            // Notes are missing. Unless this message has replaced theirs, the broker may retain any.
            if !message.is_retained {
                let before = if message.predates_marks { EMPTY } else { ANY };
                self.memory.note(name, Event::News, before, at_ms.max(1));
            } else if !self.memory.has_rebooted {
                // A power cut loses only the last notes, whose message may have had no survey yet.
                self.memory.note(name, Event::Held, payload, 0);
            }
            self.memory.note(name, Event::News, payload, at_ms);
        }
        let topic =
            Topic { shown: Some(payload), is_kept: message.is_retained, ..Topic::default() };
        self.topics.entry(name.into()).insert_entry(topic).into_mut()
    }

    /// The slot has been taken over, and holds `saved`. An earlier run's last write may have landed since
    /// it was seen, and a new key keeps nothing of such a run.
    pub fn handle_opening(&mut self, saved: &Topics) {
        let is_saved = |name: &String, it: &Topic| saved.get(name).map(fingerprint) == it.shown;
        let stale = self.topics.extract_if(.., |name, it| !it.has_news && !is_saved(name, it));
        self.link.due.extend(stale.map(|(name, _)| name));
        for (name, message) in saved {
            if !self.topics.contains_key(name) {
                self.inherit(name, message).is_missing = true;
                self.link.due.insert(name.clone());
            }
        }
        self.is_open = true;
        self.link.due.append(&mut self.link.undecided);
        self.survey();
    }

    /// Call it before each connection and each tick.
    pub fn set_clock(&mut self, clock: Clock) {
        if let Some(earlier) = self.memory.clock.filter(|it| !it.is_like(clock)) {
            self.heard_ms = clock.at_or_before(self.heard_ms, earlier).unwrap_or_default();
        }
        self.memory.set_clock(clock);
    }

    /// The broker has accepted a new connection.
    pub fn begin(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
        self.date();
        let was_asking = self.link.uptime.as_ref().is_some_and(Uptime::is_unanswered);
        self.hang_ups = if was_asking { self.hang_ups + 1 } else { 0 };
        self.link = Link { needs_full_survey: true, ..Link::default() };
        for topic in self.topics.values_mut() {
            (topic.is_heard, topic.is_surveyed, topic.past_backlogs) = (false, false, 0);
        }
        self.survey();
        if let Some(names) = self.late_list.take() {
            self.handle_list(names);
        }
    }

    /// Fails if the broker refuses one of the filters.
    pub fn handle(&mut self, packet: Packet, now_ms: u64) -> Result<()> {
        (self.now_ms, self.heard_ms) = (now_ms, now_ms);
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
                if std::mem::take(&mut self.link.needs_date) {
                    self.date();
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
    pub fn tick(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
        self.make_room();
        let link = &mut self.link;
        link.owed_bytes = link.owed_bytes.saturating_sub(SURVEY_BYTES_A_TICK);
        let rested = std::mem::take(&mut link.resting);
        link.due.extend(rested.into_iter().filter_map(|(name, is_due)| is_due.then_some(name)));
        let is_cleared = |name: &String| self.topics.get(name).is_some_and(Topic::is_cleared);
        link.due_cleared.extend(link.due.extract_if(.., is_cleared));
        if link.uptime.as_ref().is_some_and(Uptime::is_unanswered) {
            self.outputs.push(link.subscribe(&[uptime::TOPIC.into()]));
        }
        if !std::mem::replace(&mut link.has_ticked, true)
            && !self.topics.values().any(|it| it.is_heard)
        {
            self.outputs.push(Output::Silent);
        }
        link.needs_date = !link.is_dated;
        link.backlog.tick();
        link.survey.iter_mut().for_each(|survey| survey.is_chased = true);
        self.ping();
        self.survey();
        self.topics.values_mut().for_each(|topic| topic.live_this_tick = 0);
    }

    /// Once half of the room is taken, stops following the cleared topics. The memory still knows them.
    fn make_room(&mut self) {
        if self.followed_bytes <= FOLLOWED_BYTES_MAX / 2 {
            return;
        }
        let link = &mut self.link;
        for (name, _) in self.topics.extract_if(.., |_, it| it.is_cleared()) {
            link.resting.remove(&name);
            for names in [&mut link.due, &mut link.due_cleared, &mut link.refused] {
                names.remove(&name);
            }
            link.survey.iter_mut().for_each(|it| _ = it.topics.remove(&name));
        }
        self.followed_bytes = self.topics.keys().map(|name| name.len() + TOPIC_BYTES).sum();
        if self.followed_bytes <= FOLLOWED_BYTES_MAX {
            link.needs_full_survey |= std::mem::take(&mut self.has_unfollowed);
        }
    }

    /// Notes that the memory is up to date, if every topic has been judged on this connection.
    fn date(&mut self) {
        // A topic that never rests gets no survey of its own.
        let is_judged = |it: &Topic| it.is_surveyed || it.is_heard && self.link.backlogs == 0;
        if self.is_open && self.link.is_subscribed && self.topics.values().all(is_judged) {
            self.link.is_dated = true;
            self.memory.note(ALL, Event::Held, EMPTY, self.heard_ms);
        }
    }

    /// Whether the slot's message may be wrong if the broker retains nothing.
    fn may_be_cleared(&self, name: &str) -> bool {
        let retained = self.memory.of(name);
        self.topics[name].shown.is_some_and(|it| it != retained.newest || retained.may_be_held())
    }

    fn ping(&mut self) {
        self.link.backlog.note_ping();
        self.outputs.push(Output::Send(Packet::PingReq));
    }

    fn handle_grants(&mut self, codes: &[SubscribeReasonCode]) -> Result<()> {
        if let Some(survey) = &mut self.link.survey {
            let trip_ms = self.now_ms.saturating_sub(survey.sent_ms);
            self.link.trip_ms = Some(self.link.trip_ms.unwrap_or(trip_ms).min(trip_ms));
            survey.is_granted = true;
        }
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
            link.backlogs += 1;
            link.uptime.iter_mut().for_each(|it| it.may_be_dropped = true);
            // A full survey that is a backlog by itself would only be one again.
            link.needs_full_survey |= is_live;
            if link.has_had_oversized && !std::mem::replace(&mut link.has_listed, true) {
                self.outputs.push(Output::List);
            }
        }
        if let Some(survey) = &mut link.survey
            && self.now_ms.abs_diff(survey.sent_ms) >= link.trip_ms.unwrap_or_default()
        {
            survey.queue.add(bytes);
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
                self.has_unfollowed = true;
                return self.outputs.push(Output::Unfollowed(name));
            }
            self.followed_bytes += name.len() + TOPIC_BYTES;
        }
        let fits = payload.len() <= VALUE_BYTES_MAX;
        let message = fits.then(|| Message::new(&payload, (!retain).then_some(now_ms)));
        let fingerprint = message.as_ref().map_or_else(|| hash(&payload), fingerprint);
        let topic = self.topics.entry(name.clone()).or_default();
        // What follows a live message in a long queue may have been dropped.
        topic.is_missing &= !retain && self.link.is_behind();
        topic.unclear_looks = 0;
        self.link.survey.iter_mut().for_each(|survey| _ = survey.topics.remove(&name));
        let is_news = if retain {
            topic.is_oversized = !fits;
            topic.has_had_second_look &= !fits;
            let may_be_missed = !topic.is_heard || self.link.backlogs > topic.past_backlogs;
            self.handle_retained(&name, fingerprint, may_be_missed)
        } else {
            // The broker may go on retaining what it had before this message.
            if let Some(before) = topic.undecided.take().or((!topic.is_surveyed).then_some(EMPTY)) {
                self.memory.note(&name, Event::News, before, now_ms);
            }
            (topic.is_heard, topic.past_backlogs) = (true, self.link.past_backlogs);
            topic.live_this_tick += 1;
            let is_cheap =
                topic.live_this_tick <= PROMPT_MESSAGES_MAX && payload.len() <= PROMPT_BYTES_MAX;
            if fits && topic.is_oversized {
                topic.is_oversized = std::mem::replace(&mut topic.has_had_second_look, true);
            }
            if fits && !topic.is_oversized {
                if is_cheap {
                    self.link.resting.remove(&name);
                }
                self.link.ask_about(&name);
            }
            self.remember_news(&name, fingerprint);
            true
        };
        let is_kept = self.topics[&name].is_kept;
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
        let verdict = self.judge(name, payload, may_be_missed);
        let topic = self.topics.entry(name.into()).or_default();
        topic.undecided = verdict.is_none().then_some(payload);
        let Some(verdict) = verdict else {
            self.link.undecided.insert(name.into());
            return false;
        };
        let is_kept =
            payload != EMPTY && (verdict == Verdict::News || topic.shown == Some(payload));
        if std::mem::replace(&mut topic.is_kept, is_kept) != is_kept {
            self.outputs.push(Output::Retains(name.into(), is_kept));
        }
        topic.is_surveyed = true;
        topic.is_heard |= payload != EMPTY;
        match verdict {
            Verdict::News => self.remember_news(name, payload),
            Verdict::Earlier => self.outputs.push(Output::Doubt(name.into())),
            // A later message was never written, and is lost now.
            Verdict::Known
                if topic.shown == Some(payload) && payload != self.memory.of(name).newest =>
            {
                self.memory.note(name, Event::News, payload, self.heard_ms)
            }
            Verdict::Known => {}
        }
        self.memory.note(name, Event::Held, payload, self.heard_ms);
        verdict == Verdict::News
    }

    /// There is no verdict while it waits for the opening, or for the uptime.
    fn judge(&mut self, name: &str, payload: Fingerprint, may_be_missed: bool) -> Option<Verdict> {
        let (topic, retained) = (&self.topics[name], self.memory.of(name));
        // A cleared topic may have left the slot to make room.
        let shown = topic.shown.or(retained.last_seen_ms(EMPTY).map(|_| EMPTY));
        let verdict = match (shown, retained.judge(payload, may_be_missed)) {
            (None, _) if payload == EMPTY => Verdict::Known,
            (None, _) => Verdict::News,
            (Some(shown), _) if shown == payload => Verdict::Known,
            // An earlier run has ended before it could write its newest message.
            (Some(shown), Verdict::Known) if shown != retained.newest => {
                if payload == retained.newest { Verdict::News } else { Verdict::Earlier }
            }
            (_, verdict) => verdict,
        };
        // Once some of its payloads have been forgotten, any may be an earlier one.
        let is_repeat = ![EMPTY, retained.newest].contains(&payload)
            && (retained.last_seen_ms(payload).is_some() || retained.has_dropped_notes);
        if verdict == Verdict::News && !self.is_open && (is_repeat || payload == EMPTY) {
            return None;
        }
        if verdict != Verdict::News || !is_repeat || topic.is_surveyed || shown.is_none() {
            return Some(verdict);
        }
        // A device or a crash has brought an earlier payload back. A clock that has gone back cannot tell which.
        let dates = [retained, self.memory.of(ALL)];
        let since_ms = dates.into_iter().flat_map(|it| self.memory.surveyed_ms(it)).max();
        let can_tell =
            dates.iter().all(|it| it.surveyed_ms <= self.heard_ms) && self.hang_ups < HANG_UPS_MAX;
        let Some(since_ms) = since_ms.filter(|_| can_tell) else { return Some(Verdict::Earlier) };
        if self.link.uptime.is_none() {
            self.outputs.push(self.link.subscribe(&[uptime::TOPIC.into()]));
        }
        let life = self.link.uptime.get_or_insert_default().life_since(since_ms)?;
        self.outputs.extend((life == Life::Hidden).then(|| Output::Repeat(name.into())));
        Some(if life == Life::Restarted { Verdict::Earlier } else { Verdict::News })
    }

    fn remember_news(&mut self, name: &str, payload: Fingerprint) {
        let topic = self.topics.entry(name.into()).or_default();
        (topic.shown, topic.has_news) = (Some(payload), true);
        self.memory.note(name, Event::News, payload, self.heard_ms);
    }

    /// Begins the next survey, if one is due.
    fn survey(&mut self) {
        let link = &mut self.link;
        // A link that is always busy always needs a full one, so the two kinds take turns.
        let has_due = !link.due.is_empty() || !link.due_cleared.is_empty();
        let has_turn = !link.was_last_full || !has_due;
        let is_full = link.needs_full_survey && link.owed_bytes == 0 && has_turn;
        if link.survey.is_some() || !is_full && !has_due {
            return;
        }
        let mut topics = Vec::new();
        if is_full {
            link.needs_full_survey = false;
            // A retained message counts as cleared only when a second survey lacks it.
            let is_clear = |name: &String| {
                self.topics
                    .get(name)
                    .is_some_and(|it| it.is_missing || self.memory.of(name).may_be(EMPTY))
            };
            topics.extend(std::mem::take(&mut link.refused).into_iter().filter(is_clear));
            self.topics.values_mut().for_each(|topic| topic.is_missing = true);
        } else {
            topics.extend(link.take_due());
            link.resting.extend(topics.iter().map(|name| (name.clone(), false)));
        }
        let subscribe = link.subscribe(if is_full { &self.filters } else { &topics });
        let names = if is_full { &[][..] } else { &topics };
        let borrowed = names.iter().cloned().chain([NO_FILTER.into()]);
        let borrowed = borrowed.filter(|it| !self.filters.contains(it)).take(names.len().max(1));
        let ids = [link.last_id, link.next_id()];
        let unsubscribe = Unsubscribe { pkid: ids[1], topics: borrowed.collect() };
        self.outputs.extend([subscribe, Output::Send(Packet::Unsubscribe(unsubscribe))]);
        link.was_last_full = is_full;
        let (topics, sent_ms) = (BTreeSet::from_iter(topics), self.now_ms);
        let backlogs_before = link.backlogs;
        link.survey =
            Some(Survey { ids, is_full, topics, sent_ms, backlogs_before, ..Survey::default() });
    }

    fn end_survey(&mut self) {
        let Some(survey) = self.link.survey.take() else { return };
        let may_lack_answers = survey.queue.is_long();
        if !may_lack_answers && survey.backlogs_before == self.link.backlogs {
            self.link.past_backlogs = self.link.backlogs;
        }
        for name in &survey.topics {
            let topic = self.topics.entry(name.clone()).or_default();
            let is_missing = topic.is_missing;
            if may_lack_answers {
                // A clear look can take long, and another full one would be no better.
                topic.unclear_looks += usize::from(is_missing);
                let is_overdue = is_missing && (survey.is_full || topic.unclear_looks > 2);
                if is_overdue && self.may_be_cleared(name) {
                    self.outputs.push(Output::Doubt(name.clone()));
                }
                (!survey.is_full).then(|| self.link.ask_about(name));
            } else if is_missing || self.memory.of(name).may_be(EMPTY) {
                topic.is_missing = false;
                if self.handle_retained(name, EMPTY, is_missing || self.link.needs_full_survey) {
                    self.outputs.push(Output::News(name.clone(), Message::new(b"", None)));
                }
            }
        }
        // A broker may send what it retains a little late, so the second look waits for a tick.
        let looks_at_all = may_lack_answers && !self.link.refuses_names;
        for (name, topic) in self.topics.iter().take_while(|_| survey.is_full) {
            let is_unclear = !topic.is_surveyed || self.may_be_cleared(name);
            if topic.is_missing && is_unclear && !survey.topics.contains(name)
                || looks_at_all && !topic.is_oversized
            {
                self.link.resting.insert(name.clone(), true);
            }
        }
    }
}

fn fingerprint(message: &Message) -> Fingerprint {
    if message.is_empty() { EMPTY } else { hash_json(&message.payload()) }
}

/// Takes out `names` in their order, from after the `last` that was taken.
fn in_turn(names: &mut BTreeSet<String>, last: &mut String) -> impl Iterator<Item = String> {
    std::iter::from_fn(|| {
        let later = names.range::<String, _>((Excluded(&*last), Unbounded));
        *last = later.chain(&*names).next()?.clone();
        names.take(last)
    })
}

impl Topic {
    fn is_cleared(&self) -> bool {
        self.shown == Some(EMPTY) && self.undecided.is_none()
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

    /// The topics of one narrow survey. The cleared ones have one place, and any that the rest leave.
    fn take_due(&mut self) -> Vec<String> {
        let places = NARROW_TOPICS_MAX - usize::from(!self.due_cleared.is_empty());
        let mut topics = Vec::from_iter(in_turn(&mut self.due, &mut self.last_asked).take(places));
        topics.iter().for_each(|name| _ = self.due_cleared.remove(name));
        let cleared = in_turn(&mut self.due_cleared, &mut self.last_asked_cleared);
        topics.extend(cleared.take(NARROW_TOPICS_MAX - topics.len()));
        topics
    }

    /// At once, but only once in a tick.
    fn ask_about(&mut self, topic: &str) {
        match self.resting.get_mut(topic) {
            Some(is_due) => *is_due = true,
            None => drop(self.due.insert(topic.into())),
        }
    }

    /// Whether what it reads now may have waited in a long queue.
    fn is_behind(&self) -> bool {
        let is_behind = |it: &Survey| it.is_full && (!it.is_granted || it.queue.is_long());
        self.survey.as_ref().is_some_and(is_behind)
    }
}

#[cfg(test)]
mod model;
#[cfg(test)]
mod seeds;
#[cfg(test)]
mod tests;
