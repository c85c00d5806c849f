//! Ends a process whose folder has come to give its key another role, so that one can begin in that role.

use stillframe_config::{Folder, Role};
use stillframe_core::crypto::SecretKeys;

#[derive(Debug, thiserror::Error)]
#[error("the roster has made this site a {}, so the node starts again: repeat the call", .0.name())]
pub struct NewRole(pub(crate) Role);

/// H17: fails once the folder's file proves the roster with that number, which has changed the site's role. A node
/// whose file cannot be read or written goes on, since a new process would only take the same role.
pub(crate) fn check(folder: &Folder, keys: &SecretKeys, changed_in: u32) -> Result<(), NewRole> {
    folder.role_since(changed_in, &keys.public()).map_or(Ok(()), |it| Err(NewRole(it)))
}
