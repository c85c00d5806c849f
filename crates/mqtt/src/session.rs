//! What the bridge says to a broker over one connection. It has no I/O and no clock.
//!
//! It subscribes to every filter, and again after a [backlog](crate::backlog), which fetches the retained
//! copies of what the broker may have dropped. Topics that a [listing](crate::listing) finds are fetched by name.
//! A dropped message may leave no copy, so after a flood nothing that has come is taken for the newest.
//!
//! Call `tick` and the handlers, and empty `outputs` after each.

use anyhow::{Result, ensure};
use bytes::Bytes;
use rumqttc::{Packet, Publish, QoS, Subscribe, SubscribeFilter, SubscribeReasonCode, Unsubscribe};
use stillframe_client::wire::VALUE_BYTES_MAX;

use crate::backlog::{Backlog, Queue};
use crate::filter;
use crate::link::client_id;
use crate::table::Arrival;

/// Some brokers take no more filters in one subscription. So few answers also make no backlog.
const BATCH_NAMES_MAX: usize = 8;
/// What retained copies may cost in a tick, beyond as many bytes as the live messages take.
const RETAINED_BYTES_A_TICK: usize = 64 << 10;
const FIRST_ID: u16 = 1;

pub(crate) enum Output {
    Send(Packet),
    /// Begin a listing, and pass its end to [`Session::handle_list`].
    List,
    Subscribed,
    Message(String, Bytes, Arrival),
    /// Any message so far may have been replaced by one that the broker has dropped.
    Flooded,
    /// So may any live one, behind retained copies. Fetching those again would only fill the queue again.
    Crowded,
    /// Retained copies may be missing, and cannot be fetched by name.
    Unlisted,
    /// A connection's first tick has brought no message. Mosquitto grants a filter that it forbids, and sends nothing.
    Silent,
}

#[derive(Default)]
pub(crate) struct Session {
    pub outputs: Vec<Output>,
    filters: Vec<String>,
    last_id: u16,
    is_subscribed: bool,
    /// A message has come, or it has been said that none has.
    has_broken_silence: bool,
    backlog: Backlog,
    has_had_backlog: bool,
    /// The messages since the last answer to a ping, and the live ones among them.
    unanswered: Queue,
    unanswered_live: Queue,
    probe: Option<Probe>,
    needs_refetch: bool,
    has_refetched_this_tick: bool,
    /// What retained copies have cost, less what has been earned since.
    owed_bytes: usize,
    has_had_oversized: bool,
    has_listed: bool,
    listed: Vec<String>,
    /// The listed names that have yet to be fetched.
    due: Vec<String>,
    batch: Option<Batch>,
}

/// A request whose answer comes behind all that a flood has queued.
struct Probe {
    id: u16,
    /// Live messages alone were a flood.
    is_live: bool,
}

/// Names that are subscribed to, until the broker has granted that. MQTT does not order the answers
/// to two requests, so the second is sent only after the answer to the first.
struct Batch {
    id: u16,
    names: Vec<String>,
    has_seen_tick: bool,
}

impl Session {
    pub fn new(filters: &[String]) -> Self {
        let filters = filter::widest(filters);
        let mut session = Self { filters: filters.clone(), ..Self::default() };
        session.subscribe(&filters);
        session
    }

