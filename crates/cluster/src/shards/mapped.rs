//! The large files that this process has mapped, so that each lies on its disk once, however many users it has.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use charter::Digest;
use parking_lot::Mutex;

use super::room::SMALL_BYTES;

static MAPPED: Mutex<Vec<(Digest, Weak<Bytes>)>> = Mutex::new(Vec::new());

/// Lets others [`find`] a large file, for as long as any part of the result is in use.
pub(super) fn offer(name: Digest, file: Bytes) -> Bytes {
    if file.len() <= SMALL_BYTES {
        return file;
    }
    let (file, mut mapped) = (Arc::new(file), MAPPED.lock());
    mapped.retain(|(other, file)| *other != name && file.strong_count() > 0);
    mapped.push((name, Arc::downgrade(&file)));
    shared(file)
}

/// While this is held, a large object that the process has mapped stays on its disk, for whoever joins it next.
pub struct Mapped(#[expect(dead_code, reason = "it is only held")] Bytes);

impl Mapped {
    /// `None` unless the object with this digest is mapped now.
    pub fn hold(name: Digest) -> Option<Self> {
        find(name).map(Self)
    }
}

/// The finder checks what it gets, as it would any other copy on a disk.
pub(super) fn find(name: Digest) -> Option<Bytes> {
    MAPPED.lock().iter().find(|(other, _)| *other == name)?.1.upgrade().map(shared)
}

pub(super) fn shared(file: Arc<Bytes>) -> Bytes {
    struct Shared(Arc<Bytes>);

    impl AsRef<[u8]> for Shared {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    Bytes::from_owner(Shared(file))
}
