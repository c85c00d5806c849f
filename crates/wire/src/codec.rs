//! Turns messages into bytes and back.

use stillframe_kernel::lattice::BODY_BYTES_MAX;
use stillframe_kernel::{Code, Roster, budget, crypto};

use crate::message::MessageKind;
use crate::nat::NatKind;
use crate::note::NoteKind;
use crate::read::ReadKind;
use crate::{Message, Note};

/// No message of any version begins with this byte, so a transport can mark its own frames with it.
pub const NO_KIND: u8 = 0xff;
/// What any slot may add to a message: its three cells in a view or a batch, or a proof against its owner.
const SLOT_BYTES: usize = 256;
/// What a voter's or a follower's may add, with its part of a shard.
pub(crate) const SITE_BYTES: usize = 1536;

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    /// A later release may have sent it. Skip it, and hold nothing against the sender.
    #[error("its kind is unknown")]
    UnknownKind,
    /// No correct member of any release sends this.
    #[error(transparent)]
    Malformed(std::io::Error),
}

impl Message {
    /// The longest message that a correct member of `roster` sends.
    pub fn bytes_max(roster: &Roster) -> usize {
        // A shard of a batch of the largest values is the longest, from about 300 slots up.
        // Among a few voters, a shard has up to half of each guest's entry.
        let needed = Code::new(roster).map_or(usize::MAX, |code| code.needed);
        // A shard is padded by up to a quarter.
        let share = |bytes: usize| (bytes + bytes / 4).div_ceil(needed);
        let sites = roster.listing().seated().count() * SITE_BYTES
            + roster.followers() * share(BODY_BYTES_MAX + 64).max(SITE_BYTES);
        let light = share(roster.light_wave_bytes());
        (1 << 20) + sites + light + (roster.slots() - roster.voters().len()) * SLOT_BYTES
    }

    pub fn encode(&self) -> Vec<u8> {
        crypto::encode(self)
    }

    /// Refuses malformed input, leftover bytes, lists beyond the [`budget`], and the notes in which a node's own transport says
    /// whom it has met. The kernel believes those, so no peer must be able to send one.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let message = budget::decode(bytes).map_err(|error| match is_of_unknown_kind(bytes) {
            true => DecodeError::UnknownKind,
            false => DecodeError::Malformed(error),
        })?;
        if let Self::Handover(note) = Self::bare(&message)
            && matches!(**note, Note::Met(..) | Note::Shown(..))
        {
            return Err(DecodeError::Malformed(std::io::Error::other(
                "no peer may send that note",
            )));
        }
        Ok(message)
    }
}

fn is_of_unknown_kind(bytes: &[u8]) -> bool {
    let bare = match bytes {
        [kind, _, _, _, _, enclosed @ ..] if *kind == MessageKind::Under as u8 => enclosed,
        _ => bytes,
    };
    let [kind, rest @ ..] = bare else { return false };
    match (MessageKind::from_repr(*kind), rest.first().copied()) {
        (None, _) => *kind != NO_KIND,
        (Some(MessageKind::Handover), Some(inner)) => NoteKind::from_repr(inner).is_none(),
        (Some(MessageKind::Read), Some(inner)) => ReadKind::from_repr(inner).is_none(),
        (Some(MessageKind::Nat), Some(inner)) => NatKind::from_repr(inner).is_none(),
        (Some(_), _) => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Enclosed, Nat, Read};

    #[test]
    fn a_message_begins_with_the_number_of_its_kind() {
        let cases: [(Message, &[u8]); 4] = [
            (Message::Subscribe { on: true }.under(7), &[0, 7, 0, 0, 0, 4, 1]),
            (Note::Behind(3).into(), &[1, 1, 3, 0, 0, 0]),
            (Read::Pong(9).into(), &[2, 1, 9, 0, 0, 0, 0, 0, 0, 0]),
            (Message::from(Nat::Testing).under(7), &[25, 1]),
        ];
        for (message, bytes) in cases {
            assert_eq!(message.encode(), bytes);
            assert_eq!(Message::decode(bytes).unwrap(), message);
        }
    }

    #[test]
    fn an_unknown_kind_is_told_from_a_malformed_message() {
        let unknown: [&[u8]; 6] = [
            &[200],
            &[0, 7, 0, 0, 0, 200, 1],
            &[1, 200, 1],
            &[2, 200],
            &[0, 7, 0, 0, 0, 2, 200],
            &[25, 200],
        ];
        for bytes in unknown {
            assert!(matches!(Message::decode(bytes), Err(DecodeError::UnknownKind)), "{bytes:?}");
        }
        let malformed: [&[u8]; 7] =
            [&[], &[NO_KIND], &[0, 200], &[1], &[1, 1, 3], &[4, 200], &[4, 1, 0]];
        for bytes in malformed {
            assert!(matches!(Message::decode(bytes), Err(DecodeError::Malformed(_))), "{bytes:?}");
        }
    }

    #[test]
    fn no_peer_can_say_whom_a_node_has_met() {
        let met = Message::from(Note::Met([1; 32], Default::default()));
        for met in [Message::Under(0, Enclosed(met.clone().into())), met] {
            assert!(matches!(Message::decode(&met.encode()), Err(DecodeError::Malformed(_))));
        }
    }

    #[test]
    fn an_envelope_holds_no_envelope() {
        let once = Message::Subscribe { on: true }.under(1);
        assert_eq!(Message::decode(&once.encode()).unwrap(), once);
        assert!(matches!(Message::decode(&once.under(2).encode()), Err(DecodeError::Malformed(_))));
    }
}
