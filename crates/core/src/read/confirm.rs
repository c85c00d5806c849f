//! Scans again for a view whose certificate may rest on a vote that a restored disk forgot (R17).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::Board;
use super::scanner::Scanner;
use crate::context::Context;
use crate::lattice::Seq;
use crate::roster::number_at;
use crate::{Output, RequestId, Snapshot};

/// The node's own scan, for an update that is overdue. No driver counts so far.
const OWN: RequestId = RequestId::MAX;
/// A poll's answers say nothing of a certificate that comes later than this.
const POLL_HOLDS_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Confirmations {
    /// The entry that the node's own scan is for.
    own: Option<Seq>,
    /// What late polls gave the scans that now wait for another.
    held: BTreeMap<RequestId, Arc<Snapshot>>,
}

impl Confirmations {
    /// Begins or ends the node's own scan, as the board says.
    pub fn follow(&mut self, cx: &Context, board: &Board, scanner: &mut Scanner) {
        let wanted = board.notices().unconfirmed;
        if std::mem::replace(&mut self.own, wanted) != wanted {
            scanner.handle_cancel(OWN);
            wanted.inspect(|_| scanner.handle_scan(cx.now, OWN));
        }
    }

    pub fn handle_cancel(&mut self, request: RequestId) {
        self.held.remove(&request);
    }

    /// What is to go out in place of the scanner's `output`.
    pub fn sift(
        &mut self,
        cx: &Context,
        board: &Board,
        scanner: &mut Scanner,
        output: Output,
    ) -> Option<Output> {
        let Output::Scanned { request, snapshot, stages } = output else { return Some(output) };
        if request == OWN {
            let (seq, mut notices) = (self.own.take()?, board.notices());
            notices.confirmed = notices.unconfirmed.take_if(|it| *it == seq).zip(Some(snapshot));
            return Some(Output::Wake);
        }
        let first = self.held.remove(&request);
        if stages.polling + stages.awaiting_view <= POLL_HOLDS_FOR {
            return Some(Output::Scanned { request, snapshot, stages });
        }
        // On a slow link every poll may be late.
        let is_borne_out = |first: &Arc<Snapshot>| {
            number_at(first.round()) == cx.roster.number() && snapshot.view.covers(&first.view)
        };
        if let Some(snapshot) = first.filter(is_borne_out) {
            return Some(Output::Scanned { request, snapshot, stages });
        }
        self.held.insert(request, snapshot);
        scanner.handle_scan(cx.now.saturating_sub(stages.queued), request);
        None
    }
}
