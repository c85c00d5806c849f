//! What a member keeps on disk about rosters. It goes in front of each checkpoint, and
//! of the records that it writes as it takes a bid or closes.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Roster;
use crate::choice::Choice;
use crate::crypto::encode;
use crate::lattice::Certificate;
use crate::roster::SignedChange;

/// No record begins with either of these. The second says that a [`Choice`] follows the header.
const MARK: u8 = 0xff;
const MARK_WITH_CHOICE: u8 = 0xfe;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Header {
    /// They lead to the roster that the records belong to.
    pub changes: Vec<SignedChange>,
    /// What that roster was entered on.
    pub proof: Option<Certificate>,
    /// What the node has closed for (H1).
    pub next: Option<SignedChange>,
    #[borsh(skip)]
    pub choice: Choice,
}

impl Header {
    /// That of a store that has seen nothing of `roster` yet.
    pub fn under(roster: &Roster) -> Self {
        Self { changes: roster.changes().to_vec(), ..Self::default() }
    }

    /// The roster that the records belong to, unless they were made under another first roster.
    pub fn roster(&self, listed: &Arc<Roster>) -> Option<Arc<Roster>> {
        let roster = if self.changes == listed.changes() {
            listed.clone()
        } else {
            Arc::new(listed.replay(&self.changes).ok()?)
        };
        self.next.iter().all(|next| next.change.previous == roster.digest()).then_some(roster)
    }

    /// `record`, behind this header. A store has none until its first roster is to change.
    pub fn encode_with(&self, record: &impl BorshSerialize) -> Vec<u8> {
        if self.choice != Choice::default() {
            encode(&(MARK_WITH_CHOICE, self, &self.choice, record))
        } else if !self.changes.is_empty() || self.next.is_some() {
            encode(&(MARK, self, record))
        } else {
            encode(record)
        }
    }

    pub fn put_before(&self, record: &mut Vec<u8>) {
        record.splice(..0, self.encode_with(&()));
    }

    /// Takes the headers off `records`, and returns the last. If one is unreadable the records are
    /// of no use, and are dropped.
    pub fn take_from(records: &mut Vec<Vec<u8>>) -> Option<Self> {
        let headers = records.iter_mut().filter_map(|record| {
            let (mark, mut rest) = record.split_first()?;
            let header = match *mark {
                MARK => Self::deserialize(&mut rest).ok(),
                MARK_WITH_CHOICE => <(Self, Choice)>::deserialize(&mut rest)
                    .map(|(header, choice)| Self { choice, ..header })
                    .ok(),
                _ => return None,
            };
            record.drain(..record.len() - rest.len());
            Some(header)
        });
        let headers: Option<Vec<_>> = headers.collect();
        if headers.is_none() {
            records.clear();
        }
        headers?.pop()
    }
}
