//! Finds out that two processes hold one key, whether or not either writes its slot.
//!
//! Each process has a random **life**, and shows peers a **card** that names it. A peer hands each
//! card back at that member's next connection, so twins get each other's. The elder then adds the
//! younger's life to its card. A process that gets back its own life on another's card knows that
//! the other ran after it began. Only the key makes cards, so no peer can stop a node that has no twin.

use std::collections::HashMap;
use std::time::{SystemTime, UNIX_EPOCH};

use stillframe_config::keys::random;
use stillframe_core::NodeId;
use stillframe_core::crypto::SecretKeys;

/// The time at which a process began, then random bytes. A wrong clock only changes which twin stops.
type Life = [u8; LIFE_BYTES];
const LIFE_BYTES: usize = 24;

/// A life, the younger life that it has met or zeros, and a keyed hash of both.
pub type Card = [u8; CARD_BYTES];
pub const CARD_BYTES: usize = 2 * LIFE_BYTES + blake3::OUT_LEN;

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "another process is signing for slot {0} with this node's key, and began before this one: \
     stop the copy, or replace the key if it was stolen"
)]
pub struct Twin(NodeId);

pub struct Twins {
    me: NodeId,
    key: [u8; 32],
    life: Life,
    younger: Life,
    /// The card that each peer showed last.
    held: HashMap<NodeId, Card>,
    /// The life that each peer showed last by UDP.
    in_session: HashMap<NodeId, Life>,
    has_elder: bool,
}

impl Twins {
    pub fn new(me: NodeId, keys: &SecretKeys) -> Self {
        let began = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let mut life: Life = random();
        life[..8].copy_from_slice(&(began.as_micros() as u64).to_be_bytes());
        let key = blake3::derive_key("stillframe twin card key", &keys.signing_secret());
        let (younger, held, in_session) = Default::default();
        Self { me, key, life, younger, held, in_session, has_elder: false }
    }

    /// This process's card, and the one that goes back to `peer`.
    pub fn cards_for(&self, peer: NodeId) -> [Card; 2] {
        let mut own = [0; CARD_BYTES];
        let (lives, tag) = own.split_at_mut(2 * LIFE_BYTES);
        lives.copy_from_slice([self.life, self.younger].as_flattened());
        tag.copy_from_slice(blake3::keyed_hash(&self.key, lives).as_bytes());
        [own, self.held.get(&peer).copied().unwrap_or([0; CARD_BYTES])]
    }

    /// Takes what `peer` made with [`Twins::cards_for`]. Returns whether it is another process than
    /// the last that spoke for that member.
    pub fn handle_cards(&mut self, peer: NodeId, [theirs, returned]: [Card; 2]) -> bool {
        let (lives, tag) = returned.split_at(2 * LIFE_BYTES);
        if blake3::keyed_hash(&self.key, lives) == *tag {
            let (life, younger) = lives.split_at(LIFE_BYTES);
            self.has_elder |= younger == self.life;
            if life > &self.life[..] {
                self.younger.copy_from_slice(life);
            }
        }
        let last = self.held.insert(peer, theirs);
        last.is_some_and(|last| last[..LIFE_BYTES] != theirs[..LIFE_BYTES])
    }

    /// Notes that `card` opens a session by UDP, and says whether the peer's earlier ones are another
    /// process's. That holds even if TCP has met this process first.
    pub fn begin_session(&mut self, peer: NodeId, card: &Card) -> bool {
        let life = *card.first_chunk().expect("a card begins with a life");
        self.in_session.insert(peer, life).is_some_and(|last| last != life)
    }

    pub fn check(&self) -> Result<(), Twin> {
        if self.has_elder { Err(Twin(self.me)) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A process of member `me` that began at `time`.
    fn process(me: NodeId, time: u8) -> Twins {
        let mut process = Twins::new(me, &SecretKeys::from_seed(&[me as u8; 32]));
        process.life[0] = time;
        process
    }

    fn meet(one: &mut Twins, other: &mut Twins) {
        let (to_other, to_one) = (one.cards_for(other.me), other.cards_for(one.me));
        other.handle_cards(one.me, to_other);
        one.handle_cards(other.me, to_one);
    }

    #[test]
    fn one_peer_is_enough_to_stop_the_younger_twin_only() {
        let (mut peer, mut elder, mut younger) = (process(0, 1), process(1, 1), process(1, 2));
        for _ in 0..3 {
            meet(&mut peer, &mut elder);
            meet(&mut peer, &mut younger);
        }
        meet(&mut peer, &mut elder);
        assert!(younger.check().is_err() && elder.check().is_ok());
    }

    #[test]
    fn no_card_of_an_earlier_process_stops_a_node_whatever_the_clock_did() {
        let (mut peer, mut cards) = (process(0, 1), Vec::new());
        for time in [5, 7, 2, 2, 9, 1] {
            let mut node = process(1, time);
            for _ in 0..3 {
                meet(&mut peer, &mut node);
                for card in cards.clone() {
                    node.handle_cards(0, [card, card]);
                    cards.extend(Some(node.cards_for(0)[0]).filter(|own| !cards.contains(own)));
                }
                cards.push(node.cards_for(0)[0]);
            }
            assert!(node.check().is_ok());
        }
    }

    #[test]
    fn twins_never_keep_sessions_side_by_side_whichever_way_they_were_met_first() {
        let (mut peer, elder, mut younger) = (process(0, 1), process(1, 1), process(1, 2));
        assert!(!peer.begin_session(1, &elder.cards_for(0)[0]));
        meet(&mut peer, &mut younger);
        assert!(peer.begin_session(1, &younger.cards_for(0)[0]));
        assert!(!peer.begin_session(1, &younger.cards_for(0)[0]));
    }

    #[test]
    fn another_member_cannot_make_a_card() {
        let (mut liar, mut node) = (process(0, 1), process(1, 2));
        liar.younger = node.life;
        node.handle_cards(0, [liar.cards_for(1)[0]; 2]);
        assert!(node.check().is_ok());
    }
}
