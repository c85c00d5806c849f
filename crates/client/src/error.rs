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
    /// Whether the call has had no effect, and may succeed if it is simply made again. For these the
    /// Python client raises `Unavailable`.
    pub fn is_unavailable(&self) -> bool {
        match self {
            // Another call takes another ticket.
            Self::Refused { status, code, .. } => {
                matches!(status, 408 | 500..) || code == "stale_ticket"
            }
            Self::Unreachable { .. } | Self::TimedOut(_) | Self::Broken(_) => true,
            Self::OutcomeUnknown(_) | Self::Settings(_) => false,
        }
    }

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

#[cfg(test)]
mod tests {
    use super::*;

    /// python/tests/test_errors.py reads the same cases.
    #[test]
    fn errors_and_urls_are_judged_as_in_python() {
        let cases: serde_json::Value =
            serde_json::from_str(include_str!("../../../tests/fixtures/clients.json")).unwrap();
        let errors: Vec<(u16, String, String)> =
            serde_json::from_value(cases["updates"].clone()).unwrap();
        for (status, code, class) in errors {
            let found =
                match (Error::Refused { status, code, message: String::new() }).after_update() {
                    Error::OutcomeUnknown(_) => "OutcomeUnknown",
                    error if error.is_unavailable() => "Unavailable",
                    _ => "Refused",
                };
            assert_eq!(found, class, "{status}");
        }
        for (url, name) in cases["urls"].as_object().unwrap() {
            let found = crate::transport::Transport::new(url, None).ok().map(|it| it.file_name());
            assert_eq!(found.as_deref(), name.as_str(), "{url}");
        }
    }
}
