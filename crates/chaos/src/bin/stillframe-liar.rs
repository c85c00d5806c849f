//! `stillframe-liar`: one node of a test cluster, for runs that span several machines.

use clap::Parser;
use stillframe_chaos::member;

fn main() -> anyhow::Result<()> {
    member::run(member::Args::parse())
}
