//! Where an object's shards are laid end to end.

use std::{fs::File, io, ops::Range, path::Path, sync::Arc};

use bytes::Bytes;
use data::Scratch;
use memmap2::{Mmap, MmapMut, MmapRaw};
use parking_lot::Mutex;

use crate::freeing::{FILES, MEMORY, NamelessFile, Pages};

/// An object up to this size is not worth a file, and is freed at once.
pub(super) const SMALL_BYTES: usize = Scratch::SMALL_BYTES;
/// A piece is hashed while it is still in the processor's cache.
const PIECE_BYTES: usize = 256 << 10;

/// It is filled through its [`Slot`]s, by many threads at once.
pub(super) struct Room(Arc<Backing>);

enum Backing {
    /// Anonymous memory, in huge pages where the system has them, since rows are looked up at random.
    Memory(Option<MmapRaw>),
    /// A file with no name, whose pages the system may take back. Nothing else can open it to change it.
    /// The system lets one thread write a file at a time, and has the others spin. They sleep until their `turn` instead.
    File { file: File, is_paced: bool, turn: Mutex<()> },
}

/// The only way to one range of a [`Room`].
pub(super) struct Slot(Arc<Backing>, Range<usize>);

impl Room {
    pub fn in_memory(bytes: usize) -> io::Result<Self> {
        let pages = MmapMut::map_anon(bytes)?;
        #[cfg(target_os = "linux")]
        pages.advise(memmap2::Advice::HugePage).ok();
        Ok(Self(Backing::Memory(Some(pages.into())).into()))
    }

    pub fn on_disk(dir: &Path, bytes: usize, is_paced: bool) -> io::Result<Self> {
        if Scratch::require_room(dir, bytes).is_err() {
            FILES.free(bytes);
            Scratch::require_room(dir, bytes)?;
        }
        Ok(Self(Backing::File { file: tempfile::tempfile_in(dir)?, is_paced, turn: Mutex::default() }.into()))
    }

    /// Cuts it into consecutive slots of these sizes. The second result gives the contents, once those are gone.
    pub fn divide(
        self,
        sizes: impl Iterator<Item = usize>,
    ) -> (Vec<Slot>, impl FnOnce() -> io::Result<Bytes>) {
        let next = |end: &mut usize, size| Some(std::mem::replace(end, *end + size)..*end);
        let slots = sizes.scan(0, next).map(|range| Slot(self.0.clone(), range)).collect();
        (slots, move || self.contents())
    }

    #[expect(unsafe_code, reason = "objects larger than memory are read in place")]
    fn contents(self) -> io::Result<Bytes> {
        match Arc::into_inner(self.0).ok_or_else(|| io::Error::other("a shard is still being written"))? {
            // SAFETY: the file has no name, and this is its last handle.
            Backing::File { ref file, is_paced, .. } => match unsafe { Mmap::map(file) }? {
                map if is_paced => Ok(Bytes::from_owner(Filled::File(Some((file.try_clone()?, map))))),
                map => Ok(Bytes::from_owner(map)),
            },
            Backing::Memory(ref mut pages) => Ok(Bytes::from_owner(Filled::Memory(pages.take()))),
        }
    }
}

