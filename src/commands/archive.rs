//! `stillframe archive`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use stillframe_archive::Retention;
use stillframe_config::ApiSettings;

use crate::logging;

/// Less could not hold two segments of a large fleet, and is more likely a size with no unit.
const KEEP_BYTES_MIN: ByteSize = ByteSize::mb(1);

#[derive(clap::Args)]
#[command(args_override_self = true)]
pub struct Args {
    /// The archive's own folder, which is made if need be
    #[arg(long)]
    dir: PathBuf,
    /// The client address of the node to record, usually an observer on this machine
    #[arg(long, value_name = "URL", env = "STILLFRAME_NODE")]
    #[arg(default_value = "http://127.0.0.1:7400")]
    node: String,
    /// A file that holds that node's token. The read-only one will do
    #[arg(long, value_name = "FILE", env = "STILLFRAME_TOKEN_FILE")]
    token_file: Option<PathBuf>,
    /// Trust only these PEM certificates for that node, instead of the system's
    #[arg(long, value_name = "FILE", env = "STILLFRAME_CA_FILE")]
    ca_file: Option<PathBuf>,
    /// Keep a view this often, besides those in which claims change
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = duration)]
    every: Duration,
    /// Delete views once they are this old, such as 400days [default: never]
    #[arg(long, value_name = "TIME", value_parser = duration)]
    keep_for: Option<Duration>,
    /// Delete the oldest views once all take more than this, such as 500GB [default: never]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    keep_bytes: Option<u64>,
    /// Where to serve the history. Any address but loopback needs TLS and a token
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7399")]
    listen: SocketAddr,
    /// A file that holds the token which the archive's own clients must show
    #[arg(long, value_name = "FILE")]
    api_token_file: Option<PathBuf>,
    /// The archive's certificate chain, as PEM
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The key of that certificate, as PEM
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    #[command(flatten)]
    log: logging::Options,
    /// Die with this parent process, however it ends
    #[arg(long, hide = true)]
    parent: Option<u32>,
}

fn duration(text: &str) -> Result<Duration> {
    let duration = stillframe_cli::duration(text)?;
    anyhow::ensure!(duration >= Duration::from_millis(1), "it must be at least 1ms");
    Ok(duration)
}

fn size(text: &str) -> Result<u64> {
    let size: ByteSize = text.trim().parse().map_err(anyhow::Error::msg)?;
    anyhow::ensure!(size >= KEEP_BYTES_MIN, "it must be at least 1MB: give a unit, as in 500GB");
    Ok(size.as_u64())
}

pub fn run(args: Args) -> Result<()> {
    let _log = logging::start(&args.log);
    args.parent.map_or(Ok(()), super::node::die_with)?;
    let Args { dir, node, token_file, ca_file, listen, tls_certificate, tls_key, .. } = args;
    // The files are read for each connection, so that a new token needs no restart.
    let connect = move || stillframe_cli::connect(&node, token_file.as_deref(), ca_file.as_deref());
    connect()?;
    let retention = Retention { age: args.keep_for, bytes: args.keep_bytes };
    let token_file = args.api_token_file;
    let api =
        ApiSettings { listen, token_file, tls_certificate, tls_key, ..ApiSettings::default() };
    stillframe_node::serve_routes(api, || {
        let routes = stillframe_archive::start(&dir, connect, args.every, retention)?;
        tracing::info!(%listen, "serving");
        Ok(routes)
    })
}
