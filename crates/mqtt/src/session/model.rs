//! A model of a broker, and of the link, the diary and the slot around a session.

use std::collections::VecDeque;

use rumqttc::{SubAck, UnsubAck};

use super::*;
use crate::filter::matches;
use crate::memory::Note;
use crate::value::{decode, encode_now};

/// Like Mosquitto, the model drops any packet that finds its queue full.
pub const QUEUE_PACKETS_MAX: usize = 200;

#[derive(Default)]
pub struct World {
    pub session: Session,
    pub retained: BTreeMap<String, String>,
    pub subscriptions: BTreeSet<String>,
    /// Each with the time at which its answer can be back.
    pub to_broker: VecDeque<(u64, Packet)>,
    pub to_bridge: VecDeque<Packet>,
    pub slot: Topics,
    /// The topics that an error has named since they last changed.
    pub doubts: BTreeSet<String>,
    /// How much shorter than usual the broker's queue is.
    pub queue_shortfall: usize,
    pub dropped: usize,
    pub fetched: BTreeMap<String, usize>,
    pub now_ms: u64,
    pub diary: Vec<Note>,
    pub is_listing: bool,
    pub started_ms: u64,
    /// What a crash brings back.
    pub saved: BTreeMap<String, String>,
    /// It hangs up on a client that asks for its uptime.
    pub is_touchy: bool,
    pub refuses_names: bool,
    /// It has no uptime and no MQTT 5.
    pub is_plain: bool,
    /// In each millisecond of a round trip, a large message of another topic passes without queueing.
    pub busy_trip_ms: u64,
    /// The messages that the bridge has read. `dup` marks a live one that was retained.
    pub heard: Vec<Publish>,
}

impl World {
    pub fn connected() -> Self {
        let mut world = Self { now_ms: 60_000, ..Self::default() };
        world.restart_bridge();
        world.drain();
        world
    }

    pub fn restart_bridge(&mut self) {
        let saved = decode(&encode_now(&self.slot, true));
        self.restart_from(&saved);
        self.open(saved);
    }

    pub fn restart_from(&mut self, seen: &Topics) {
        self.session = Session::new(vec!["#".into()], seen, Memory::new(&self.diary));
        self.cut();
    }

    pub fn open(&mut self, saved: Topics) {
        self.session.handle_opening(&saved);
        self.collect();
    }

    pub fn save_broker(&mut self) {
        self.saved = self.retained.clone();
    }

    pub fn crash_broker(&mut self) {
        (self.retained, self.started_ms) = (self.saved.clone(), self.now_ms);
        self.cut();
    }

    pub fn tell_uptime(&mut self, retain: bool) {
        if !self.is_plain && self.subscriptions.contains(uptime::TOPIC) {
            let seconds = (self.now_ms - self.started_ms) / 1000;
            let seconds = seconds - if retain { seconds % 11 } else { 0 };
            self.queue_message(uptime::TOPIC, &format!("{seconds} seconds"), retain);
        }
    }

    pub fn list(&mut self) {
        if std::mem::take(&mut self.is_listing) {
            let small = self.retained.iter().filter(|(_, it)| it.len() <= VALUE_BYTES_MAX);
            self.session
                .handle_list((!self.is_plain).then(|| small.map(|it| it.0.clone()).collect()));
            self.collect();
        }
    }

    /// Loses all that is on its way. The next connection subscribes when the broker next reads.
    pub fn cut(&mut self) {
        self.to_broker.clear();
        self.to_bridge.clear();
        self.subscriptions.clear();
        self.session.begin(self.now_ms);
        self.collect();
    }

    pub fn queue(&mut self, packet: Packet) {
        match self.to_bridge.len() + self.queue_shortfall {
            QUEUE_PACKETS_MAX => self.dropped += 1,
            _ => self.to_bridge.push_back(packet),
        }
    }

    pub fn queue_message(&mut self, topic: &str, payload: &str, retain: bool) {
        let message = Publish::new(topic, QoS::AtMostOnce, payload);
        let dup = self.retained.get(topic).is_some_and(|it| it == payload);
        self.queue(Packet::Publish(Publish { retain, dup, ..message }));
    }

    pub fn publish(&mut self, topic: &str, payload: &str, retain: bool) {
        if retain {
            self.retained.insert(topic.into(), payload.into());
            self.retained.retain(|_, payload| !payload.is_empty());
        }
        if self.subscriptions.iter().any(|filter| matches(filter, topic)) {
            self.queue_message(topic, payload, false);
        }
    }

