//! How a gateway gives the store its [`spares`], while no disk of the other site keeps up with its answers.
//!
//! Each spare has all that is waiting, even what an earlier one is still on its way with. So whichever arrives first
//! releases the answers, and one slow server of the store holds up none.
//!
//! The store also stands in for what the other site's mirror would have said of the gateway's lease. So beside each put the
//! gateway [looks](Lines::look_beside_each_spare) for that, and the answers wait for both.

use std::{collections::VecDeque, convert::Infallible, sync::Arc, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use cluster::{blocking, retry, store::Store};
use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture, join, select_all},
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until},
};

use crate::{
    file::File,
    lines::{Lines, Named},
    spares,
    stream::Origin,
};

/// A gateway gives the store no more than one spare in this time.
const SPACING: Duration = Duration::from_millis(10);
/// The next spare waits this long for the one before.
const OVERTAKE_AFTER: Duration = Duration::from_millis(40);
const MAX_PUTS: usize = 4;
const RETRY: Duration = Duration::from_millis(100);

/// The groups that have been sent to the disks and not released, oldest first.
#[derive(Default)]
pub struct Unreleased {
    groups: VecDeque<Retained>,
    /// The store should get those up to this step.
    wanted: u64,
    has_grown: Arc<Notify>,
    look: Option<Look>,
}

type Look = Arc<dyn Fn() -> BoxFuture<'static, ()> + Send + Sync>;

#[derive(Clone)]
pub struct Retained {
    pub named: Arc<Named>,
    /// That of its step.
    pub number: u64,
    /// The sequence number of its first decision.
    pub first: u64,
    pub unix_us: i64,
    pub rows: u32,
    pub decisions: Bytes,
}

impl Lines {
    /// From now on a spare releases its answers only once a call of `look` has ended that began after they were appended.
    pub fn look_beside_each_spare(&self, look: impl Fn() -> BoxFuture<'static, ()> + Send + Sync + 'static) {
        self.run(|_, world| world.unreleased.look = Some(Arc::new(look)));
    }
}

impl Unreleased {
    pub fn retain(&mut self, group: Retained) {
        self.groups.push_back(group);
    }

    /// Drops the stream's groups before this sequence number.
    pub fn forget(&mut self, stream: &Arc<Named>, before: u64) {
        while self.groups.pop_front_if(|it| Arc::ptr_eq(&it.named, stream) && it.first < before).is_some() {}
    }

    pub fn want(&mut self, number: u64) {
        if number > self.wanted {
            self.wanted = number;
            self.has_grown.notify_one();
        }
    }

    /// All that are wanted, unless none is later than this step. They are of one stream, since only the oldest asks.
    fn wanted_after(&self, number: u64) -> Option<Vec<Retained>> {
        let wanted = Vec::from_iter(self.groups.iter().take_while(|it| it.number <= self.wanted).cloned());
        (wanted.last()?.number > number).then_some(wanted)
    }
}

pub async fn keep(lines: Lines, store: Store) -> Infallible {
    let (origin, has_grown) =
        lines.run(|_, world| (world.settings.origin.clone(), world.unreleased.has_grown.clone()));
    // Oldest first. Each gives the last step that it has stored.
    let mut puts = Vec::<BoxFuture<u64>>::new();
    let (mut taken, mut began) = (0, Instant::now());
    loop {
        let (count, after) = (puts.len(), taken);
        let due = began + if count == 0 { SPACING } else { OVERTAKE_AFTER };
        let more = async {
            sleep_until(due).await;
            loop {
                match lines.run(|_, world| world.unreleased.wanted_after(after)) {
                    Some(groups) => return groups,
                    None => has_grown.notified().await,
                }
            }
        };
        let first_stored = async {
            let (number, at, _) = select_all(&mut puts).await;
            (number, at)
        };
        tokio::select! {
            (number, at) = first_stored, if count > 0 => {
                puts.drain(..=at);
                lines.run(|sequencer, world| sequencer.stored(number, world));
            }
            groups = more, if count < MAX_PUTS => {
                let number = groups[groups.len() - 1].number;
                (taken, began) = (number, Instant::now());
                let look = lines.run(|_, world| world.unreleased.look.clone());
                let both = join(put(&store, &origin, groups.into()), OptionFuture::from(look.map(|it| it())));
                puts.push(both.map(move |_| number).boxed());
            }
        }
    }
}

async fn put(store: &Store, origin: &Origin, groups: Arc<[Retained]>) {
    let attempt = || {
        let (origin, groups) = (origin.clone(), groups.clone());
        async move { spares::put(store, blocking(move || file_of(&origin, &groups)).await?).await }
    };
    let warning = "no mirror of the other site keeps up, and the store does not take decisions in its place";
    retry::until_ok_warning(warning, RETRY, attempt).await;
}

fn file_of(origin: &Origin, groups: &[Retained]) -> Result<File> {
    let Retained { named, first, .. } = &groups[0];
    let numbers = *first..first + groups.iter().map(|it| u64::from(it.rows)).sum::<u64>();
    let groups = groups.iter().map(|it| (it.unix_us, it.rows, &it.decisions[..]));
    File::of_spare((&named.stream, origin), numbers, groups, &named.secret)
}
