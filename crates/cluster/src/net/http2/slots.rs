//! A connection's open streams. Each has a slot, whose waker marks it and then wakes the connection's task.
//! So a request needs no task, and the next one in its slot uses the same waker.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::AcqRel},
    },
    task::{Wake, Waker},
};

use futures::task::AtomicWaker;

pub const MAX_STREAMS: usize = 256;

/// A slot's number.
pub type Slot = u8;

pub struct Slots<T> {
    slots: Vec<(Option<T>, Waker)>,
    free: Vec<Slot>,
    /// In the order of the streams' numbers, which only rise.
    open: VecDeque<(u32, Slot)>,
    woken: Arc<Woken>,
}

#[derive(Default)]
struct Woken {
    bits: [AtomicU64; MAX_STREAMS / 64],
    task: AtomicWaker,
}

struct SlotWaker(Arc<Woken>, usize);

impl Wake for SlotWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let Self(woken, slot) = &**self;
        if woken.bits[slot / 64].fetch_or(1 << (slot % 64), AcqRel) == 0 {
            woken.task.wake();
        }
    }
}

impl<T> Slots<T> {
    pub fn new() -> Self {
        Self { slots: Vec::new(), free: Vec::new(), open: VecDeque::new(), woken: Arc::default() }
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    /// There must be room, and `number` must be higher than any before.
    pub fn insert(&mut self, number: u32, stream: T) -> Slot {
        let slot = self.free.pop().unwrap_or_else(|| {
            let slot = self.slots.len();
            self.slots.push((None, Arc::new(SlotWaker(self.woken.clone(), slot)).into()));
            slot.try_into().expect("there is room")
        });
        self.slots[usize::from(slot)].0 = Some(stream);
        self.open.push_back((number, slot));
        slot
    }

    pub fn find(&self, number: u32) -> Option<Slot> {
        self.place_of(number).map(|place| self.open[place].1)
    }

    pub fn get(&mut self, slot: Slot) -> Option<(&mut T, &Waker)> {
        let (stream, waker) = &mut self.slots[usize::from(slot)];
        Some((stream.as_mut()?, waker))
    }

    pub fn remove(&mut self, number: u32) -> Option<T> {
        let (_, slot) = self.open.remove(self.place_of(number)?)?;
        self.free.push(slot);
        self.slots[usize::from(slot)].0.take()
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.slots.iter().filter_map(|(stream, _)| stream.as_ref())
    }

    /// The slots that have been woken since the last call. The next such waking wakes `task`.
    pub fn take_woken(&self, task: &Waker) -> impl Iterator<Item = Slot> + use<T> {
        self.woken.task.register(task);
        let words = self.woken.bits.each_ref().map(|bits| bits.swap(0, AcqRel));
        words.into_iter().enumerate().flat_map(|(word, mut bits)| {
            std::iter::from_fn(move || {
                let bit = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
                bits &= bits - 1;
                Some((64 * word + bit) as Slot)
            })
        })
    }

    fn place_of(&self, number: u32) -> Option<usize> {
        self.open.binary_search_by_key(&number, |&(number, _)| number).ok()
    }
}
