//! Checks the rule of `docs/dev/spec.md` on an ideal store.

mod bids;
mod books;
mod calendars;
mod capacity;
mod known_issues;
mod ledgers;
mod limits;
mod lists;
mod marks;
mod model;
mod orders;
mod receipts;
mod restarts;
mod selling;
mod waves;
mod words;
mod world;

use stillframe_kernel::NodeId;
use stillframe_kernel::roster::pools::Terms;
use stillframe_reserve::{Amount, Keep, Leg, Legs, Period};

use crate::world::{Call, Request, Step};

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

/// Each leg has a pool's number, its first period and its amounts.
fn legs(legs: &[(u16, Period, &[Amount])]) -> Legs {
    let leg = |&(pool, from, amounts): &(_, _, &[_])| Leg { pool, from, amounts: amounts.into() };
    Legs::new(legs.iter().map(leg).collect()).unwrap()
}

fn bid(site: NodeId, id: u32, asked: &[(u16, Period, &[Amount])]) -> Step {
    Step::Call(Call { site, period: 0, id, request: Request::Bid(legs(asked)) })
}

fn keep(site: NodeId, id: u32, keep: Keep) -> Step {
    Step::Call(Call { site, period: 0, id, request: Request::Keep(keep) })
}

fn cancel(site: NodeId, id: u32) -> Step {
    keep(site, id, Keep::default())
}