impl Slot {
    /// Has `fill` write the slot's bytes, a piece at a time and in order. It may be called again after a failure.
    #[expect(unsafe_code, reason = "shards are read straight into their places")]
    pub fn fill<E: From<io::Error>>(
        &mut self,
        mut fill: impl FnMut(&mut [u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let Self(backing, range) = self;
        match &**backing {
            Backing::Memory(pages) => {
                let pages = pages
                    .as_ref()
                    .filter(|it| range.end <= it.len())
                    .ok_or_else(|| io::Error::from(io::ErrorKind::InvalidInput))?;
                MEMORY.free(range.len());
                // SAFETY: the range is within the map, no other slot overlaps it, and nothing reads the room
                // while a slot is left.
                let place = unsafe {
                    std::slice::from_raw_parts_mut(pages.as_mut_ptr().add(range.start), range.len())
                };
                place.chunks_mut(PIECE_BYTES).try_for_each(fill)
            }
            Backing::File { file, is_paced, turn } => {
                FILES.free(range.len());
                let mut buffer = vec![0; range.len().min(PIECE_BYTES)];
                range.clone().step_by(PIECE_BYTES).try_for_each(|start| {
                    let piece = &mut buffer[..PIECE_BYTES.min(range.end - start)];
                    fill(piece)?;
                    // A paced write mostly waits for the disk.
                    let _turn = (!is_paced).then(|| turn.lock());
                    Ok(crate::pacing::write_at_if(*is_paced, file, piece, start as u64)?)
                })
            }
        }
    }
}

/// So many bytes in memory of their own.
pub(crate) fn read_into_memory(mut source: impl io::Read, bytes: usize) -> io::Result<Bytes> {
    let (slots, contents) = Room::in_memory(bytes)?.divide([bytes].into_iter());
    slots.into_iter().try_for_each(|mut slot| slot.fill(|piece| source.read_exact(piece)))?;
    contents()
}

/// The contents of a room, which are [freed slowly](crate::freeing) once the last reader has gone.
enum Filled {
    Memory(Option<MmapRaw>),
    File(Option<(File, Mmap)>),
}

impl AsRef<[u8]> for Filled {
    #[expect(unsafe_code, reason = "the map was raw so that several threads could fill it")]
    fn as_ref(&self) -> &[u8] {
        match self {
            // SAFETY: no slot is left, so nothing writes to the map.
            Self::Memory(Some(pages)) => unsafe { std::slice::from_raw_parts(pages.as_ptr(), pages.len()) },
            Self::File(Some((_, map))) => map,
            _ => &[],
        }
    }
}

impl Drop for Filled {
    #[expect(unsafe_code, reason = "the map was raw so that several threads could fill it")]
    fn drop(&mut self) {
        match self {
            Self::Memory(pages) => {
                if let Some(pages) = pages.take_if(|pages| pages.len() > SMALL_BYTES) {
                    // SAFETY: every reader borrowed from this.
                    MEMORY.add(unsafe { Pages::new(pages) });
                }
            }
            Self::File(file) => {
                file.take().into_iter().for_each(|it| FILES.add(NamelessFile::new(it.0, it.1)))
            }
        }
    }
}

impl Drop for Backing {
    /// A room that was never filled is freed at once, since nobody knows which of its pages were taken.
    fn drop(&mut self) {
        if let Self::Memory(pages) = self
            && let Some(pages) = pages.take_if(|pages| pages.len() > SMALL_BYTES)
        {
            std::thread::Builder::new().spawn(move || free(pages)).ok();
        }
    }
}

/// While the system frees a map, no other thread can change the process's maps. So it is given a little at a time.
#[expect(unsafe_code, reason = "a map cannot be cut into pieces")]
fn free(pages: MmapRaw) {
    for start in (0..pages.len()).step_by(SMALL_BYTES) {
        let bytes = SMALL_BYTES.min(pages.len() - start);
        // SAFETY: nothing refers to the map any more.
        unsafe { pages.unchecked_advise_range(memmap2::UncheckedAdvice::DontNeed, start, bytes) }.ok();
    }
}

#[test]
fn a_paced_file_stays_whole_for_its_last_reader_and_is_then_cut_down() {
    const BYTES: usize = 5 << 20;
    let room = Room::on_disk(&std::env::temp_dir(), BYTES, true).unwrap();
    let Backing::File { file, .. } = &*room.0 else { unreachable!() };
    let file = file.try_clone().unwrap();
    let (slots, contents) = room.divide([BYTES].into_iter());
    let sevens = |piece: &mut [u8]| io::Read::read_exact(&mut io::repeat(7), piece);
    slots.into_iter().try_for_each(|mut slot| slot.fill(sevens)).unwrap();
    let last_reader = contents().unwrap().slice(BYTES - 2..);
    FILES.free(BYTES);
    assert_eq!(last_reader, [7, 7][..]);
    drop(last_reader);
    let is_empty = |_| {
        std::thread::sleep(std::time::Duration::from_millis(10));
        file.metadata().unwrap().len() == 0
    };
    assert!((0..6000).any(is_empty));
}
