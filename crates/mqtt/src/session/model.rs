//! A model of a broker, and of the link and the table around a session.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rumqttc::{SubAck, UnsubAck};

use super::*;
use crate::filter::matches;
use crate::table::Table;
use crate::value::{Payload, decode, encode_now};

/// Like Mosquitto, the model drops any packet that finds its queue full.
pub const QUEUE_PACKETS_MAX: usize = 200;

#[derive(Default)]
pub struct World {
    pub session: Session,
    pub table: Table,
    pub retained: BTreeMap<String, String>,
    /// What a crash brings back.
    pub saved: BTreeMap<String, String>,
    pub subscriptions: BTreeSet<String>,
    pub to_broker: VecDeque<Packet>,
    pub to_bridge: VecDeque<Packet>,
    /// How much shorter than usual the broker's queue is.
    pub queue_shortfall: usize,
    pub fetched: BTreeMap<String, usize>,
    pub now_ms: u64,
    pub is_listing: bool,
    pub refuses_names: bool,
    pub lacks_mqtt5: bool,
    pub is_connected: bool,
    pub is_unlisted: bool,
    pub silences: usize,
    /// The messages that the bridge has read since the last cut or flood, each with its time.
    pub heard: Vec<(u64, Publish)>,
    /// What each topic showed first just before that.
    pub earlier: BTreeMap<String, String>,
}

impl World {
    pub fn connected() -> Self {
        let mut world = Self::default();
        world.cut();
        world.drain();
        world
    }

    pub fn restart_bridge(&mut self) {
        let saved = decode(&encode_now(self.table.topics(), true));
        self.cut();
        self.table = Table::default();
        self.table.inherit(&saved);
    }

    pub fn save_broker(&mut self) {
        self.saved = self.retained.clone();
    }

    pub fn crash_broker(&mut self) {
        self.retained = self.saved.clone();
        self.cut();
    }

    /// Loses all that is on its way. The next connection subscribes when the broker next reads.
    pub fn cut(&mut self) {
        self.to_broker.clear();
        self.to_bridge.clear();
        self.subscriptions.clear();
        self.outdate();
        (self.session, self.is_connected) = (Session::new(&["#".into()]), false);
        self.collect();
    }

    fn outdate(&mut self) {
        let first = |name: &String| {
            Some((name.clone(), self.shown(name).into_iter().flatten().next()?.into()))
        };
        self.earlier = self.table.topics().keys().filter_map(first).collect();
        self.heard.clear();
        self.table.outdate();
    }

    fn queue(&mut self, packet: Packet) {
        if self.to_bridge.len() + self.queue_shortfall < QUEUE_PACKETS_MAX {
            self.to_bridge.push_back(packet);
        }
    }

    fn queue_message(&mut self, topic: &str, payload: &str, retain: bool) {
        let message = Publish::new(topic, QoS::AtMostOnce, payload);
        self.queue(Packet::Publish(Publish { retain, ..message }));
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
        match self.to_broker.pop_front() {
            Some(Packet::Subscribe(wish)) if self.refuses_names && wish.filters[0].path != "#" => {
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
                    self.subscriptions.insert(filter.path);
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
                self.heard
                    .extend((message.topic != "cells").then(|| (self.now_ms, message.clone())));
            }
            self.session.handle(packet, self.now_ms).unwrap();
            self.collect();
        }
    }

    pub fn tick(&mut self) {
        self.now_ms += 5000;
        self.session.tick();
        self.collect();
    }

    pub fn list(&mut self) {
        if std::mem::take(&mut self.is_listing) {
            let small = self.retained.iter().filter(|(_, it)| it.len() <= VALUE_BYTES_MAX);
            let names = small.map(|it| it.0.clone()).collect();
            self.session.handle_list((!self.lacks_mqtt5).then_some(names));
            self.collect();
        }
    }

    fn collect(&mut self) {
        for output in std::mem::take(&mut self.session.outputs) {
            match output {
                Output::Send(packet) => self.to_broker.push_back(packet),
                Output::Message(name, bytes, arrival) => _ = self.table.put(&name, &bytes, arrival),
                Output::Flooded => self.outdate(),
                Output::Crowded => self.table.end_present_values(),
                Output::Subscribed => self.is_connected = true,
                Output::Unlisted => self.is_unlisted = true,
                Output::List => self.is_listing = true,
                Output::Silent => self.silences += 1,
            }
        }
    }

    pub fn drain(&mut self) {
        for _ in 0..100_000 {
            if self.to_broker.is_empty() && self.to_bridge.is_empty() && !self.is_listing {
                return;
            }
            self.list();
            self.broker_reads();
            self.bridge_reads();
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

    /// The topic's present value, `before` and `retained`.
    pub fn shown(&self, topic: &str) -> [Option<&str>; 3] {
        let Some(it) = self.table.topics().get(topic) else { return [None; 3] };
        [&it.live, &it.before, &it.retained].map(|it| it.as_ref().map(Payload::as_str))
    }
}
