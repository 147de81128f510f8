//! Noticing that some customers' rows have passed to other customers, as when part of a file is shuffled or shifted.
//!
//! Honest change gives a customer a new row, and their former one is then gone. A shuffle hands it to somebody else.
//! So the former rows of the customers who have changed most are sought in the whole of today's file. One is *found* if
//! a single other customer's row is much nearer to it than any second row is, the owner's included.
//!
//! Rows can be alike by chance, or because two customers share an account. So some of today's own rows are sought too,
//! which shows how often that happens in this file.

use std::{
    array::from_fn,
    cmp::Reverse,
    collections::{HashMap, HashSet},
};

use multiversion::multiversion;
use serde::{Deserialize, Serialize};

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
/// A row is compared with so many sought ones at once, and given up once it is too far from them all. That is asked
/// after every few columns.
const LANES: usize = 64;
const COLUMNS_PER_LOOK: usize = 16;

#[derive(Clone, Serialize, Deserialize)]
pub struct Search {
    /// `None` before the first.
    pass: Option<Pass>,
    former: Vec<Sought>,
    todays: Vec<Sought>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Sought {
    cells: Vec<u8>,
    /// This customer is passed over.
    owner: u64,
    nearest: Nearest,
}

/// Today's rows can only speak against a finding, so they need not be sought unless the former ones have made one.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Pass {
    Former,
    Todays,
}

/// One pass of a search, over some of the file's rows.
pub(crate) struct Sieve {
    groups: Vec<Lanes>,
}

/// What a sieve has found for each row that was sought.
#[derive(Serialize, Deserialize)]
pub struct Sifted(Vec<Nearest>);

impl From<Sieve> for Sifted {
    fn from(sieve: Sieve) -> Self {
        Self(sieve.groups.iter().flat_map(|it| it.nearest).collect())
    }
}

/// Sought rows, side by side.
struct Lanes {
    columns: Vec<[u8; LANES]>,
    bounds: [u16; LANES],
    owners: Vec<u64>,
    /// Among this sieve's rows alone.
    nearest: [Nearest; LANES],
}

/// The two least distances so far, each with its customer.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Nearest([(u32, u64); 2]);

impl Search {
    /// `None` if too few rows have changed to show anything. Each cohort comes with the bins that made its cells.
    pub(crate) fn new(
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
        // A row that is no nearer than the owner's can neither be found, nor shorten the lead of one that is.
        let sought = |cells, owner, own| Sought { cells, owner, nearest: Nearest([(own, owner); 2]) };

        let todays_rows: HashMap<_, _> = now.rows().collect();
        let changed = earlier.rows().filter_map(|(customer, row)| {
            let cells = in_new_bins(row);
            let own: u32 = cells
                .iter()
                .zip(*todays_rows.get(&customer)?)
                .map(|(&a, &b)| u32::from(distance(a, b)))
                .sum();
            Some((own, sought(cells, customer, own)))
        });
        let mut changed: Vec<_> = changed.filter(|&(distance, _)| distance >= LEADS[0]).collect();
        changed.sort_by_key(|&(distance, _)| Reverse(distance));
        let former: Vec<_> = changed.into_iter().take(MOST).map(|(_, sought)| sought).collect();

        // A row that crowds share, such as a dormant account's, would make chance look rarer than it is.
        let mut holders = HashMap::<_, usize>::new();
        now.rows().for_each(|(_, row)| *holders.entry(row).or_default() += 1);
        let todays = now.rows().filter(|(_, row)| holders[row] <= 2).take(former.len().max(FEWEST));
        let todays: Vec<_> = todays.map(|(owner, row)| sought(row.into(), owner, u32::MAX)).collect();
        (former.len() >= MIN_FOUND && todays.len() >= FEWEST).then_some(Self { pass: None, former, todays })
    }

    /// Whether every range of the file must be [sifted](crate::KeyRange::sift), or sifted again.
    pub fn next_pass(&mut self) -> bool {
        self.pass = match self.pass {
            None => Some(Pass::Former),
            Some(Pass::Former) if self.rows_have_passed_to_others() => Some(Pass::Todays),
            Some(_) => return false,
        };
        true
    }

