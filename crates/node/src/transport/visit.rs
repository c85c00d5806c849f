//! A connection that cannot carry messages: one end does not list the other, or their rosters differ.
//!
//! After the hellos the end that dialled says one word, the other answers with one, and the first
//! hangs up. That is how a node learns of a roster in which it knows no one, or which has no place
//! for it. Nothing else that a visitor sends is read.

use borsh::{BorshDeserialize, BorshSerialize};
use stillframe_core::Roster;
use stillframe_core::crypto::encode;
use stillframe_core::handover::{Note, Progress};
use stillframe_core::kernel::budget;
use stillframe_core::lattice::Certificate;
use stillframe_core::roster::{CHANGE_BYTES_MAX, SignedChange, SigningKey, number_at};

use super::hello::{self, Hello};
use super::lineage::Lineage;
use super::{Fault, Sink, Stage, Transport, history, lineage};

/// Tells a word from the messages that the end that dialled may have sent before it knew better.
const MARK: u8 = stillframe_core::message::NO_KIND;

/// One part of a history and its certificate fit in this, whatever the size of the roster. A stranger's longer
/// frame is of no use, so it is not kept. It may be a true one, sent under a roster that lists both ends.
pub(super) const STRANGER_BYTES_MAX: usize = CHANGE_BYTES_MAX + (64 << 10);

const UNLISTED: &str = "its key is not in this node's roster";
const DISOWNED: &str = "this node's key is not in its roster";

#[derive(BorshSerialize, BorshDeserialize)]
enum Word {
    Nothing,
    /// The recipient's roster has ended.
    Proof(#[borsh(deserialize_with = "budget::list")] Vec<SignedChange>, Box<Certificate>),
    /// Changes for which that has no room. The next visit carries on from them.
    Part(#[borsh(deserialize_with = "budget::list")] Vec<SignedChange>),
    Outline(#[borsh(deserialize_with = "budget::list")] Vec<String>),
}

impl Word {
    /// For the sender of `hello`, whose roster is an earlier one.
    fn leading_to(roster: &Roster, proof: &Certificate, hello: &Hello) -> Self {
        match history::part(roster, hello.lineage.number, hello.ahead) {
            part @ [.., last] if last.change.number < roster.number() => Self::Part(part.into()),
            part => Self::Proof(part.into(), proof.clone().into()),
        }
    }
}

/// A voter's hello to a follower, which has no transport.
pub(crate) struct Visitor(Hello);

impl Visitor {
    /// `None` unless its roster is `own`, or can lead to that or follow from it.
    pub fn of(frame: &[u8], own: &Roster) -> Option<Self> {
        let hello = hello::check(&own.listing().cluster, frame).ok()?;
        Lineage::of(own).agrees_with(&hello.lineage).then_some(Self(hello))
    }

    /// The number of its roster.
    pub fn number(&self) -> u32 {
        self.0.lineage.number
    }

    /// The hello and the word that show it `roster`, which must be a later one.
    pub fn answer(&self, roster: &Roster, proof: &Certificate) -> [Vec<u8>; 2] {
        let (lineage, progress) = (Lineage::of(roster), Progress::UNKNOWN);
        let own = Hello { is_bulk: false, cards: None, lineage, progress, ahead: None };
        let word = Word::leading_to(roster, proof, &self.0);
        [hello::encode(&roster.listing().cluster, own), encode(&(MARK, Some(word)))]
    }
}

pub struct Visit {
    /// What the log will say of the connection.
    pub cause: String,
    visitor: SigningKey,
    is_listed: bool,
    /// Whether this end's word has changes.
    pub bears_changes: bool,
    /// This end's, until it is said.
    word: Option<Word>,
}

impl Transport {
    /// Both hellos have been sent.
    pub(super) fn begin_visit(
        &mut self,
        key: usize,
        visitor: &SigningKey,
        hello: &Hello,
    ) -> Result<(), Fault> {
        // Both lanes are dialled, from both ends, and would all carry the same.
        let mut visits = self.connections.iter().filter_map(|(_, other)| other.visit.as_ref());
        let is_served = visits.any(|it| it.bears_changes && it.visitor == *visitor);
        let (directory, connection) = (&self.directory, &mut self.connections[key]);
        let is_listed = matches!(connection.stage, Stage::Proven(_));
        let word = if directory.lineage.agrees_with(&hello.lineage) {
            let theirs = hello.lineage.number;
            let owed = self.tidings.in_force.as_ref().filter(|_| !is_served);
            let owed = owed.filter(|(it, _)| it.number() > theirs && it.has_ever_listed(visitor));
            owed.map(|(roster, proof)| Word::leading_to(roster, proof, hello))
        } else {
            is_listed.then(|| Word::Outline(lineage::outline(&directory.roster)))
        };
        let cause = match (is_listed, hello.cards) {
            (false, _) => UNLISTED.into(),
            (true, None) => DISOWNED.into(),
            (true, Some(_)) => lineage::difference(&directory.roster, &[]),
        };
        let bears_changes = matches!(word, Some(Word::Part(_) | Word::Proof(..)));
        let mut word = Some(word.unwrap_or(Word::Nothing));
        if let Some(id) = connection.dialled_for {
            let link = &mut self.links[id];
            link.writer = link.writer.filter(|writer| *writer != key).or(link.accepted);
            connection.stream.greet(&encode(&(MARK, word.take())))?;
        }
        connection.stage = Stage::Visit;
        connection.visit =
            Some(Box::new(Visit { cause, visitor: *visitor, is_listed, bears_changes, word }));
        Ok(())
    }

    /// Takes one frame, if one has come.
    pub(super) fn read_visit(&mut self, key: usize, sink: &mut impl Sink) -> Result<(), Fault> {
        let (directory, connection) = (&self.directory, &mut self.connections[key]);
        let Some(visit) = &mut connection.visit else { return Ok(()) };
        let has_dialled = connection.dialled_for.is_some();
        let is_awaited = has_dialled || visit.word.is_some();
        let parse = |frame: &[u8]| match frame {
            _ if !is_awaited => Err(Fault::Closed),
            [MARK, word @ ..] => Ok(budget::decode::<Option<Word>>(word)?),
            _ => Ok(None),
        };
        let (stream, bytes_max) = (&mut connection.stream, directory.frame_bytes_max);
        let unread = STRANGER_BYTES_MAX + 1..=bytes_max;
        let word = match (!visit.is_listed).then(|| stream.skip_frame(unread)).flatten() {
            Some(_) if !is_awaited => return Err(Fault::Closed),
            Some(first) => (first == MARK).then_some(Word::Nothing),
            None => stream.take_frame(bytes_max, self.now, parse)?.flatten(),
        };
        match word {
            None => return Ok(()),
            Some(Word::Proof(last, proof)) => {
                let changes = self.ahead.lead_up_to(last, number_at(proof.ballot.round));
                sink.handle_note(Note::Shown(visit.visitor, changes, *proof));
            }
            Some(Word::Part(part)) => {
                self.ahead.take(&directory.roster, &part);
                self.greeter.0.lock().ahead = self.ahead.digest();
            }
            Some(Word::Outline(theirs)) if visit.is_listed => {
                visit.cause = lineage::difference(&directory.roster, &theirs);
            }
            Some(_) => {}
        }
        if has_dialled {
            return Err(Fault::Closed);
        }
        Ok(connection.stream.greet(&encode(&(MARK, visit.word.take())))?)
    }
}
