//! Ends a process whose folder has come to give its key another role, so that one can begin in that role.

use stillframe_config::{Folder, Role};
use stillframe_core::crypto::SecretKeys;

#[derive(Debug, thiserror::Error)]
#[error("the roster has made this site a {}, so the node starts again: repeat the call", .0.name())]
pub struct NewRole(Role);

/// Call this once the folder's file proves a new roster. A node whose file cannot be read or
/// written goes on, since a new process would only take the same role.
pub(crate) fn check(folder: &Folder, keys: &SecretKeys, present: &Role) -> Result<(), NewRole> {
    folder.role(&keys.public()).filter(|it| it != present).map_or(Ok(()), |it| Err(NewRole(it)))
}
