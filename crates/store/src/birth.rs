//! What a file system knows of a file's making. No program can copy that to another file.

use std::ffi::c_long;
use std::fs::{File, Metadata};
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use rustix::ioctl::{Opcode, Updater, ioctl, opcode};

/// When the file was created, in nanoseconds, if its file system says.
pub(crate) fn time(file: &Metadata) -> Option<u128> {
    let born = file.created().ok()?.duration_since(UNIX_EPOCH).ok()?;
    Some(born.as_nanos()).filter(|it| *it > 0)
}

/// What tells the file from earlier ones with its inode number, if its file system says.
#[expect(unsafe_code, reason = "no library has this call")]
pub(crate) fn generation(file: &File) -> Option<u32> {
    const FS_IOC_GETVERSION: Opcode = opcode::read::<c_long>(b'v', 1);
    let mut answer = [0; 2];
    // SAFETY: the call writes an int or at most a long, for which `answer` has room.
    unsafe { ioctl(file, Updater::<FS_IOC_GETVERSION, [u32; 2]>::new(&mut answer)) }.ok()?;
    Some(answer[0])
}

/// What tells the file from any copy of it, if its file system knows such a thing.
pub fn birthmark(file: &File) -> Option<u128> {
    let metadata = file.metadata().ok()?;
    time(&metadata)
        .or_else(|| Some(u128::from(generation(file)?) << 64 | u128::from(metadata.ino())))
}
