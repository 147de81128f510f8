//! A sample of a table as the bank gets to see it: an undated table all at once, and a dated one month by month.

use charter::CustomerKey;

use super::{
    CheckedDates, Source,
    dated::{customers_part, period_in},
};
use crate::{DataError, Month, Span};

/// Only so many of a history's latest months are viewed. A period may claim to have begun in 1900.
const MAX_MONTHS: i32 = 240;

pub struct Views {
    /// The sampled rows, by [their keys](crate::Binned::keys), in order.
    pub keys: Vec<CustomerKey>,
    /// Each view's rows, by their places among the keys. A month's view has the rows that its loans would learn from.
    pub rows: Vec<Vec<usize>>,
    /// For a dated table, the last month that begins with a whole table, and not with the first rows of one.
    pub latest: Option<Month>,
}

impl Views {
    pub fn of_undated(table: &Source, most: usize) -> Result<Self, DataError> {
        let keys = table.sample(most)?;
        Ok(Self { rows: vec![Vec::from_iter(0..keys.len())], keys, latest: None })
    }

    /// Follows the same customers through all the months, and takes as many as give about `most` rows in all.
    pub fn of_dated(table: &Source, checked: &CheckedDates, most: usize) -> Result<Self, DataError> {
        let (calendar, days) = (checked.calendar(), checked.days());
        let first = days.keys().next().map_or(Month::new(1970, 1), |&day| Month::of(day).plus(1));
        let last = checked.next_month().map_or(first, |month| month.max(first));
        let first = first.max(last.plus(1 - MAX_MONTHS));
        let months = Vec::from_iter((0..=last.since(first)).map(|nth| first.plus(nth)));

        let highest = (u64::MAX / days.values().sum::<u64>().max(1)).saturating_mul(most as u64);
        let mut drawn = Vec::new();
        table.scan_rows(&[], |batch| {
            drawn.extend(batch.bearing().map(|(_, &key)| key).filter(|key| customers_part(key) <= highest));
            Ok(())
        })?;
        drawn.sort_unstable_by_key(|key| (customers_part(key), period_in(key)));

        let (mut held, mut count) = (vec![Vec::new(); months.len()], 0);
        for own in drawn.chunk_by(|a, b| customers_part(a) == customers_part(b)) {
            let spans = Vec::from_iter(own.iter().map(|key| calendar.span(period_in(key))));
            for (view, month) in held.iter_mut().zip(&months) {
                let holding = Span::holding(spans.iter().copied(), month.start());
                let holding = holding.filter(|&at| !period_in(&own[at]).is_deletion());
                view.extend(holding.map(|at| own[at]));
                count += usize::from(holding.is_some());
            }
            // A period counts in each of its months.
            if count >= most {
                break;
            }
        }
        let is_whole =
            |at: usize| !held[at].is_empty() && 2 * held[at].len() >= held[at.saturating_sub(1)].len();
        let latest = (0..months.len()).rfind(|&at| is_whole(at)).map(|at| months[at]);
        let mut keys = held.concat();
        keys.sort_unstable();
        keys.dedup();
        let places = |view: &Vec<CustomerKey>| view.iter().flat_map(|key| keys.binary_search(key)).collect();
        Ok(Self { rows: held.iter().map(places).collect(), keys, latest })
    }
}
