//! Why a call failed.

/// After every error but [`Error::OutcomeUnknown`], an update has had no effect.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The update may have taken effect, or may yet. It is never sent again: a repeat could undo
    /// a newer update.
    #[error("the update may or may not take effect: {0}")]
    OutcomeUnknown(String),
    /// The URL, token or certificate given to the client cannot be used.
    #[error("{0}")]
    Settings(String),
    /// The request was never sent.
    #[error("cannot reach a node at {url}: {cause}")]
    Unreachable { url: String, cause: String },
    /// The node's own error, with its HTTP status and the code listed in `docs/api.md`.
    #[error("{message}")]
    Refused { status: u16, code: String, message: String },
    /// No whole answer came before the deadline.
    #[error("{0}")]
    TimedOut(String),
    /// The connection was lost, or the answer made no sense.
    #[error("{0}")]
    Broken(String),
}

impl Error {
    pub(crate) fn broken(error: impl std::error::Error) -> Self {
        Self::Broken(format!("the connection to the node failed: {}", causes(&error)))
    }

    pub(crate) fn garbled(error: impl std::fmt::Display) -> Self {
        Self::Broken(format!("the answer is not a Stillframe node's: {error}"))
    }

    /// What this error means for an update that may have reached the node.
    pub(crate) fn after_update(self) -> Self {
        match self {
            Self::Refused { status: 400..=499 | 503, .. } | Self::Unreachable { .. } => self,
            other => Self::OutcomeUnknown(other.to_string()),
        }
    }
}

/// An error and all that led to it.
pub(crate) fn causes(error: &dyn std::error::Error) -> String {
    let chain = std::iter::successors(Some(error), |&error| error.source());
    chain.map(ToString::to_string).collect::<Vec<_>>().join(": ")
}
