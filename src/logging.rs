//! A node's log, which goes to standard error and never makes the node wait.

use tracing::level_filters::LevelFilter;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};

/// Further lines are dropped while standard error is blocked.
const LINES_WAITING_MAX: usize = 1024;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    /// One object a line
    Json,
}

#[derive(clap::Args)]
pub struct Options {
    /// The least important lines to log: error, warn, info or debug
    #[arg(long, env = "STILLFRAME_LOG_LEVEL", default_value = "info", value_name = "LEVEL")]
    log_level: LevelFilter,
    #[arg(long, env = "STILLFRAME_LOG_FORMAT", default_value = "text", value_name = "FORMAT")]
    log_format: Format,
}

/// Dropping the guard writes out the lines that are waiting.
pub fn start(args: &Options) -> WorkerGuard {
    let builder = NonBlockingBuilder::default().buffered_lines_limit(LINES_WAITING_MAX);
    let (writer, guard) = builder.thread_name("log").finish(std::io::stderr());
    let log = tracing_subscriber::fmt().with_writer(writer).with_ansi(false);
    let log = log.with_max_level(args.log_level).with_target(false);
    match args.log_format {
        Format::Text => log.init(),
        Format::Json => log.json().flatten_event(true).with_span_list(false).init(),
    }
    guard
}
