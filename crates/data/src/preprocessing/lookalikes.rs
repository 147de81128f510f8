//! Noticing that some customers' rows have passed to other customers, as when part of a file is shuffled or shifted.
//!
//! Honest change gives a customer a new row, and their former one is then gone. A shuffle hands it to somebody else.
//! So the former rows of the customers who have changed most are sought in the whole of today's file. One is *found* if
//! a single other customer's row is much nearer to it than any second row is, the owner's included.
//!
//! Rows can be alike by chance, or because two customers share an account. So some of today's own rows are sought too,
//! which shows how often that happens in this file.

use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet},
};

use rayon::prelude::*;

use super::{Cohort, MISSING, Preprocessing};

/// How many former rows are sought, and how many of today's. Honest change can crowd the moved rows out of the fewest,
/// and chance can drown them in the most, so each number is judged.
const SOUGHT: [usize; 3] = [FEWEST, 128, MOST];
const FEWEST: usize = 64;
const MOST: usize = 256;
/// This many former rows must be found, and [`FOUND_FOR_EACH_BY_CHANCE`] more for each of today's that is. Whatever
/// the rate of chance, it then gets that far about once in a million files at most.
const MIN_FOUND: usize = 16;
const FOUND_FOR_EACH_BY_CHANCE: usize = 8;
/// By how much the nearest row must lead. Chance gives a wide table longer leads, so each of these is tried.
const LEADS: [u32; 6] = [3, 6, 12, 24, 48, 96];
const ROWS_PER_TASK: usize = 256;

pub(crate) struct Search {
    former: Vec<Sought>,
    todays: Vec<Sought>,
}

struct Sought {
    cells: Vec<u8>,
    /// The customer whose row this is today, and who is passed over.
    holder: Option<u64>,
    owner: u64,
    nearest: Nearest,
}

/// The two least distances so far, each with its customer.
#[derive(Clone, Copy)]
struct Nearest([(u32, u64); 2]);

impl Search {
    /// `None` if too few rows have changed to show anything. Each cohort comes with the bins that made its cells.
    pub fn new(
        (earlier, old): (&Cohort, &Preprocessing),
        (now, new): (&Cohort, &Preprocessing),
    ) -> Option<Self> {
        let old_places = new.columns.iter().map(|it| old.columns.iter().position(|old| old.name == it.name));
        let old_places: Vec<_> = old_places.collect();
        let in_new_bins = |row: &[u8]| {
            let cells = new.columns.iter().zip(&old_places).map(|(column, &at)| {
                let cell = *row.get(at?).filter(|&&cell| cell != MISSING)?;
                column.bins.translate(&old.columns[at?].bins, cell, cell)
            });
            Vec::from_iter(cells.map(|cell| cell.unwrap_or(MISSING)))
        };
        let sought = |cells, owner, holder| Sought { cells, holder, owner, nearest: Nearest::NONE };

        let todays_rows: HashMap<_, _> = now.rows().collect();
        let changed = earlier.rows().filter_map(|(customer, row)| {
            let cells = in_new_bins(row);
            Some((distance(&cells, todays_rows.get(&customer)?), sought(cells, customer, None)))
        });
        let mut changed: Vec<_> = changed.filter(|&(distance, _)| distance >= LEADS[0]).collect();
        changed.sort_by_key(|&(distance, _)| Reverse(distance));
        let former: Vec<_> = changed.into_iter().take(MOST).map(|(_, sought)| sought).collect();

        // A row that crowds share, such as a dormant account's, would make chance look rarer than it is.
        let mut holders = HashMap::<_, usize>::new();
        now.rows().for_each(|(_, row)| *holders.entry(row).or_default() += 1);
        let todays = now.rows().filter(|(_, row)| holders[row] <= 2).take(former.len().max(FEWEST));
        let todays: Vec<_> = todays.map(|(owner, row)| sought(row.into(), owner, Some(owner))).collect();
        (former.len() >= MIN_FOUND && todays.len() >= FEWEST).then_some(Self { former, todays })
    }

    /// Takes some of today's rows, each with the prefix of its customer's key.
    pub fn add(&mut self, rows: &[(u64, &[u8])]) {
        for sought in [&mut self.former, &mut self.todays] {
            let nearest_among = |rows: &[(u64, &[u8])]| {
                let nearest = |sought: &Sought| {
                    let others = rows.iter().filter(|&&(customer, _)| Some(customer) != sought.holder);
                    let others = others.map(|&(customer, row)| (distance(&sought.cells, row), customer));
                    others.fold(Nearest::NONE, Nearest::with)
                };
                Vec::from_iter(sought.iter().map(nearest))
            };
            for nearest in rows.par_chunks(ROWS_PER_TASK).map(nearest_among).collect::<Vec<_>>() {
                for (sought, Nearest(two)) in sought.iter_mut().zip(nearest) {
                    sought.nearest = two.into_iter().fold(sought.nearest, Nearest::with);
                }
            }
        }
    }

    pub fn rows_have_passed_to_others(&self) -> bool {
        SOUGHT.into_iter().any(|sought| self.finds_enough_among(sought.min(self.todays.len())))
    }

    fn finds_enough_among(&self, first: usize) -> bool {
        // Customers are counted, and not rows, since one outlier can be the nearest to many.
        let found = |is_found: &dyn Fn(u32, u32) -> bool| {
            [&self.former, &self.todays].map(|sought| {
                let finders = sought.iter().take(first).filter_map(|it| {
                    let [(least, customer), (next, _)] = it.nearest.0;
                    (customer != it.owner && is_found(least, next)).then_some(customer)
                });
                finders.collect::<HashSet<_>>().len()
            })
        };
        let by_lead = LEADS.map(|lead| found(&|least, next| next - least >= lead));
        // A narrow table gives no long leads, but a row that has only moved is still the same to the last cell.
        let [exactly, by_chance] = found(&|least, next| least == 0 && next > 0);
        exactly >= first / 2 + by_chance
            || by_lead
                .iter()
                .any(|&[found, by_chance]| found >= MIN_FOUND + FOUND_FOR_EACH_BY_CHANCE * by_chance)
    }
}

impl Nearest {
    const NONE: Self = Self([(u32::MAX, 0); 2]);

    fn with(self, row: (u32, u64)) -> Self {
        let [first, second] = self.0;
        if row < second { Self([first.min(row), first.max(row)]) } else { self }
    }
}

/// A cell counts 2 if it differs, or 1 if only by one bin, as after a small drift. So a column that is new every night
/// adds much the same to every distance, and hides nothing.
fn distance(a: &[u8], b: &[u8]) -> u32 {
    a.iter().zip(b).map(|(&a, &b)| u32::from(a.abs_diff(b).min(2))).sum()
}
