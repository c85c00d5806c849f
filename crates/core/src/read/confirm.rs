//! The scans that a node makes for its kernel, and for no client (R17, H12).

use super::Board;
use super::scanner::Scanner;
use crate::context::Context;
use crate::lattice::Seq;
use crate::{Output, RequestId};

/// The node's own scan, for an update that is overdue. No driver counts so far.
pub(super) const OWN: RequestId = RequestId::MAX;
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
    pub fn sift(&mut self, board: &Board, scanner: &mut Scanner, output: Output) -> Option<Output> {
        match output {
            Output::Scanned { request: FIRST, .. } => Some(Output::Wake),
            Output::Scanned { request: OWN, .. } => {
                let (view, seq) = (scanner.own_view.take(), self.own.take()?);
                let mut notices = board.notices();
                notices.confirmed = notices.unconfirmed.take_if(|it| *it == seq).zip(view);
                Some(Output::Wake)
            }
            output => Some(output),
        }
    }
}
