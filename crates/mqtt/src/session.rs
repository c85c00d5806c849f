//! What the bridge says to a broker, and what it makes of the answers. It has no I/O and no clock.
//!
//! It keeps up with what the broker retains by surveys, each of which is a subscription:
//!
//! - A full one takes every filter. It follows each connection, and each [backlog](crate::backlog), since
//!   only then can a message have been missed.
//! - A narrow one takes a few topics by name. It follows their live messages, so that little is
//!   [in doubt](crate::retained) when a connection ends. Unchanged topics are not fetched again.
//!
//! Call [`Session::begin`] for each connection, and then `handle` and `tick`. Empty `outputs` after each.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::ops::Bound::{Excluded, Unbounded};

use anyhow::{Result, ensure};
use rumqttc::{Packet, Publish, QoS, Subscribe, SubscribeFilter, SubscribeReasonCode, Unsubscribe};
use stillframe_client::wire::VALUE_BYTES_MAX;

use crate::backlog::Backlog;
use crate::retained::{EMPTY, Fingerprint, Retained, Verdict};
use crate::value::{Message, Topics};

/// For the topics that are followed, each of which takes its name and [`TOPIC_BYTES`].
const FOLLOWED_BYTES_MAX: usize = 16 << 20;
const TOPIC_BYTES: usize = 200;
const REMEMBERED_MESSAGES_MAX: usize = 1 << 20;
/// Some brokers take no more filters in one subscription. So few answers also make no backlog.
const NARROW_TOPICS_MAX: usize = 8;
/// What full surveys may cost in a tick, beyond as many bytes as the live messages take.
const SURVEY_BYTES_A_TICK: usize = 64 << 10;
/// A survey ends by unsubscribing, which needs a filter even if there is none to give up.
const NO_FILTER: &str = "stillframe/survey";

pub(crate) enum Output {
    Send(Packet),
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
}

#[derive(Default)]
pub(crate) struct Session {
    pub outputs: Vec<Output>,
    filters: Vec<String>,
    hasher: RandomState,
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
}

struct Survey {
    /// A full one has none.
    topics: Vec<String>,
    /// A tick's ping has followed it, whose answer cannot overtake its end.
    is_chased: bool,
    may_lack_answers: bool,
}

impl Session {
    /// `saved` is what an earlier run has left in the slot.
    pub fn new(filters: Vec<String>, saved: &Topics) -> Self {
        let mut session = Self { filters, ..Self::default() };
        for (name, message) in saved {
            let retained = Retained::inherited(session.fingerprint(message), message.is_retained);
            session.topics.insert(name.clone(), Topic { retained, ..Topic::default() });
        }
        session
    }

    /// The broker has accepted a new connection.
    pub fn begin(&mut self) {
        self.link = Link { needs_full_survey: true, ..Link::default() };
        self.topics.values_mut().for_each(|topic| topic.is_heard = false);
        self.survey();
    }

