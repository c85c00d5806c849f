//! Owners sign a batch together, so that voters check one signature instead of hundreds (R14).

use crate::calls::{After, Lack, Reply};
use crate::crypto::Digest;
use crate::lattice::{Batch, BatchName};
use crate::message::Wanted;
use crate::{Node, NodeId};

impl Node {
    /// An owner needs only its own part of the batch, which has usually come from near by.
    pub(crate) fn consider_claim(
        &mut self,
        name: &BatchName,
        parts: &[Digest],
    ) -> Result<Reply, Lack> {
        let (me, part) = (self.cx.me, Batch::part_of(self.cx.me));
        let mut places = name.places(self.cx.roster.slots()).ok_or(Lack::Hope)?;
        places.retain(|(slot, _)| Batch::part_of(*slot) == part);
        if Batch::id_of(parts) != name.id || places.iter().all(|(slot, _)| *slot != me) {
            return Ok(Reply::Nothing);
        }
        let held =
            |&(slot, seq): &(NodeId, _)| self.pool.at(slot, seq).map(|held| held.signed.entry);
        let Some(entries) = places.iter().map(held).collect::<Option<Vec<_>>>() else {
            let lacking = places.iter().filter(|place| held(place).is_none());
            let wanted = lacking.map(|&(slot, seq)| Wanted { slot, seq, digest: None });
            return Err(if self.expects_gaps() {
                Lack::Entries(wanted.collect())
            } else {
                Lack::Time
            });
        };
        let is_own = entries.iter().any(|entry| entry.slot == me && self.owner.has_signed(entry));
        let is_in_batch = parts.get(part) == Some(&Batch::hash_part(&entries));
        Ok(if is_own && is_in_batch { Reply::Sign(After::Nothing) } else { Reply::Nothing })
    }
}