    pub fn flood(&mut self) {
        (0..QUEUE_PACKETS_MAX).for_each(|_| self.publish("cells", &"x".repeat(1000), false));
    }

    pub fn broker_reads(&mut self) {
        while self.to_broker.front().is_some_and(|it| self.now_ms < it.0) {
            self.publish("cells", &"x".repeat(2000), false);
            self.now_ms += u64::from(self.to_bridge.is_empty());
            self.bridge_reads();
        }
        match self.to_broker.pop_front().map(|it| it.1) {
            Some(Packet::Subscribe(wish))
                if self.is_touchy && wish.filters[0].path == uptime::TOPIC =>
            {
                self.cut()
            }
            Some(Packet::Subscribe(wish))
                if self.refuses_names && !wish.filters[0].path.starts_with(['#', '$']) =>
            {
                let codes = vec![SubscribeReasonCode::Failure; wish.filters.len()];
                self.queue(Packet::SubAck(SubAck::new(wish.pkid, codes)));
            }
            Some(Packet::Subscribe(wish)) => {
                let codes = vec![SubscribeReasonCode::Success(QoS::AtMostOnce); wish.filters.len()];
                self.queue(Packet::SubAck(SubAck::new(wish.pkid, codes)));
                for filter in wish.filters {
                    let mut retained = self.retained.clone();
                    retained.retain(|topic, _| matches(&filter.path, topic));
                    for (topic, payload) in retained {
                        self.queue_message(&topic, &payload, true);
                        *self.fetched.entry(topic).or_default() += 1;
                    }
                    self.subscriptions.insert(filter.path.clone());
                    (filter.path == uptime::TOPIC).then(|| self.tell_uptime(true));
                }
            }
            Some(Packet::Unsubscribe(wish)) => {
                assert!(!wish.topics.is_empty());
                self.subscriptions.retain(|filter| !wish.topics.contains(filter));
                self.queue(Packet::UnsubAck(UnsubAck::new(wish.pkid)));
            }
            Some(_) => self.queue(Packet::PingResp),
            None => {}
        }
    }

    pub fn bridge_reads(&mut self) {
        if let Some(packet) = self.to_bridge.pop_front() {
            self.now_ms += 1;
            if let Packet::Publish(message) = &packet {
                self.heard.extend((message.topic != "cells").then(|| message.clone()));
            }
            self.session.handle(packet, self.now_ms).unwrap();
            self.collect();
        }
    }

    pub fn tick(&mut self) {
        self.now_ms += 5000;
        self.tell_uptime(false);
        self.session.tick(self.now_ms);
        self.collect();
    }

    pub fn collect(&mut self) {
        self.diary.extend(self.session.memory.take_unsaved());
        for output in std::mem::take(&mut self.session.outputs) {
            match output {
                Output::Send(packet) => {
                    self.to_broker.push_back((self.now_ms + self.busy_trip_ms, packet))
                }
                Output::News(topic, message) => {
                    // A plain broker's error comes just before the message that it is about.
                    self.doubts.retain(|it| *it != topic || self.is_plain);
                    self.slot.insert(topic, message);
                }
                Output::Retains(topic, is_retained) => {
                    self.slot.entry(topic).and_modify(|it| it.is_retained = is_retained);
                }
                Output::Doubt(topic) | Output::Repeat(topic) => drop(self.doubts.insert(topic)),
                Output::Unlisted => drop(self.doubts.insert("#".into())),
                Output::List => self.is_listing = true,
                _ => {}
            }
        }
    }

    pub fn drain(&mut self) {
        for turn in 0..100_000 {
            let is_done = self.to_broker.is_empty() || self.busy_trip_ms > 0 && turn > 20;
            if is_done && self.to_bridge.is_empty() && !self.is_listing {
                return;
            }
            self.list();
            self.broker_reads();
            let reads = if self.busy_trip_ms > 0 { self.to_bridge.len() } else { 1 };
            (0..reads).for_each(|_| self.bridge_reads());
        }
        panic!("the two never fall silent");
    }

    pub fn settle(&mut self) {
        for _ in 0..6 {
            self.drain();
            self.tick();
        }
        self.drain();
    }

    pub fn shown(&self, topic: &str) -> &str {
        self.slot.get(topic).and_then(|message| message.payload()[1]).unwrap_or_default()
    }
}
