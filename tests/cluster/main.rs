//! The program as an operator runs it: real processes, sockets and files.

#[path = "../common/mod.rs"]
mod common;

mod commands;
mod datagrams;
mod disks;
mod evidence;
mod formats;
mod mistakes;
mod neighbours;
mod old_rosters;
mod restarts;
mod rosters;
mod status;
mod systemd;
mod twins;
mod volatile;
