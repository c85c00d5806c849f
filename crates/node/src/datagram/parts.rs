//! Puts one peer's split messages together.

use stillframe_core::Time;

use super::wire::{Index, PARTS_MAX};

/// Two threads' messages interleave, and the network may reorder them.
const UNFINISHED_MAX: usize = 4;
const KEPT_FOR: Time = Time::from_secs(1);

/// A session, and the nonce of the message's first part.
pub type Name = (Index, u64);

struct Unfinished {
    name: Name,
    began: Time,
    parts: Vec<Option<Vec<u8>>>,
}

#[derive(Default)]
pub struct Parts(Vec<Unfinished>);

impl Parts {
    /// Takes part number `at` of `count`. Returns the message if that was its last.
    pub fn add(
        &mut self,
        now: Time,
        name: Name,
        (at, count): (usize, usize),
        part: &[u8],
    ) -> Option<Vec<u8>> {
        if count > PARTS_MAX {
            return None;
        }
        let place = self.0.iter().position(|it| it.name == name).unwrap_or_else(|| {
            if self.0.len() == UNFINISHED_MAX {
                self.0.remove(0);
            }
            self.0.push(Unfinished { name, began: now, parts: vec![None; count] });
            self.0.len() - 1
        });
        let parts = &mut self.0[place].parts;
        *parts.get_mut(at)? = Some(part.to_vec());
        let message = Option::<Vec<_>>::from_iter(parts.iter().map(Option::as_deref))?.concat();
        self.0.remove(place);
        Some(message)
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|it| now < it.began + KEPT_FOR);
    }
}