    pub(crate) fn sieve(&self) -> Sieve {
        let lanes = |sought: &[Sought]| Lanes {
            columns: (0..sought[0].cells.len())
                .map(|at| from_fn(|lane| sought.get(lane).map_or(0, |it| it.cells[at])))
                .collect(),
            bounds: from_fn(|lane| sought.get(lane).map_or(0, |it| it.nearest.bound())),
            owners: sought.iter().map(|it| it.owner).collect(),
            nearest: [Nearest([(u32::MAX, u64::MAX); 2]); LANES],
        };
        let sought = if self.pass == Some(Pass::Former) { &self.former } else { &self.todays };
        Sieve { groups: sought.chunks(LANES).map(lanes).collect() }
    }

    pub fn join(&mut self, Sifted(found): Sifted) {
        let sought = if self.pass == Some(Pass::Former) { &mut self.former } else { &mut self.todays };
        for (sought, Nearest(two)) in sought.iter_mut().zip(found) {
            sought.nearest = two.into_iter().fold(sought.nearest, Nearest::with);
        }
    }

    pub(crate) fn rows_have_passed_to_others(&self) -> bool {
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

impl Sieve {
    /// Takes one of today's rows, with the prefix of its customer's key.
    pub fn add(&mut self, customer: u64, row: &[u8]) {
        for Lanes { columns, bounds, owners, nearest } in &mut self.groups {
            let Some(distances) = distances(row, columns, bounds) else { continue };
            for (lane, &owner) in owners.iter().enumerate() {
                if distances[lane] < bounds[lane] && owner != customer {
                    nearest[lane] = nearest[lane].with((distances[lane].into(), customer));
                    bounds[lane] = bounds[lane].min(nearest[lane].bound());
                }
            }
        }
    }
}

impl Nearest {
    /// A row that only ties with the second changes no lead.
    fn bound(self) -> u16 {
        self.0[1].0.try_into().unwrap_or(u16::MAX)
    }

    fn with(self, row: (u32, u64)) -> Self {
        let [first, second] = self.0;
        if row < second { Self([first.min(row), first.max(row)]) } else { self }
    }
}

/// A cell counts 2 if it differs, or 1 if only by one bin, as after a small drift. So a column that is new every night
/// adds much the same to every distance, and hides nothing.
#[inline(always)]
fn distance(a: u8, b: u8) -> u8 {
    // `abs_diff` would be worked out in 32 bits, and so a quarter as many at once.
    (a.saturating_sub(b) | b.saturating_sub(a)).min(2)
}

/// A row's distance from each lane's, unless none is below that lane's bound.
#[multiversion(targets("x86_64+avx512f+avx512bw", "x86_64+avx2"))]
fn distances(row: &[u8], columns: &[[u8; LANES]], bounds: &[u16; LANES]) -> Option<[u16; LANES]> {
    let mut totals = [0; LANES];
    for (cells, columns) in row.chunks(COLUMNS_PER_LOOK).zip(columns.chunks(COLUMNS_PER_LOOK)) {
        let mut sums = [0u8; LANES];
        for (&cell, column) in cells.iter().zip(columns) {
            for lane in 0..LANES {
                sums[lane] = sums[lane].wrapping_add(distance(cell, column[lane]));
            }
        }
        let mut room = 0;
        for lane in 0..LANES {
            totals[lane] = u16::from(sums[lane]).wrapping_add(totals[lane]);
            room |= bounds[lane].saturating_sub(totals[lane]);
        }
        if room == 0 {
            return None;
        }
    }
    Some(totals)
}

#[test]
fn a_sieve_finds_the_nearest_rows_that_comparing_every_pair_does() {
    let row = |customer: u64| {
        Vec::from_iter((0..40).map(|at| xxhash_rust::xxh3::xxh3_64_with_seed(&[at], customer) as u8 % 7))
    };
    let sought = |owner| Sought { cells: row(owner), owner, nearest: Nearest([(u32::MAX, owner); 2]) };
    let mut search =
        Search { pass: Some(Pass::Todays), former: Vec::new(), todays: (0..100).map(sought).collect() };
    for customers in [0..300, 300..1000] {
        let mut sieve = search.sieve();
        customers.for_each(|customer| sieve.add(customer, &row(customer)));
        search.join(sieve.into());
    }
    for Sought { cells, owner, nearest } in search.todays {
        let apart =
            |other| cells.iter().zip(row(other)).map(|(&a, b)| u32::from(distance(a, b))).sum::<u32>();
        let mut all = Vec::from_iter((0..1000).filter(|&other| other != owner).map(apart));
        all.sort_unstable();
        assert_eq!(nearest.0.map(|(distance, other)| [distance, apart(other)]), [[all[0]; 2], [all[1]; 2]]);
    }
}
