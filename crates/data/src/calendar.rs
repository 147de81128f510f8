//! Which of a customer's dated rows held just before a month began. The join, the checks, `doctor` and graders all ask here.
//!
//! - A snapshot is a month's rows, and holds until the next month that has any. Each customer's latest row in it counts.
//!   That may be a deletion, but not if a live row has the same day.
//! - A period that ends within a day of the start of its customer's next lasts until then. Any other ends as most of its
//!   table's do.
//! - A period that begins and ends on the first day of a longer one is passed over. A local midnight counts as its day's
//!   start in UTC, so the evening before can seem to follow it. Such a period holds at no month's start. East of Greenwich
//!   the midnight moves forward, and its period then ends before it begins, inside the next. That is passed over too.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{Moment, Month, Period};

const HOUR: i64 = Moment::MICROS_PER_DAY / 24;
/// The day on which summer time ends has 25 hours.
const LONGEST_DAY: i64 = 25 * HOUR;

/// How long each row of a dated table held, which only the whole table shows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Calendar {
    /// The months that have rows, in order.
    Snapshots(Vec<Month>),
    Periods(Ending),
}

/// What a period's `to` names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ending {
    /// The first moment at which the row no longer held.
    NextStart,
    LastInstant,
    LastDay,
    LastMonth,
}

/// A row's dates, and when it ends unless its customer's next row says otherwise. Spans sort in the order of their rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    pub(crate) from: Moment,
    pub(crate) to: Moment,
    pub(crate) end: Moment,
}

impl Calendar {
    pub fn span(&self, period @ Period { from, to }: Period) -> Span {
        let end = match self {
            Self::Snapshots(months) => {
                let next = months.get(months.partition_point(|&it| it <= Month::of(from)));
                let end = next.map_or(Period::NO_END, |it| it.start());
                return Span { from, to: end.plus(-i64::from(period.is_deletion())), end };
            }
            Self::Periods(_) if to == Period::NO_END => to,
            Self::Periods(_) if to.is_in_last_minute() => to.midnight().plus(Moment::MICROS_PER_DAY),
            Self::Periods(Ending::LastDay) => to.plus(Moment::MICROS_PER_DAY),
            Self::Periods(Ending::LastMonth) => to.end_of_named_month().unwrap_or(to),
            Self::Periods(Ending::NextStart | Ending::LastInstant) => to,
        };
        Span { from, to, end }
    }

    /// The months for which [`Span::holding`] needs a row: it may hold just before them, or say when another ended.
    pub fn months(&self, span: Span) -> RangeInclusive<Month> {
        let (first, last) = match self {
            Self::Snapshots(_) => (span.from, span.end),
            Self::Periods(_) => {
                (span.from.plus(-LONGEST_DAY - 1), span.end.max(span.to.max(span.from).plus(2 * LONGEST_DAY)))
            }
        };
        Month::of(first).plus(1)..=Month::of(last)
    }
}

impl Ending {
    pub(crate) const ALL: [Self; 4] = [Self::NextStart, Self::LastInstant, Self::LastDay, Self::LastMonth];

    /// What a `to` names, if the same customer's `next` period follows it with no gap.
    pub(crate) fn shown_by(to: Moment, next: Moment) -> Option<Self> {
        match next.0.saturating_sub(to.0) {
            0 => Some(Self::NextStart),
            1..=Moment::MICROS_PER_MINUTE => Some(Self::LastInstant),
            gap if (23 * HOUR..=LONGEST_DAY).contains(&gap) => Some(Self::LastDay),
            _ => (to.end_of_named_month() == Some(next)).then_some(Self::LastMonth),
        }
    }

    /// A table's ending, from how many of its `pairs` of consecutive periods have `shown` each. Among dates, a gap of a
    /// month may well be a real one, so those name months only if most pairs say so.
    pub(crate) fn commonest(shown: [usize; 4], pairs: usize, is_in_months: bool) -> Self {
        let [next_start, .., last_month] = shown;
        if is_in_months && last_month >= next_start || 2 * last_month > pairs {
            return Self::LastMonth;
        }
        Self::ALL[(0..3).rev().max_by_key(|&at| shown[at]).unwrap_or_default()]
    }
}

impl Span {
    /// Which of a customer's spans, in order, held just before a moment. One that begins at that moment is too late.
    pub fn holding(spans: impl IntoIterator<Item = Self>, moment: Moment) -> Option<usize> {
        let held = with_ends(spans).filter(|&(_, span, end)| span.from < moment && moment <= end);
        held.last().map(|(at, ..)| at)
    }

    /// Whether it reaches from before a moment up to it. A month may have several such snapshots of one customer.
    pub fn reaches(self, moment: Moment) -> bool {
        self.from < moment && moment <= self.end
    }

    /// The pairs among a customer's spans, in order, that hold at the same time.
    pub(crate) fn overlaps(spans: impl IntoIterator<Item = Self>) -> impl Iterator<Item = [usize; 2]> {
        let (mut before, mut held) = (None, None);
        with_ends(spans).filter_map(move |(at, span, end)| {
            // Of two rows with the very same dates, nothing says which is the later.
            let twin = before.replace((at, span)).filter(|it| it.1 == span).map(|it| it.0);
            (span.from < end).then_some(())?;
            let other = held.replace((at, end)).filter(|&(_, end)| span.from < end);
            Some([twin.or(other.map(|it| it.0))?, at])
        })
    }

    /// Whether it lies within the hours by which the start of an `earlier` span may have been moved back to a day's.
    fn is_eve_of(self, earlier: Self) -> bool {
        let day = earlier.from.plus(Moment::MICROS_PER_MINUTE).midnight();
        let is_a_day = earlier.from == day || earlier.from.is_in_last_minute();
        is_a_day
            && day < self.from
            && self.from.max(self.end) < earlier.to.min(day.plus(Moment::LARGEST_OFFSET))
    }

    /// This span, with its times counted from a moment.
    pub(crate) fn since(self, moment: Moment) -> Self {
        let [from, to, end] = [self.from, self.to, self.end].map(|it| it.plus(-moment.0));
        Self { from, to, end }
    }
}

/// Each span with its place, and the first moment at which it no longer held.
fn with_ends(spans: impl IntoIterator<Item = Span>) -> impl Iterator<Item = (usize, Span, Moment)> {
    let mut spans = spans.into_iter().enumerate().peekable();
    std::iter::from_fn(move || {
        let (at, span) = spans.next()?;
        let never_held = |it: &Span| it.end <= it.from && it.from < span.to;
        while spans.next_if(|(_, next)| next.is_eve_of(span) || never_held(next)).is_some() {}
        let next = spans.peek().map(|(_, next)| next.from);
        Some((
            at,
            span,
            next.filter(|next| next.0.abs_diff(span.to.0) <= LONGEST_DAY as u64).unwrap_or(span.end),
        ))
    })
}
