//! Gives what an old version took back to the system, a little at a time.
//!
//! A virtual machine may report its free pages and blocks to its host, and its network and disks stand still while the
//! host takes them. Every gateway and mirror drops a version in the same second, so a client would have nowhere to turn.
//! What waits here never adds to a node's peak: whoever fills a new room first frees as much, and so gets those pages.
//! See `journal/freeing-a-version.md`.

use std::{collections::VecDeque, fs::File, thread, time::Duration};

use memmap2::{Mmap, MmapRaw, UncheckedAdvice};
use parking_lot::Mutex;

/// The size of a huge page, which the system would have to split to free any less.
const PIECE_BYTES: usize = 2 << 20;
const BYTES_PER_SECOND: f64 = (32 << 20) as f64;

pub(crate) static MEMORY: Queue<Pages> = Queue::new();
pub(crate) static FILES: Queue<NamelessFile> = Queue::new();

/// How long to wait after freeing so much.
pub(crate) fn pause_after(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)
}

/// Something large that nothing refers to any more.
pub(crate) trait Spent: Send + 'static {
    /// Frees up to a piece, and returns its size. Only an empty one returns 0.
    fn free_piece(&mut self) -> usize;

    /// Overwrites a piece, unless none is left to overwrite.
    fn wipe_piece(&mut self) -> bool {
        false
    }
}

pub(crate) struct Queue<T> {
    waiting: Mutex<Waiting<T>>,
    /// Held by the one thread that keeps the pace.
    turn: Mutex<()>,
}

struct Waiting<T> {
    spent: VecDeque<T>,
    /// What was freed beyond what had been asked for, since pieces are freed whole.
    surplus: usize,
}

impl<T: Spent> Queue<T> {
    const fn new() -> Self {
        Self { waiting: Mutex::new(Waiting { spent: VecDeque::new(), surplus: 0 }), turn: Mutex::new(()) }
    }

    /// It takes no lock, since the last reader may be a thread that answers clients.
    pub fn add(&'static self, spent: T) {
        let free = move || {
            self.take_in(spent);
            let _turn = self.turn.lock();
            while self.free(PIECE_BYTES) {
                thread::sleep(pause_after(PIECE_BYTES as u64));
            }
        };
        thread::Builder::new().name("freeing".into()).spawn(free).ok();
    }

    /// Only the overwriting gives way. A thread that frees holds locks in the kernel, which others may wait for.
    fn take_in(&'static self, spent: T) {
        self.waiting.lock().spent.push_back(spent);
        let wipe = || {
            crate::give_way();
            while self.waiting.lock().spent.iter_mut().any(T::wipe_piece) {}
        };
        thread::Builder::new().spawn(wipe).map(thread::JoinHandle::join).ok();
    }

    /// Frees so many bytes at once. Returns whether as many were waiting.
    pub fn free(&self, bytes: usize) -> bool {
        let mut waiting = self.waiting.lock();
        while waiting.surplus < bytes {
            match waiting.spent.front_mut().map(T::free_piece) {
                Some(0) => drop(waiting.spent.pop_front()),
                Some(freed) => waiting.surplus += freed,
                None => {
                    waiting.surplus = 0;
                    return false;
                }
            }
        }
        waiting.surplus -= bytes;
        true
    }
}

/// Anonymous memory. It may hold the rows of erased customers, so it is overwritten as soon as it begins to wait.
pub(crate) struct Pages {
    map: MmapRaw,
    /// The bytes before this have been overwritten.
    wiped: usize,
    /// The bytes from this on have been freed.
    end: usize,
}

impl Pages {
    /// # Safety
    /// Nothing else may read or write the map.
    #[expect(unsafe_code, reason = "a raw map does not know who refers to it")]
    pub unsafe fn new(map: MmapRaw) -> Self {
        Self { wiped: 0, end: map.len(), map }
    }
}

#[expect(unsafe_code, reason = "a map cannot be cut into pieces")]
impl Spent for Pages {
    fn free_piece(&mut self) -> usize {
        let address = self.map.as_ptr().addr();
        let bytes = ((address + self.end - 1) % PIECE_BYTES + 1).min(self.end);
        self.end -= bytes;
        if bytes > 0 {
            // SAFETY: nothing else refers to the map.
            unsafe { self.map.unchecked_advise_range(UncheckedAdvice::DontNeed, self.end, bytes) }.ok();
        }
        bytes
    }

