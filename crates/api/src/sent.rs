//! Remembers the views last sent, so that a scan can list only the slots that changed.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use stillframe_core::NodeId;
use stillframe_core::crypto::Digest;
use stillframe_core::lattice::Seq;
use stillframe_core::members::Members;

use crate::chosen::Chosen;
use crate::shown::{Row, Shown};

/// Costs 16 bytes a slot for each view.
const VIEWS_MAX: usize = 64;

/// The views last sent, by hash and by the slots that were chosen.
#[derive(Default)]
pub(crate) struct SentViews(Mutex<VecDeque<((Digest, Chosen), Held)>>);

/// What a client that holds one view has.
#[derive(Clone)]
pub(crate) struct Held {
    /// One for each slot that was listed.
    versions: Arc<[(Seq, [u8; 8])]>,
    /// The slots that any answer with that view has marked.
    marked: Members,
}

impl Held {
    pub fn of(shown: &Shown) -> Self {
        Self { versions: shown.slots().map(|row| version(&row)).collect(), marked: shown.marked() }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.versions)
    }

    /// Whether `shown` can be sent as changes to this view, which it cannot once slots were added.
    pub fn fits(&self, shown: &Shown) -> bool {
        self.versions.len()
            == shown.chosen().as_ref().map_or(shown.snapshot.view.slots(), |it| it.len())
    }

    /// The rows of `shown` that a client lacks, if it holds the view `held`, which must fit.
    pub fn changes<'a>(held: Option<&Self>, shown: &'a Shown) -> impl Iterator<Item = Row<'a>> {
        Self::changes_from(0, held, shown)
    }

    /// The same, without the slots below `first`.
    pub fn changes_from<'a>(
        first: NodeId,
        held: Option<&Self>,
        shown: &'a Shown,
    ) -> impl Iterator<Item = Row<'a>> {
        let numbers = shown.numbers().enumerate().skip_while(move |(_, slot)| *slot < first);
        let is_new = move |(at, row): &(usize, Row)| !held.is_some_and(|it| it.has(*at, row));
        numbers.map(|(at, slot)| (at, shown.slot(slot))).filter(is_new).map(|(_, row)| row)
    }

    /// A view's id does not fix its marks, so a slot that has one, or may have had, is sent again.
    /// `place` is the row's among those that are shown.
    fn has(&self, place: usize, row: &Row) -> bool {
        let is_marked = row.equivocated || row.lost || self.marked.contains(row.slot);
        self.versions[place] == version(row) && !is_marked
    }
}

/// A slot and seq fix a value (P3), except at a node that has served from a restored backup and then
/// rejoined. The start of the digest tells those values apart.
fn version(row: &Row) -> (Seq, [u8; 8]) {
    (row.seq, *row.digest.0.first_chunk().expect("a digest is longer"))
}

impl SentViews {
    /// Remembers `shown`, and returns the view `held`, if it is known.
    pub fn exchange(&self, shown: &Shown, held: Option<Digest>) -> Option<Held> {
        let mut views = self.0.lock().expect("nothing panics under this lock");
        let (id, .., chosen) = shown.name();
        let (id, held) = ((id, chosen.clone()), held.map(|held| (held, chosen)));
        let held = views.iter().find(|(known, _)| Some(known) == held.as_ref());
        let held = held.map(|(_, held)| held.clone()).filter(|held| held.fits(shown));
        let known =
            views.iter().position(|(known, _)| *known == id).and_then(|at| views.remove(at));
        let mut sent = known.map_or_else(|| Held::of(shown), |(_, sent)| sent);
        sent.marked.extend(shown.marked().iter());
        views.push_front((id, sent));
        views.truncate(VIEWS_MAX);
        held
    }
}
