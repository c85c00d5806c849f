//! Reads connections in turn, so that no peer can starve another.

use std::collections::VecDeque;

use stillframe_core::message::Lane;
use stillframe_core::roster::SigningKey;

use super::tls::Tls;
use super::{Connection, Fault, Sink, Stage, Transport, hello};

/// The most that one connection may have read from it, and handed on, in one turn.
pub const READ_BYTES: usize = 128 << 10;
const MESSAGES_MAX: usize = 16;

const HELLO_BYTES_MAX: usize = 1024;

/// Connections wait in five lines, which are served in this order.
#[derive(Clone, Copy)]
pub enum Line {
    Control,
    Bulk,
    /// Those with more messages than their last turn took. However many peers flood, they share
    /// one small budget, and the others go ahead of them.
    Backlog,
    /// Handshakes that this node has put work into.
    Opening,
    /// Those that it has only accepted. They get what the others leave, so that a busy node finishes
    /// some handshakes, and does not let all of them time out together.
    Accepted,
}

/// A turn stops serving bulk after this many bytes, and handshakes after this many steps, so that
/// the next control message waits about a millisecond for each.
const BULK_BYTES_MAX: usize = 1 << 20;
pub const OPENINGS_MAX: usize = 16;
/// So many handshakes may begin at each end in any turn, or strangers that never finish would bar
/// the members. Their later steps just fill a turn.
pub const BEGINNINGS_MIN: usize = 4;
const BACKLOGS_MAX: usize = 4;
/// A node that hundreds turn to at once must still get to its own timers between them.
const CONTROLS_MAX: usize = 64;

impl Connection {
    /// Joins the back of its line, if it has anything to do and is not in line already.
    pub(super) fn line_up(&mut self, key: usize, lines: &mut [VecDeque<usize>; 5]) {
        let line = match self.stage {
            Stage::Open(_) if self.stream.has_frame() => Line::Backlog,
            Stage::Open(id) if id.lane == Lane::Control => Line::Control,
            Stage::Open(_) => Line::Bulk,
            _ if self.dialled_for.is_none() && self.heard.is_none() => Line::Accepted,
            _ => Line::Opening,
        };
        let has_input = self.stream.has_input() && self.muted_until.is_none();
        let has_work = has_input || self.stream.can_write();
        if has_work && !std::mem::replace(&mut self.is_in_line, true) {
            lines[line as usize].push_back(key);
        }
    }
}

impl Transport {
    /// Hands `sink` one turn's share of what has arrived.
    pub fn receive(&mut self, sink: &mut impl Sink) {
        let beginnings = self.room_for_handshakes();
        for line in [Line::Control, Line::Bulk, Line::Backlog, Line::Opening, Line::Accepted] {
            let mut bytes = 0;
            for served in 0..self.lines[line as usize].len() {
                let is_spent = match line {
                    Line::Control => served >= CONTROLS_MAX,
                    Line::Bulk => bytes >= BULK_BYTES_MAX,
                    Line::Backlog => served >= BACKLOGS_MAX,
                    Line::Opening => served >= OPENINGS_MAX,
                    Line::Accepted => served >= beginnings,
                };
                let next = if is_spent { None } else { self.lines[line as usize].pop_front() };
                let Some(key) = next else { break };
                bytes += self.serve(key, sink);
            }
        }
        self.hints.drain(..).for_each(|(peer, up)| sink.handle_link(peer, up));
    }

    /// How many handshakes may begin in this turn, beside those that wait for their next step.
    pub(super) fn room_for_handshakes(&self) -> usize {
        OPENINGS_MAX.saturating_sub(self.lines[Line::Opening as usize].len()).max(BEGINNINGS_MIN)
    }

    /// Returns the bytes read.
    fn serve(&mut self, key: usize, sink: &mut impl Sink) -> usize {
        self.connections[key].is_in_line = false;
        if self.pass_to_gateway(key) {
            return 0;
        }
        let held = self.connections[key].stream.held_bytes();
        let outcome = self.read(key, sink);
        let connection = &mut self.connections[key];
        self.inbox_bytes = self.inbox_bytes - held + connection.stream.held_bytes();
        match outcome {
            Ok(bytes) => {
                if connection.stream.can_write() {
                    self.write(key, None);
                }
                if let Some(connection) = self.connections.get_mut(key) {
                    connection.line_up(key, &mut self.lines);
                }
                self.limit_inboxes();
                bytes
            }
            Err(fault) => {
                self.close(key, fault);
                0
            }
        }
    }

    fn read_opening(
        &mut self,
        key: usize,
        holder: &SigningKey,
        sink: &mut impl Sink,
    ) -> Result<(), Fault> {
        if self.connections[key].stage == Stage::Handshake {
            self.prove(key, holder)?;
        }
        let connection = &mut self.connections[key];
        if connection.stage != Stage::Visit {
            let check = |hello: &[u8]| hello::check(&self.directory.cluster, hello);
            if let Some(hello) = connection.stream.take_frame(HELLO_BYTES_MAX, self.now, check)? {
                self.meet(key, holder, &hello, sink)?;
            }
        }
        self.read_visit(key, sink)
    }

    fn read(&mut self, key: usize, sink: &mut impl Sink) -> Result<usize, Fault> {
        let (now, connection) = (self.now, &mut self.connections[key]);
        if connection.muted_until.is_some() {
            return Ok(0);
        }
        let bytes = connection.stream.fill(&mut self.scratch, now)?;
        if bytes > 0 {
            connection.heard = Some(now);
            self.metrics.bytes_received.inc_by(bytes as u64);
        }
        if !matches!(connection.stage, Stage::Open(_))
            && let Some(holder) = Tls::key(&connection.stream.session)
        {
            self.read_opening(key, &holder, sink)?;
        }
        let connection = &mut self.connections[key];
        let Stage::Open(id) = connection.stage else { return Ok(bytes) };
        self.hints.drain(..).for_each(|(peer, up)| sink.handle_link(peer, up));
        let malformed = |error| Fault::Refused(format!("it sent a malformed message: {error}"));
        for _ in 0..MESSAGES_MAX {
            let deliver = |frame: &[u8]| sink.handle_frame(id.peer, frame).map_err(malformed);
            let taken = connection.stream.take_frame(self.directory.frame_bytes_max, now, deliver);
            let Some(mute_for) = taken? else { break };
            self.metrics.messages_received.inc();
            if let Some(wait) = mute_for {
                connection.muted_until = Some(now + wait);
                self.metrics.muted.inc();
                break;
            }
        }
        Ok(bytes)
    }
}
