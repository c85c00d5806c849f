//! Measures the processor time that a node's core really takes, by the event that causes it.

use std::collections::BTreeMap;
use std::time::Duration;

use cpu_time::ThreadTime;
use stillframe_core::crypto::{SecretKeys, hash_of};
use stillframe_core::{Message, Output, Roster, Time};

use crate::process::{Input, Process};

/// For each kind of event, the time that went into it and into the work that it made due.
pub(crate) type Effort = BTreeMap<String, Duration>;

/// A roster like `stand_in`, but with real keys, and those keys.
pub(crate) fn with_real_keys(stand_in: &Roster) -> (Roster, Vec<SecretKeys>) {
    let mut listing = stand_in.listing().clone();
    let seeds = (0..listing.members.len() as u64).map(|id| hash_of("seed", &id));
    let keys = Vec::from_iter(seeds.map(|seed| SecretKeys::from_seed(&seed.0)));
    (0..).zip(&keys).for_each(|(slot, keys)| listing.members[slot].keys = keys.public());
    (Roster::new(listing, None).expect("its keys are sound"), keys)
}

impl Process {
    /// Like a turn, but gives the node one kind of input at a time, and adds each kind's cost to `effort`.
    pub(crate) fn take_timed_turn(&mut self, now: Time, effort: &mut Effort) {
        let mut inputs = std::mem::take(&mut self.inbox).into_iter().peekable();
        loop {
            let cause = inputs.peek().map_or("a timer", cause_of).to_owned();
            self.inbox.extend(std::iter::from_fn(|| inputs.next_if(|it| cause_of(it) == cause)));
            let (began, outputs) = (ThreadTime::now(), self.outbox.len());
            if let Some(machine) = &mut self.machine {
                // A real node has its own copy of every value, which its caches must hold.
                for input in self.inbox.extract_if(.., |it| matches!(it, Input::Message(_))) {
                    let Input::Message(parcel) = input else { continue };
                    let message = Message::decode(&parcel.message.encode()).expect("it is whole");
                    machine.handle_message(self.clock.read(now), parcel.from, message);
                }
            }
            self.handle_inbox(now);
            self.advance(now);
            let cause = match self.outbox[outputs..].iter().find_map(role_of) {
                Some(role) => role.to_owned(),
                None => cause,
            };
            *effort.entry(cause).or_default() += began.elapsed();
            if inputs.peek().is_none() {
                return;
            }
        }
    }
}

fn cause_of(input: &Input) -> &str {
    match input {
        Input::Message(parcel) => &parcel.kind,
        Input::Link(..) => "a link",
        Input::Update(..) => "an update",
        Input::Scan(_) | Input::Cancel(_) => "a scan",
        Input::Synced(_) => "a sync",
    }
}

/// Any event may set off these jobs, so they are known by what they send.
fn role_of(output: &Output) -> Option<&'static str> {
    let Output::Send { message, .. } = output else { return None };
    match message.bare() {
        Message::Bundle(_) => Some("signing and relaying"),
        Message::Cut(_) => Some("cutting"),
        Message::Seal(_) | Message::Certificate(_) => Some("collecting"),
        _ => None,
    }
}
