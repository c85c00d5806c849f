//! Checks the rule of `docs/dev/spec.md` on an ideal store.

mod known_issues;
mod lists;
mod orders;
mod receipts;
mod waves;
mod world;

use stillframe_kernel::NodeId;
use stillframe_kernel::roster::pools::Terms;
use stillframe_reserve::{Amount, Period, Request};

use crate::world::{Call, Step};

const LIMIT: Amount = 10;
const RATING: Amount = 6;

fn terms() -> Terms {
    Terms::new("line", LIMIT, RATING)
}

fn reserve(site: NodeId, period: Period, id: u32, amount: Amount) -> Step {
    Step::Call(Call { site, period, id, request: Request::Reserve { amount, is_repeatable: true } })
}

fn give_back(site: NodeId, period: Period, id: u32, keep: Amount) -> Step {
    Step::Call(Call { site, period, id, request: Request::GiveBack { keep } })
}
