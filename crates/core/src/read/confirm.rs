//! Scans again for a view whose certificate may rest on a vote that a restored disk forgot (R17).

use super::Board;
use super::dates::POLL_HOLDS_FOR;
use super::scanner::Scanner;
use crate::context::Context;
use crate::lattice::Seq;
use crate::{Output, RequestId};

/// The node's own scan, for an update that is overdue. No driver counts so far.
const OWN: RequestId = RequestId::MAX;
/// Its own scan under a roster that it has just entered (H12).
const FIRST: RequestId = OWN - 1;

#[derive(Default)]
pub(super) struct Confirmations {
    /// The entry that the node's own scan is for.
    own: Option<Seq>,
}

impl Confirmations {
    /// Begins or ends the node's own scan, as the board says.
    pub fn follow(&mut self, cx: &Context, board: &Board, scanner: &mut Scanner) {
        if std::mem::take(&mut board.notices().wants_first_scan) {
            scanner.handle_cancel(FIRST);
            scanner.handle_scan(cx.now, FIRST);
        }
        let wanted = board.notices().unconfirmed;
        if std::mem::replace(&mut self.own, wanted) != wanted {
            scanner.handle_cancel(OWN);
            wanted.inspect(|_| scanner.handle_scan(cx.now, OWN));
        }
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
        if request == FIRST {
            return Some(Output::Wake);
        }
        let is_late = stages.polling + stages.awaiting_view > POLL_HOLDS_FOR;
        if is_late && !board.notices().dates.is_dated(&snapshot.certificate.ballot) {
            scanner.handle_scan(cx.now.saturating_sub(stages.queued), request);
            return None;
        }
        if request == OWN {
            let (seq, mut notices) = (self.own.take()?, board.notices());
            notices.confirmed = notices.unconfirmed.take_if(|it| *it == seq).zip(Some(snapshot));
            return Some(Output::Wake);
        }
        Some(Output::Scanned { request, snapshot, stages })
    }
}
