//! Lets a voter know a light site's entry by a tag, which costs a hundredth of a signature's check (G6).
//!
//! A tag convinces only the voter that it was made for. That is enough, since every seal has a correct
//! voucher. Relays, proofs and voters that get no right tag still go by the signature.

use crate::crypto::Statement;
use crate::lattice::Entry;
use crate::{Held, Kernel, NodeId, Witness};

impl Witness {
    /// The tags of this light site on its own `entry`, for each voter in the order of ids.
    pub(crate) fn tag_for_voters(&self, entry: &Entry) -> Vec<u64> {
        let message = self.tagged_bytes(entry);
        self.roster().voters().iter().map(|voter| self.entry_tag(voter, &message)).collect()
    }

    /// Whatever else is tagged under these keys has another length, or begins otherwise.
    fn tagged_bytes(&self, entry: &Entry) -> [u8; 37] {
        let mut message = [0; 37];
        message[..5].copy_from_slice(b"entry");
        message[5..].copy_from_slice(&Statement::Entry(entry).topic(self.roster()).0);
        message
    }

    fn entry_tag(&self, peer: NodeId, message: &[u8]) -> u64 {
        u64::from_le_bytes(self.mac(peer, message))
    }
}

impl Kernel {
    /// Whether `held` is a light site's, and `tag` its owner's for this member. If so, `held` remembers.
    pub fn check_tag(&self, held: &Held, tag: u64) -> bool {
        let (entry, witness) = (held.entry(), &self.witness);
        let is_right = self.roster.is_light(entry.slot)
            && witness.entry_tag(entry.slot, &witness.tagged_bytes(entry)) == tag;
        is_right.then(|| held.tagged_for.get_or_init(|| (self.roster.digest(), self.me)));
        is_right
    }

    /// Whether it vouches for this entry only once it has checked the signature (G6, H10).
    pub fn must_check_signature(&self, held: &Held) -> bool {
        let Entry { slot, seq, digest } = *held.entry();
        let is_tagged = || held.tagged_for.get() == Some(&(self.roster.digest(), self.me));
        // A seal or a snapshot keeps no light site's signature, and its quorum has vouched for the entry.
        let is_sealed = || self.find(slot, seq, Some(digest)).is_some();
        self.is_wary() || self.roster.is_light(slot) && !is_tagged() && !is_sealed()
    }
}