    /// Fails if the broker refuses one of the filters.
    pub fn handle(&mut self, packet: Packet, now_ms: u64) -> Result<()> {
        match packet {
            Packet::Publish(message) => self.handle_message(message, now_ms),
            Packet::SubAck(answer) if answer.pkid == FIRST_ID && !self.is_subscribed => {
                for (filter, code) in self.filters.iter().zip(answer.return_codes) {
                    let is_taken = code != SubscribeReasonCode::Failure;
                    ensure!(is_taken, "the broker does not let this user subscribe to {filter:?}");
                }
                self.is_subscribed = true;
                self.outputs.push(Output::Subscribed);
            }
            Packet::SubAck(answer) => {
                if let Some(batch) = self.batch.take_if(|it| it.id == answer.pkid) {
                    self.end_batch(batch.names, &answer.return_codes);
                }
            }
            Packet::PingResp => {
                self.backlog.note_answer();
                if self.unanswered.is_flood() {
                    self.begin_probe();
                } else if self.probe.is_none() {
                    self.refetch();
                }
                (self.unanswered, self.unanswered_live) = Default::default();
            }
            Packet::UnsubAck(answer) => {
                if let Some(probe) = self.probe.take_if(|it| it.id == answer.pkid) {
                    self.report_flood(probe.is_live);
                    self.refetch();
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// There are no `names` if the listing has failed.
    pub fn handle_list(&mut self, names: Option<Vec<String>>) {
        self.has_listed = true;
        self.outputs.extend(names.is_none().then_some(Output::Unlisted));
        self.listed = names.unwrap_or_default();
        self.due = self.listed.clone();
        self.begin_batch();
    }

    /// Call it every few seconds. Its ping keeps the connection alive.
    pub fn tick(&mut self) {
        if !std::mem::replace(&mut self.has_broken_silence, true) {
            self.outputs.push(Output::Silent);
        }
        self.owed_bytes = self.owed_bytes.saturating_sub(RETAINED_BYTES_A_TICK);
        self.has_refetched_this_tick = false;
        // A full queue drops the broker's answers too.
        if let Some(lost) = self.batch.take_if(|it| std::mem::replace(&mut it.has_seen_tick, true))
        {
            self.due.extend(lost.names);
            self.begin_batch();
        }
        self.backlog.tick();
        if self.probe.is_some() || self.unanswered.is_flood() {
            self.begin_probe();
        }
        self.ping();
        self.refetch();
    }

    fn handle_message(&mut self, message: Publish, now_ms: u64) {
        let (bytes, is_live) = (message.size(), !message.retain);
        self.has_broken_silence = true;
        self.owed_bytes =
            if is_live { self.owed_bytes.saturating_sub(bytes) } else { self.owed_bytes + bytes };
        self.has_had_oversized |= !is_live && message.payload.len() > VALUE_BYTES_MAX;
        self.unanswered.add(bytes);
        if is_live {
            self.unanswered_live.add(bytes);
        }
        if let Some(was_live) = self.backlog.note_message(bytes, is_live) {
            self.has_had_backlog = true;
            // Retained copies that are a backlog by themselves would only be one again.
            self.needs_refetch |= was_live;
            if self.has_had_oversized && !std::mem::replace(&mut self.has_listed, true) {
                self.outputs.push(Output::List);
            }
        }
        if self.backlog.needs_ping() {
            self.ping();
        }
        let arrival = if is_live {
            Arrival::Live { at_ms: now_ms }
        } else {
            Arrival::Retained { after_backlog: self.has_had_backlog }
        };
        self.outputs.push(Output::Message(message.topic, message.payload, arrival));
    }

    /// The full queue may have held more than has been read. Pings have no ids, so its end is found
    /// by giving up a name that was never subscribed to.
    fn begin_probe(&mut self) {
        let is_live =
            self.unanswered_live.is_flood() || self.probe.as_ref().is_some_and(|it| it.is_live);
        self.report_flood(is_live);
        let request = Unsubscribe { pkid: self.next_id(), topics: vec![client_id()] };
        self.probe = Some(Probe { id: request.pkid, is_live });
        self.outputs.push(Output::Send(Packet::Unsubscribe(request)));
    }

    fn report_flood(&mut self, is_live: bool) {
        self.needs_refetch |= is_live;
        self.outputs.push(if is_live { Output::Flooded } else { Output::Crowded });
    }

    /// Asks for the retained copies again, if a backlog calls for that and the budget allows it.
    fn refetch(&mut self) {
        if self.needs_refetch && self.owed_bytes == 0 && !self.has_refetched_this_tick {
            (self.needs_refetch, self.has_refetched_this_tick) = (false, true);
            self.subscribe(&self.filters.clone());
            if self.due.is_empty() {
                self.due = self.listed.clone();
            }
            self.begin_batch();
        }
    }

    fn begin_batch(&mut self) {
        if self.batch.is_none() && !self.due.is_empty() {
            let names = self.due.split_off(self.due.len().saturating_sub(BATCH_NAMES_MAX));
            self.batch = Some(Batch { id: self.subscribe(&names), names, has_seen_tick: false });
        }
    }

    fn end_batch(&mut self, mut topics: Vec<String>, codes: &[SubscribeReasonCode]) {
        topics.retain(|name| !self.filters.contains(name));
        if !topics.is_empty() {
            let unsubscribe = Unsubscribe { pkid: self.next_id(), topics };
            self.outputs.push(Output::Send(Packet::Unsubscribe(unsubscribe)));
        }
        if codes.contains(&SubscribeReasonCode::Failure) {
            // Its rules allow the filters, but not a topic's own name.
            self.handle_list(None);
        }
        self.begin_batch();
    }

    /// Returns the request's id.
    fn subscribe(&mut self, filters: &[String]) -> u16 {
        // Only the newest message counts, so none is worth sending twice.
        let wish = |filter: &String| SubscribeFilter::new(filter.clone(), QoS::AtMostOnce);
        let (pkid, filters) = (self.next_id(), filters.iter().map(wish).collect());
        self.outputs.push(Output::Send(Packet::Subscribe(Subscribe { pkid, filters })));
        pkid
    }

    fn ping(&mut self) {
        self.backlog.note_ping();
        self.outputs.push(Output::Send(Packet::PingReq));
    }

    fn next_id(&mut self) -> u16 {
        self.last_id = self.last_id % u16::MAX + 1;
        self.last_id
    }
}

#[cfg(test)]
mod model;
#[cfg(test)]
mod seeds;
#[cfg(test)]
mod tests;
