//! A file that holds only a synthetic world's settings. Its rows are made as they are read, so a
//! benchmark can ingest more than its disks could hold as Parquet.

use std::{io::Read, iter};

use super::{BATCH_ROWS, Cells, Reader, storage::Window, take_within};
use crate::{
    Problem,
    synth::{MemberFile, World},
};

const MAX_FILE_BYTES: u64 = 4096;

#[derive(Debug)]
pub(super) struct Recipe {
    world: World,
    member: usize,
}

impl Recipe {
    pub fn read(file: &Window, member: &str) -> Result<Self, Problem> {
        let settings = serde_json::from_reader(file.cursor(0).take(MAX_FILE_BYTES)).ok();
        let world = settings.and_then(|settings| World::new(settings).ok()).ok_or(Problem::NotAWorld)?;
        let member = world.members().position(|name| name == member).ok_or(Problem::NotAWorld)?;
        Ok(Self { world, member })
    }

    pub fn names(&self) -> Vec<String> {
        MemberFile::new(&self.world, self.member).fields().iter().map(|field| field.name().clone()).collect()
    }

    pub fn reader(&self, columns: Vec<usize>) -> impl Reader {
        let file = MemberFile::new(&self.world, self.member);
        let (mut groups, mut group, mut customers, mut first) = (0..file.groups(), 0, Vec::new(), 0);
        // A batch at a time, which stays in the processor's cache where a whole group would not.
        Batches(iter::from_fn(move || {
            while first == customers.len() {
                group = groups.next()?;
                (customers, first) = (file.customers_in(group), 0);
            }
            let rows = Vec::from_iter((first..customers.len()).take(BATCH_ROWS));
            first += rows.len();
            Some(file.rows(group, &customers, &rows, &columns).into_iter().map(Cells::Typed).collect())
        }))
    }

    /// Makes only these rows, and gives `visit` those of each group, with how many they are.
    pub fn pick(&self, columns: &[usize], mut rows: &[u64], mut visit: impl FnMut(&[Cells], usize)) {
        let (file, mut first) = (MemberFile::new(&self.world, self.member), 0);
        for group in 0..file.groups() {
            let customers = file.customers_in(group);
            let places = take_within(&mut rows, first, customers.len());
            let picked = file.rows(group, &customers, &places, columns);
            visit(&picked.into_iter().map(Cells::Typed).collect::<Vec<_>>(), places.len());
            first += customers.len() as u64;
        }
    }
}

pub(super) struct Batches<I>(pub I);

impl<I: Iterator<Item = Vec<Cells>> + Send> Reader for Batches<I> {
    fn read(&mut self, _first_row: u64) -> Result<Option<Vec<Cells>>, Problem> {
        Ok(self.0.next())
    }
}
