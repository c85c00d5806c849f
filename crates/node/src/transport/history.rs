//! Carries a long run of changes to a node that has missed them, one part in each visit (H7).

use stillframe_core::Roster;
use stillframe_core::crypto::Digest;
use stillframe_core::roster::SignedChange;

/// Every member may be sending the same part over one thin link. A larger change goes alone.
const PART_BYTES_MAX: usize = 32 << 10;

/// The next changes of `roster` for a node that is under roster `number`, and holds those up to `ahead`.
pub fn part(roster: &Roster, number: u32, ahead: Option<Digest>) -> &[SignedChange] {
    let held = roster.digests().position(|it| Some(it) == ahead).unwrap_or(0);
    let (rest, mut bytes) = (&roster.changes()[held.max(number as usize)..], 0);
    let fitting = rest.iter().take_while(|change| {
        let is_first = bytes == 0;
        bytes += borsh::object_length(change).expect("a change can be encoded");
        is_first || bytes <= PART_BYTES_MAX
    });
    &rest[..fitting.count()]
}

/// What the parts so far make of the node's roster. Only the operator can add to it.
#[derive(Default)]
pub struct Ahead(Option<Roster>);

impl Ahead {
    pub fn digest(&self) -> Option<Digest> {
        self.0.as_ref().map(Roster::digest)
    }

    /// A part that follows `own` and is not held replaces what is, which may be a withdrawn rival.
    pub fn take(&mut self, own: &Roster, part: &[SignedChange]) {
        let (Some(first), Some(last)) = (part.first(), part.last()) else { return };
        let is_held = self.0.iter().flat_map(Roster::changes).any(|it| it == last);
        let base = self.0.iter().chain([own]).find(|it| it.digest() == first.change.previous);
        if let Some(next) = base.filter(|_| !is_held).and_then(|base| base.follow(part).ok()) {
            self.0 = Some(next);
        }
    }

    /// `last`, the part that ends at roster `number`, after the held changes that lead to it.
    pub fn lead_up_to(&self, last: Vec<SignedChange>, number: u32) -> Vec<SignedChange> {
        let before = number.saturating_sub(last.len() as u32) as usize;
        let end = last.first().map(|it| it.change.previous);
        let leads_there = |it: &&Roster| end.is_none() || it.digests().nth(before) == end;
        let held = self.0.iter().filter(leads_there).flat_map(Roster::changes).take(before);
        held.cloned().chain(last).collect()
    }
}
