//! The program as an operator runs it: real processes, sockets and files.

#[path = "../common/mod.rs"]
mod common;

mod archive;
mod commands;
mod copies;
mod datagrams;
mod demotions;
mod disasters;
mod disks;
mod evidence;
mod files;
mod first_logs;
mod followers;
mod formats;
mod guests;
mod host_lists;
mod joining;
mod last_release;
mod mistakes;
mod neighbours;
mod noted_rosters;
mod old_rosters;
mod operators;
mod promotions;
mod ratings;
mod restarts;
mod roles;
mod rosters;
mod slow_members;
mod small_files;
mod status;
mod systemd;
mod totals;
mod twins;
mod upgrades;
mod versions;
mod volatile;
mod way_back;
mod wide;
