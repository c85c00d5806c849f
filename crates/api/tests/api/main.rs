//! The server and the Rust client on real sockets, with each test playing the node's driver.

mod access;
mod ahead;
mod backlog;
mod changes;
mod chosen;
mod confirmed;
mod fences;
mod fixture;
mod floors;
mod http2;
mod late_writes;
mod marks;
mod operations;
mod parts;
mod patience;
mod queues;
mod refusals;
mod rekeyed;
mod reservations;
mod salvages;
mod scrapes;
mod snapshots;
mod stuck;
mod tickets;
mod totals;
