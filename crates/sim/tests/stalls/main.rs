//! Attacks on caches, queues and message sizes, by at most f liars that never stop.
//!
//! Each test runs an attack and its control, which lacks only the trigger. `--nocapture` prints their
//! simulated times. Liars have the network on their side while they set up, and then it heals.

mod cells;
mod churn;
mod climb;
mod hand_overs;
mod judge;
mod marks;
mod outages;
mod pins;
mod pool;
#[path = "../script/mod.rs"]
mod script;
mod seals;
mod sieges;
mod views;
