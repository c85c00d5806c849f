//! Opens sessions: a hello, a reply, and the first data, which shows that the hello was no replay.

use stillframe_config::keys::random;
use stillframe_core::{NodeId, Time};

use super::peer::{Attempt, Offer, Peer};
use super::session::Session;
use super::socket::Ends;
use super::wire::{Header, Index, Kind};
use super::{Host, Local};

/// Makes a hello as long as its reply, which has the replier's index in this place.
const PADDING: [u8; size_of::<Index>()] = [0; _];
const FOR_ATTEMPTS: usize = 2;

impl Local {
    /// A peer that has spent its own budget shares one with all such peers.
    fn affords(&mut self, now: Time, peer: &mut Peer, purpose: usize) -> bool {
        let affords = peer.budgets[purpose].take(now) || self.spare_handshakes[purpose].take(now);
        self.metrics.handshakes.inc_by(affords.into());
        affords
    }

    pub(super) fn send_hello(
        &mut self,
        now: Time,
        (id, peer): (NodeId, &mut Peer),
        to: Ends,
        host: &mut impl Host,
    ) -> Option<()> {
        if peer.attempt.is_none() && self.affords(now, peer, FOR_ATTEMPTS) {
            let (mut state, greeting) = (self.noise.start(id, &peer.keys, true), host.greeting(id));
            let message = [&PADDING, &state.write(&self.noise.keys, &greeting)?[..]].concat();
            let index = Index::from_le_bytes(random());
            peer.attempt = Some(Attempt { state, index, greeting, message });
        }
        let (key, attempt) = (peer.pair_key(&self.noise), peer.attempt.as_ref()?);
        let number = (self.began + now).as_micros() as u64;
        let header =
            Header { kind: Kind::Hello, from: self.noise.me, index: attempt.index, number };
        self.batch.push(to, &key.seal(header, &attempt.message));
        Some(())
    }

    /// `body` has a right tag, as in [`Local::handle_reply`].
    pub(super) fn handle_hello(
        &mut self,
        now: Time,
        peer: &mut Peer,
        (header, body, source): (Header, &[u8], Ends),
        host: &mut impl Host,
    ) -> Option<()> {
        let class = usize::from(header.number <= peer.latest_hello);
        peer.latest_hello = peer.latest_hello.max(header.number);
        let is_its = |session: &Session| session.cipher.their_index == header.index;
        if peer.sessions.iter().any(is_its) {
            return Some(());
        }
        if !peer.offers.iter().flatten().any(|offer| is_its(&offer.session)) {
            self.affords(now, peer, class).then_some(())?;
            let mut state = self.noise.start(header.from, &peer.keys, false);
            let greeting = state.read(body.get(PADDING.len()..)?)?;
            host.accepts(&greeting).then_some(())?;
            let (index, message) =
                (random(), state.write(&self.noise.keys, &host.greeting(header.from))?);
            let reply = [&index, &message[..]].concat();
            let session =
                Session::new(state, self.noise.me, Index::from_le_bytes(index), header.index);
            peer.offers[class] = Some(Offer { session, greeting, reply, made_at: now });
        }
        let key = peer.pair_key(&self.noise);
        let offer = peer.offers.iter().flatten().find(|offer| is_its(&offer.session))?;
        if offer.reply.len() <= body.len() {
            let header = Header { kind: Kind::Reply, from: self.noise.me, ..header };
            self.batch.push(source, &key.seal(header, &offer.reply));
        } else {
            // The source is unproven, and must not get more than it sent. So this end calls.
            peer.needs_session = true;
            peer.path.is_wanted.set(true);
        }
        Some(())
    }

    pub(super) fn handle_reply(
        &mut self,
        now: Time,
        peer: &mut Peer,
        (header, body, source): (Header, &[u8], Ends),
        host: &mut impl Host,
    ) -> Option<()> {
        let (their_index, message) = body.split_first_chunk()?;
        let mut attempt = peer.attempt.take_if(|attempt| attempt.index == header.index)?;
        let greeting = attempt.state.read(message)?;
        host.accepts(&greeting).then_some(())?;
        // The hello may be older than the peer's process, which must be told only what still holds.
        if attempt.greeting != host.greeting(header.from) {
            return self.send_hello(now, (header.from, peer), source, host);
        }
        let their_index = Index::from_le_bytes(*their_index);
        let session = Session::new(attempt.state, self.noise.me, attempt.index, their_index);
        // A reply has the number of its hello, which is the time.
        let round_trip = (self.began + now).saturating_sub(Time::from_micros(header.number));
        self.meet(now, (header.from, peer), (session, source), (&greeting, round_trip), host);
        peer.path.signal(true, &mut self.batch);
        Some(())
    }

    pub(super) fn meet(
        &mut self,
        now: Time,
        (id, peer): (NodeId, &mut Peer),
        (session, source): (Session, Ends),
        (greeting, round_trip): (&[u8], Time),
        host: &mut impl Host,
    ) {
        // The last process is dead, or else a twin, which will shake hands again and be found out.
        if host.handle_meeting(id, peer.keys.signing, greeting, round_trip) {
            peer.sessions.clear();
        }
        peer.note_move(now, source).into_iter().for_each(|left| host.handle_move(id, left));
        peer.adopt(now, session, source);
        peer.send_held(now, &mut self.batch);
    }
}
