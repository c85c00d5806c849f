//! Hands the core what peers and clients have sent.

use std::net::IpAddr;
use std::time::Duration;

use stillframe_api::Command;
use stillframe_core::handover::Note;
use stillframe_core::lattice::Equivocation;
use stillframe_core::message::Lane;
use stillframe_core::nat::Nat;
use stillframe_core::roster::SigningKey;
use stillframe_core::{Machine, Message, NodeId, Time, Unpacked};

use super::Driver;
use super::orders::Order;
use crate::post::Parcel;
use crate::reads::ForReads;
use crate::transport::Meeting;

/// The most that the read thread passes on before the core's timers have another turn.
const CROSSED_MAX: usize = 256;

pub enum ForDriver {
    /// One that came by UDP from the holder of that key, and its length.
    Message(SigningKey, Message, usize),
    Meeting(SigningKey, Meeting),
    /// The reader's, which has to go by TCP.
    Parcel(Parcel),
    /// The reader's, which has to go through another member.
    Forward(Vec<NodeId>, Message),
    /// A peer has begun to see this node's datagrams come from an address that is not the roster's.
    Translated,
    /// Datagrams with a peer have left this address, which is its or this node's.
    Moved(IpAddr),
}

impl<P: Machine> Driver<P> {
    pub(super) fn take_from_reads(&mut self, now: Time) {
        for _ in 0..CROSSED_MAX {
            let Some((from, news)) = self.from_reads.take() else { return };
            match news {
                // Datagrams cannot be left unread, as a connection is.
                ForDriver::Message(_, message, _)
                    if message.lane() == Lane::Bulk && self.allowances.is_spent(now, from) =>
                {
                    self.metrics.crowded.inc();
                }
                ForDriver::Message(key, message, length) => {
                    self.deliver_from((from, key), message, length, None);
                }
                ForDriver::Meeting(key, Meeting { progress, is_new_process, .. }) => {
                    self.handle_note(Note::Met(key, progress));
                    self.orders.push(Order::NoteMet { peer: from, is_new_process });
                }
                ForDriver::Parcel(parcel) => self.send_by_tcp(now, parcel, true),
                ForDriver::Forward(to, message) => self.route(now, to, &message),
                ForDriver::Translated => self.router.handle_upheaval(now),
                ForDriver::Moved(left) => self.orders.push(Order::NoteMoved(from, left)),
            }
        }
    }

    /// Takes a message from the holder of `key`. Returns how long it should go unread, if at all.
    pub(super) fn deliver_from(
        &mut self,
        (from, key): (NodeId, SigningKey),
        message: Message,
        length: usize,
        unpacked: Option<Unpacked>,
    ) -> Option<Duration> {
        // The other threads hear of a new roster late, and it may have given the slot to another key.
        self.config.roster.keys(from).filter(|keys| keys.signing == key)?;
        self.deliver(from, message, length, unpacked)
    }

    fn deliver(
        &mut self,
        from: NodeId,
        message: Message,
        length: usize,
        unpacked: Option<Unpacked>,
    ) -> Option<Duration> {
        // A pause may fall within a turn, and R17 must not take a late certificate for a timely one.
        let now = self.clock.now();
        let message = match Nat::of(message) {
            Ok(nat) => {
                let (writer, message) = self.router.handle_message(now, from, nat)?;
                // The relay is not to blame for what it passes on.
                let lane = message.lane();
                if let Some(wait) = self.deliver(writer, message, length, None) {
                    self.router.hush(from, writer, lane, wait);
                }
                return None;
            }
            Err(message) => message,
        };
        let mute_for = self.allowances.note_received(now, from, &message, length);
        if let Message::Survey(survey) = message {
            self.handle_survey(now, from, survey);
        } else if let Message::OldGuests(guests) = message {
            self.requests.inbox.note_old_guests(from, guests);
        } else if let Message::Positions(positions) = message {
            self.requests.inbox.note_positions(from, positions);
        } else if let Message::Health(survey, health) = message {
            self.handle_health(now, from, survey, *health);
        } else if let Message::Confined { roster } = message {
            self.surveys.note_confined(from);
            self.requests.inbox.note_confined(from, roster);
        } else if message.lane() == Lane::Read && !self.has_reader {
            let has_room = self.to_reads.give(from, ForReads::Message(message), length);
            self.metrics.crowded.inc_by((!has_room).into());
        } else if let Some(unpacked) = unpacked {
            self.core.handle_unpacked(now, from, message, unpacked);
        } else {
            self.core.handle_message(now, from, message);
        }
        mute_for
    }

    pub(super) fn handle_link(&mut self, peer: NodeId, up: bool) {
        let now = self.clock.now();
        self.core.handle_link(now, peer, up);
        if up {
            self.router.handle_meeting(now, peer);
        }
    }

    pub(super) fn handle_note(&mut self, note: Note) {
        let roster = &self.config.roster;
        // It may be the site that a pair is to have.
        if let Note::Met(key, _) = note
            && roster.voters().len() <= 2
            && !roster.has_ever_listed(&key)
        {
            self.requests.inbox.note_caller(key);
        }
        self.core.handle_message(self.clock.now(), self.config.me, note.into());
    }

    /// Returns whether more can come.
    pub(super) fn take_commands(&mut self, now: Time) -> bool {
        let (core, me, saved) = (&mut self.core, self.config.me, self.evidence.saved());
        self.requests.take(now, |inbox, command| {
            self.arrival.iter_mut().for_each(|it| it.note(&command));
            match command {
                Command::Update { request, value } => core.handle_update(now, request, value),
                Command::Scan { request } => core.handle_scan(now, request),
                Command::Choose { .. } => unreachable!("a voter holds every slot"),
                Command::Cancel { request } => core.handle_cancel(request),
                Command::Submit(next) => core.handle_message(now, me, Note::Next(next).into()),
                Command::Status { request } => {
                    let mut status = core.status(now);
                    self.surveys.complete(&mut status);
                    let slot = |proof: &Equivocation| proof.0.entry.slot;
                    status
                        .equivocations
                        .retain(|proof| saved.iter().any(|it| slot(it) == slot(proof)));
                    inbox.status(request, status)
                }
            }
        })
    }
}
