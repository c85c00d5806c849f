//! A file that takes its name only once it is whole.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tempfile::NamedTempFile;

pub enum Output {
    Aside(NamedTempFile, PathBuf),
    /// A pipe, a device or a link, such as `/dev/stdout`, which must stay what it is. Or an empty
    /// file, which the caller has made and may hold open.
    Direct(File),
}

impl Output {
    /// Makes the file's folder too.
    pub fn create(path: &Path) -> Result<Self> {
        let open = || {
            if path.symlink_metadata().is_ok_and(|it| !it.is_file() || it.len() == 0) {
                return File::create(path).map(Self::Direct);
            }
            let folder = std::path::absolute(path)?.with_file_name("");
            fs::create_dir_all(&folder)?;
            let mode = Permissions::from_mode(0o666);
            let new = tempfile::Builder::new().permissions(mode).tempfile_in(folder)?;
            Ok(Self::Aside(new, path.into()))
        };
        open().with_context(|| format!("cannot create {path:?}"))
    }

    pub fn fill(self, write: impl FnOnce(&File) -> Result<()>) -> Result<()> {
        match self {
            Self::Direct(file) => {
                let before = file.metadata()?.len();
                write(&file).inspect_err(|_| _ = file.set_len(before))
            }
            Self::Aside(new, path) => {
                write(new.as_file())?;
                new.as_file().sync_all()?;
                new.persist(path)?;
                Ok(())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_write_that_fails_leaves_the_old_file_and_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("out");
        Output::create(&path).unwrap().fill(|mut file| Ok(file.write_all(b"old")?)).unwrap();
        Output::create(&path).unwrap().fill(|_| anyhow::bail!("the disk is full")).unwrap_err();
        assert_eq!(fs::read(path).unwrap(), b"old");
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }
}