    /// Fails if the broker refuses one of the filters.
    pub fn handle(&mut self, packet: Packet, now_ms: u64) -> Result<()> {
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
                    self.link.needs_full_survey |= lost.topics.is_empty();
                    lost.topics.iter().for_each(|topic| self.link.ask_about(topic));
                }
            }
            _ => {}
        }
        self.survey();
        Ok(())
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
            (self.link.survey, self.link.needs_full_survey) = (None, true);
        }
        Ok(())
    }

    /// Counts a message towards the backlog, and towards the budget of full surveys.
    fn measure(&mut self, message: &Publish) {
        let (link, bytes) = (&mut self.link, message.size());
        if !message.retain {
            link.owed_bytes = link.owed_bytes.saturating_sub(bytes);
        } else if link.survey.as_ref().is_none_or(|survey| survey.topics.is_empty()) {
            link.owed_bytes += bytes;
        }
        if let Some(is_live) = link.backlog.note_message(bytes, !message.retain) {
            link.has_had_backlog = true;
            // A full survey that is a backlog by itself would only be one again.
            link.needs_full_survey |= is_live;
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
        let mut message = fits.then(|| Message::new(&payload, (!retain).then_some(now_ms)));
        let fingerprint = match &message {
            Some(message) => self.fingerprint(message),
            None => self.hasher.hash_one(&payload),
        };
        let topic = self.topics.entry(name.clone()).or_default();
        let may_be_missed = !topic.is_heard || self.link.has_had_backlog;
        (topic.is_heard, topic.is_missing) = (true, false);
        let was_kept = topic.retained.is_kept();
        let verdict = if retain {
            topic.is_oversized = !fits;
            topic.retained.judge(fingerprint, may_be_missed)
        } else {
            topic.retained.note_live(fingerprint);
            if fits && !topic.is_oversized {
                self.link.ask_about(&name);
            }
            Verdict::News
        };
        let is_kept = topic.retained.is_kept();
        message.iter_mut().for_each(|it| it.is_retained |= is_kept);
        self.outputs.extend((is_kept != was_kept).then(|| Output::Retains(name.clone(), is_kept)));
        self.outputs.extend(match (verdict, message) {
            (Verdict::Known, _) => None,
            (Verdict::Earlier, _) => Some(Output::Doubt(name)),
            (Verdict::News, Some(message)) => Some(Output::News(name, message)),
            (Verdict::News, None) => Some(Output::TooLarge(name, payload.len())),
        });
    }

    fn fingerprint(&self, message: &Message) -> Fingerprint {
        if message.is_empty() { EMPTY } else { self.hasher.hash_one(message.payload()) }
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
            self.topics.values_mut().for_each(|topic| topic.is_missing = true);
        } else {
            topics.extend(std::iter::from_fn(|| link.take_due()).take(NARROW_TOPICS_MAX));
            link.resting.extend(topics.iter().map(|name| (name.clone(), false)));
        }
        // Only the newest message counts, so none is worth sending twice.
        let wish = |filter: &String| SubscribeFilter::new(filter.clone(), QoS::AtMostOnce);
        let filters = if is_full { &self.filters } else { &topics }.iter().map(wish).collect();
        let subscribe = Subscribe { pkid: link.next_id(), filters };
        let borrowed = topics.iter().cloned().chain([NO_FILTER.into()]);
        let borrowed = borrowed.filter(|it| !self.filters.contains(it)).take(topics.len().max(1));
        let unsubscribe = Unsubscribe { pkid: link.next_id(), topics: borrowed.collect() };
        let packets = [Packet::Subscribe(subscribe), Packet::Unsubscribe(unsubscribe)];
        self.outputs.extend(packets.map(Output::Send));
        link.survey = Some(Survey { topics, is_chased: false, may_lack_answers: false });
    }

    fn end_survey(&mut self) {
        let Some(survey) = self.link.survey.take() else { return };
        if survey.topics.is_empty() {
            // A broker may send what it retains a little late, so the second look waits for a tick.
            let is_unclear = |topic: &Topic| {
                topic.is_missing && topic.retained.is_held()
                    || survey.may_lack_answers && !topic.is_oversized
            };
            let unclear = self.topics.iter().filter(|(_, topic)| is_unclear(topic));
            return self.link.resting.extend(unclear.map(|(name, _)| (name.clone(), true)));
        }
        for name in survey.topics {
            let topic = self.topics.entry(name.clone()).or_default();
            if survey.may_lack_answers {
                self.link.ask_about(&name);
            } else if std::mem::take(&mut topic.is_missing) {
                self.outputs.push(Output::Retains(name.clone(), false));
                self.outputs.extend(match topic.retained.judge(EMPTY, true) {
                    Verdict::News => Some(Output::News(name, Message::new(b"", None))),
                    Verdict::Earlier => Some(Output::Doubt(name)),
                    Verdict::Known => None,
                });
            } else if !topic.retained.is_held() && !self.link.will_ask_about(&name) {
                // None of its live messages was retained.
                topic.retained.judge(EMPTY, false);
            }
        }
    }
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
        self.due.contains(topic) || self.resting.get(topic) == Some(&true)
    }
}

#[cfg(test)]
mod tests;
