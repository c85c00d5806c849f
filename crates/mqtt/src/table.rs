//! What the bridge has received of each topic. It has no I/O and no clock.
//!
//! MQTT gives a retained copy no time, and says nothing of what a client has missed. So the table
//! never decides whether such a copy is newer than an earlier message. It keeps the two apart.

use stillframe_client::wire::VALUE_BYTES_MAX;

use crate::value::{Payload, Topic, Topics, size};

/// Far more than a slot holds, so that small messages still get in among many large ones.
const BYTES_MAX: usize = 64 * VALUE_BYTES_MAX;

/// How a message came.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Arrival {
    Live {
        at_ms: u64,
    },
    /// In answer to a subscription. With `after_backlog`, the broker may have dropped live ones.
    Retained {
        after_backlog: bool,
    },
}

/// A message of so many bytes was not kept.
pub(crate) struct TooLarge(pub usize);

#[derive(Default)]
pub(crate) struct Table {
    topics: Topics,
    bytes: usize,
}

impl Table {
    pub fn topics(&self) -> &Topics {
        &self.topics
    }

    /// A message that is too large still ends its topic's present value.
    pub fn put(&mut self, name: &str, bytes: &[u8], arrival: Arrival) -> Result<(), TooLarge> {
        let payload = (bytes.len() <= VALUE_BYTES_MAX).then(|| Payload::new(bytes));
        let old = self.topics.get(name);
        let new = match arrival {
            Arrival::Live { at_ms } => {
                payload.map(|it| Topic { at_ms: Some(at_ms), live: Some(it), ..Topic::default() })
            }
            Arrival::Retained { after_backlog } => {
                // Unless the broker has dropped some, every message since the first subscription came live.
                let live = old.and_then(|it| it.live.as_ref());
                if live.is_some() && (!after_backlog || live == payload.as_ref()) {
                    let is_retained = live == payload.as_ref();
                    self.topics.entry(name.into()).and_modify(|it| it.is_retained = is_retained);
                    return Ok(());
                }
                // A `before` with no time is an earlier retained copy, which this one replaces.
                let dated = old.filter(|it| it.at_ms.is_some()).and_then(Topic::to_earlier);
                payload.map(|it| Topic { retained: Some(it), ..dated.unwrap_or_default() })
            }
        };
        let room = (BYTES_MAX + old.map_or(0, |it| size(name, it))).saturating_sub(self.bytes);
        let new_bytes = new.as_ref().map_or(bytes.len(), |it| size(name, it));
        match new.filter(|_| new_bytes <= room) {
            Some(new) => {
                self.set(name, Some(new));
                Ok(())
            }
            None => {
                self.set(name, old.and_then(Topic::to_earlier));
                Err(TooLarge(new_bytes))
            }
        }
    }

    /// Moves every topic's message under `before`.
    pub fn outdate(&mut self) {
        self.rewrite(|topic| topic.to_earlier());
    }

    /// Moves every present value under `before`, and leaves the retained copies.
    pub fn end_present_values(&mut self) {
        self.rewrite(|topic| match &topic.live {
            Some(live) => {
                let retained = topic.is_retained.then(|| live.clone());
                Some(Topic { retained, ..topic.to_earlier()? })
            }
            None => Some(topic),
        });
    }

    /// Takes what an earlier run has left. The result is the same before and after any messages.
    pub fn inherit(&mut self, saved: &Topics) {
        for (name, earlier) in saved {
            let merged = match self.topics.get(name) {
                None => earlier.clone(),
                Some(own) if own.at_ms.is_none() && earlier.at_ms.is_some() => {
                    Topic { retained: own.retained.clone(), ..earlier.clone() }
                }
                Some(_) => continue,
            };
            self.set(name, Some(merged));
        }
    }

    pub fn forget_inherited(&mut self) {
        self.rewrite(|topic| if topic.is_inherited { topic.to_current() } else { Some(topic) });
    }

    /// Of the topics that are not `in_slot`, only a slot's worth of the shortest wait for room.
    pub fn trim(&mut self, in_slot: impl Fn(&str) -> bool) {
        let outside = self.topics.iter().filter(|(name, _)| !in_slot(name));
        let mut outside = Vec::from_iter(outside.map(|(name, it)| {
            (it.is_cleared(), it.to_current().is_none(), size(name, it), name.clone())
        }));
        outside.sort_unstable();
        let mut bytes = 0;
        for (is_cleared, _, size, name) in outside {
            bytes += size;
            if is_cleared || bytes > VALUE_BYTES_MAX {
                self.set(&name, None);
            }
        }
    }

    fn rewrite(&mut self, change: impl Fn(Topic) -> Option<Topic>) {
        for (name, topic) in std::mem::take(self).topics {
            self.set(&name, change(topic));
        }
    }

    fn set(&mut self, name: &str, topic: Option<Topic>) {
        self.bytes += topic.as_ref().map_or(0, |it| size(name, it));
        let old = match topic {
            Some(topic) => self.topics.insert(name.into(), topic),
            None => self.topics.remove(name),
        };
        self.bytes -= old.map_or(0, |it| size(name, &it));
    }
}
