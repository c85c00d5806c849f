//! Encodes the newest view while a scan waits for its quorum, since the scan will mostly return it. Late scans share
//! the encoding of theirs.

use std::sync::{Arc, Mutex, MutexGuard};

use stillframe_client::Format;

use crate::encode::Chunks;
use crate::handle::Handle;
use crate::shown::{Name, Shown};

/// A smaller view takes no time to encode, and a larger one too much memory to keep.
pub(crate) const VIEW_BYTES: std::ops::Range<usize> = 64 << 10..4 << 20;

/// The slots that the node has of a view, as they follow an answer's opening.
pub(crate) struct Encoded {
    view: Name,
    pub slots: Vec<u8>,
    /// How many they are. A guest may have only a part of the view.
    pub count: usize,
}

impl Encoded {
    fn of(format: Format, shown: Shown) -> Option<Arc<Self>> {
        let (view, count) = (shown.name(), shown.numbers().count());
        let mut slots = Chunks::new(format, None, shown, None);
        VIEW_BYTES.contains(&slots.remaining()).then(|| {
            let slots = slots.next(usize::MAX).expect("the view is not empty");
            Arc::new(Self { view, slots, count })
        })
    }
}

/// The views that have been encoded, in each format.
#[derive(Clone, Default)]
pub(crate) struct Prepared(Arc<[Mutex<Views>; 2]>);

#[derive(Default)]
struct Views {
    newest: Option<Arc<Encoded>>,
    /// The last other view that an answer began with, which is encoded once a second one does.
    other: Option<(Name, Option<Arc<Encoded>>)>,
}

impl Prepared {
    fn views(&self, format: Format) -> MutexGuard<'_, Views> {
        self.0[format as usize].lock().expect("nothing panics under this lock")
    }

    pub fn get(&self, format: Format, shown: &Shown) -> Option<Arc<Encoded>> {
        let (views, name) = (self.views(format), shown.name());
        let other = views.other.iter().flat_map(|it| &it.1);
        views.newest.iter().chain(other).find(|encoded| encoded.view == name).cloned()
    }

    /// For an answer that begins now. Late ones have views that are no longer the newest, and would each encode theirs.
    pub fn share(&self, format: Format, shown: &Shown) -> Option<Arc<Encoded>> {
        self.get(format, shown).or_else(|| {
            let (other, name) = (&mut self.views(format).other, shown.name());
            let is_second = other.take().is_some_and(|it| it.0 == name);
            let encoded = is_second.then(|| Encoded::of(format, shown.clone())).flatten();
            other.insert((name, encoded)).1.clone()
        })
    }

    /// Runs `scan`, and until it ends encodes each view that is the node's newest.
    pub async fn during<T>(
        &self,
        handle: &Handle,
        format: Format,
        scan: impl Future<Output = T>,
    ) -> T {
        let prepare = async {
            let mut newest = handle.newest();
            loop {
                let shown = newest.borrow_and_update().shown();
                self.prepare(format, shown);
                if newest.changed().await.is_err() {
                    return std::future::pending().await;
                }
            }
        };
        tokio::select! {
            biased;
            outcome = scan => outcome,
            never = prepare => never,
        }
    }

    fn prepare(&self, format: Format, shown: Shown) {
        if self.get(format, &shown).is_some() {
            return;
        }
        let newest = &mut self.views(format).newest;
        *newest = None;
        *newest = Encoded::of(format, shown);
    }
}

#[test]
fn late_answers_with_one_view_share_its_encoding() {
    use stillframe_core::crypto::Digest;
    use stillframe_core::lattice::Version;
    use stillframe_core::{Roster, Snapshot};

    let roster = Roster::stand_in(4, 1).0;
    let [old, new] = [1, 2].map(|seq| {
        let (mut snapshot, value) = (Snapshot::genesis(&roster), vec![1; 60_000]);
        snapshot.view.set(0, Version { seq, digest: Digest::of(&value) });
        snapshot.values.set(0, Some(value.into()));
        snapshot.certificate.ballot.view = snapshot.view.hash();
        Shown::new(snapshot.into(), &[], &roster)
    });
    let prepared = Prepared::default();
    prepared.prepare(Format::Json, new.clone());
    let [first, second, third] = [(); 3].map(|()| prepared.share(Format::Json, &old));
    assert!(first.is_none() && Arc::ptr_eq(&second.unwrap(), &third.unwrap()));
    assert!(prepared.get(Format::Json, &new).is_some());
}
