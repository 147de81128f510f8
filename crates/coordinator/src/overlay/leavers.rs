//! The peaks of the customers whom earlier versions had, and a version's roster lacks.
//!
//! One broken table can make most customers leave, so these lie in shards of their own beside the history. Those that
//! have raised an alert are [listed](super::absent) too, since nothing may fade or excuse them.

use std::{array, ops::RangeInclusive};

use bytes::{Buf, BufMut, Bytes};
use charter::{Digest, MAX_MEMBERS, MemberSet, RunId};
use cluster::{
    cache::Cache,
    shards::Spool,
    store::{StoreError, unless_lost},
};
use model::alerts::Steps;

use super::peaks::LifeTag;
use crate::kept_history;

const LEAVER_BYTES: usize = 8 + 8 + 2 + 1 + 2 * MAX_MEMBERS;

#[derive(Clone, Copy)]
pub struct Leaver {
    pub stable: u64,
    pub life: LifeTag,
    /// For how many versions they are listed, counting this one.
    pub versions: u16,
    /// The members whose towers have changed since their peak was set.
    pub other_towers: MemberSet,
    /// By member. One that never held a record has [`Steps::MIN`].
    pub peaks: [Steps; MAX_MEMBERS],
}

impl Leaver {
    pub fn write(&self, file: &mut Vec<u8>) {
        file.put_u64_le(self.stable);
        file.put_u64_le(self.life.0);
        file.put_u16_le(self.versions);
        file.put_u8(self.other_towers.bits());
        self.peaks.iter().for_each(|&peak| file.put_i16_le(peak));
    }

    fn read(bytes: &[u8; LEAVER_BYTES]) -> Self {
        let mut bytes = &bytes[..];
        Self {
            stable: bytes.get_u64_le(),
            life: LifeTag(bytes.get_u64_le()),
            versions: bytes.get_u16_le(),
            other_towers: MemberSet::from_bits(bytes.get_u8()),
            peaks: array::from_fn(|_| bytes.get_i16_le()),
        }
    }
}

/// In the order of their stable keys, and mapped from the disk if they are many.
#[derive(Clone, Default)]
pub struct Leavers(Bytes);

impl Leavers {
    /// It does without any of the `run`'s shards that is lost.
    pub async fn load(cache: &Cache, run: RunId, shards: &[Digest]) -> Result<Self, StoreError> {
        let mut all = Spool::new(cache);
        for &digest in shards {
            match unless_lost(cache.store().load(&kept_history::shards(run), digest).await)? {
                Some(shard) => all.push(&shard).await,
                None => {
                    tracing::error!(%run, "the peaks of some customers who have left the roster are lost")
                }
            }
        }
        Ok(Self(all.finish().await?))
    }

    pub fn count(&self) -> usize {
        self.0.len() / LEAVER_BYTES
    }

    pub fn among(&self, keys: RangeInclusive<u64>) -> impl Iterator<Item = Leaver> {
        let all = self.0.as_chunks().0;
        let first = all.partition_point(|it| Leaver::read(it).stable < *keys.start());
        all[first..].iter().map(Leaver::read).take_while(move |it| keys.contains(&it.stable))
    }
}
