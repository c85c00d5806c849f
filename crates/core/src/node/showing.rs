//! Says which snapshots a watch may show, and which rounds no earlier process has shown (R11, R17).

use std::sync::Arc;

use stillframe_kernel::Standing;

use crate::base::Base;
use crate::fetch::Views;
use crate::read::Notices;
use crate::{Output, Snapshot};

#[derive(Default)]
pub(super) struct Showing {
    /// The newest snapshot, while it lacks only a date.
    withheld: Option<Arc<Snapshot>>,
    has_rejoined: bool,
}

impl Showing {
    /// The output for a new snapshot.
    pub fn take(&mut self, base: &Base, notices: &mut Notices, snapshot: Arc<Snapshot>) -> Output {
        let ballot = &snapshot.certificate.ballot;
        notices.dates.note_certificate(base.cx.now, ballot, snapshot.height());
        let (is_past, is_dated) =
            (base.kernel.is_past_earlier_lives(&snapshot), notices.dates.is_dated(ballot));
        self.withheld = (is_past && !is_dated).then(|| snapshot.clone());
        notices.awaits_date = self.withheld.is_some();
        Output::Advanced { snapshot, has_caught_up: is_past && is_dated }
    }

    pub fn advance(&mut self, base: &mut Base, views: &Views, notices: &mut Notices) {
        if !self.has_rejoined && base.kernel.standing() == Standing::Voting {
            self.has_rejoined = true;
            base.cx.outputs.push_back(Output::Rejoined(base.kernel.snapshot().round()));
        }
        let (best, held) = (&views.best(base).ballot, base.kernel.snapshot().height());
        notices.dates.note_certificate(base.cx.now, best, held);
        if let Some(snapshot) =
            self.withheld.take_if(|it| notices.dates.is_dated(&it.certificate.ballot))
        {
            notices.awaits_date = false;
            base.cx.outputs.push_back(Output::Advanced { snapshot, has_caught_up: true });
        }
    }
}