    fn wipe_piece(&mut self) -> bool {
        let bytes = self.end.saturating_sub(self.wiped).min(PIECE_BYTES);
        // SAFETY: the range is within the map, to which nothing else refers.
        unsafe { self.map.as_mut_ptr().add(self.wiped).write_bytes(0, bytes) };
        self.wiped += bytes;
        bytes > 0
    }
}

/// A file that nothing else can open. Its map goes last, when that has no pages left to let go.
pub(crate) struct NamelessFile {
    file: File,
    end: usize,
    _map: Mmap,
}

impl NamelessFile {
    pub fn new(file: File, map: Mmap) -> Self {
        Self { file, end: map.len(), _map: map }
    }
}

impl Spent for NamelessFile {
    fn free_piece(&mut self) -> usize {
        let before = self.end;
        self.end = before.saturating_sub(1) / PIECE_BYTES * PIECE_BYTES;
        self.file.set_len(self.end as u64).ok();
        before - self.end
    }
}

#[cfg(test)]
#[expect(unsafe_code, reason = "the tests look at what waits to be freed")]
mod tests {
    use memmap2::MmapMut;

    use super::*;

    const BYTES: usize = 5 * PIECE_BYTES + 12_345;

    fn pages_of_sevens() -> Pages {
        let mut map = MmapMut::map_anon(BYTES).unwrap();
        map.fill(7);
        // SAFETY: the map is new.
        unsafe { Pages::new(map.into()) }
    }

    fn sevens_in(queue: &Queue<Pages>) -> usize {
        let count = |pages: &Pages| {
            // SAFETY: the queue is locked.
            let bytes = unsafe { std::slice::from_raw_parts(pages.map.as_ptr(), pages.map.len()) };
            bytes.iter().filter(|&&byte| byte == 7).count()
        };
        queue.waiting.lock().spent.iter().map(count).sum()
    }

    #[test]
    fn memory_is_overwritten_before_any_of_it_is_freed() {
        static QUEUE: Queue<Pages> = Queue::new();
        QUEUE.take_in(pages_of_sevens());
        assert_eq!((sevens_in(&QUEUE), QUEUE.waiting.lock().spent[0].end), (0, BYTES));
    }

    /// Linux gives zeros for the pages that were freed.
    #[test]
    #[cfg(target_os = "linux")]
    fn as_much_memory_is_freed_as_is_asked_for_and_less_than_a_piece_more() {
        let (queue, mut left) = (Queue::new(), 2 * BYTES);
        queue.waiting.lock().spent.extend([pages_of_sevens(), pages_of_sevens()]);
        for bytes in [0, 1, 300_000, 300_000, PIECE_BYTES, BYTES, 5] {
            assert!(queue.free(bytes));
            left -= bytes;
            assert!((left - PIECE_BYTES + 1..=left).contains(&sevens_in(&queue)), "{bytes}");
        }
        assert!(!queue.free(left + 1) && queue.waiting.lock().spent.is_empty());
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn memory_that_waits_is_freed_before_a_room_takes_more() {
        MEMORY.waiting.lock().spent.push_front(pages_of_sevens());
        let room = crate::shards::read_into_memory(std::io::repeat(1), BYTES).unwrap();
        assert!(room.len() == BYTES && sevens_in(&MEMORY) < PIECE_BYTES);
    }

    #[test]
    fn a_file_shrinks_by_as_much_as_is_asked_for_and_in_the_end_to_nothing() {
        static QUEUE: Queue<NamelessFile> = Queue::new();
        let spent = || {
            let file = tempfile::tempfile().unwrap();
            file.set_len(BYTES as u64).unwrap();
            // SAFETY: the map is never read.
            let map = unsafe { Mmap::map(&file) }.unwrap();
            (file.try_clone().unwrap(), NamelessFile::new(file, map))
        };
        let [(first, waiting), (second, added)] = [spent(), spent()];
        let length = |file: &File| file.metadata().unwrap().len() as usize;
        QUEUE.take_in(waiting);
        assert!(QUEUE.free(PIECE_BYTES));
        assert_eq!(length(&first), 4 * PIECE_BYTES);
        QUEUE.add(added);
        while length(&first) + length(&second) > 0 {
            thread::sleep(Duration::from_millis(10));
        }
    }
}
