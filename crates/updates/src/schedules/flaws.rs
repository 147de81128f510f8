//! Shortcuts that look safe. Each is planted in what the shipped code is handed, and the invariants must catch it.

use std::ops::RangeInclusive;

use charter::{BatchId, Register};

use super::world::{Answer, BANK, Customer, KEYS, NAMES, Party, World};
use crate::{
    Index, LoggedRow,
    rule::{Batches, Contains, History, Hold, Value, Verdict},
    version_table::Given,
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// Two processes may give a batch the same name.
    ReuseNames,
    /// Take over without reading the log.
    NoLook,
    /// Positions ignore the clock.
    NoClock,
    /// Take no notice of the cursors that the bank shows.
    IgnoreShown,
    /// Acknowledge without the journal.
    NoJournal,
    /// Journals do not refill the store.
    NoPutBack,
    /// A repeat counts like any other row.
    HighestCopy,
    /// Only a submission's lowest copy counts.
    LowestCopy,
    /// A repeat wins although the table contains its first copy.
    SpentRepeat,
    /// A row counts as having seen those before it in its batch.
    SameBatch,
    /// A journal puts batches back without a note.
    NoNote,
    /// A row that was taken with no word of a loss counts although the loss has come to light.
    BlindIsNew,
    /// An erasure judges a copy, and not its submission.
    JudgeByCopy,
    /// Do not number above the kept tables' positions.
    BelowTable,
    /// A repeat is skipped only if the row just before it saw the original.
    WinnerSaw,
    /// A table contains a copy, and not its submission.
    TableByCopy,
    /// Take any retry although a gap is known.
    LostIds,
    /// Judge a row by the erasure's position alone.
    NoLife,
    /// A row that missed an erasure is always ended.
    DoubtIsEnded,
    /// A life is the number of erasures.
    LifeByCount,
    /// A version forgets an erasure once its roster has the return.
    TableEndsErasure,
    /// Of an erasure's copies, the highest `ends` counts.
    HighestEnds,
    /// Members do not hand erasures back.
    NoHandBack,
    /// The coordinator asks for what lies above one position.
    ScalarCursor,
    /// A compared table contains all below the log's end.
    ScalarCompared,
    /// An embedder answers although it lacks a batch.
    AnswerInGap,
    /// Thinning drops the bank's row that ended an erasure.
    ThinReturns,
    /// Thinning heeds only the newest table.
    ThinNewestTable,
    /// Thinning drops the keys of a customer who has a repeat.
    ThinRepeats,
    /// The `after` of an erasure from before 6.0.0 is ignored.
    NoAfter,
    /// An erasure gets an `after` although no ping said how far the member was served.
    AfterUnasked,
    /// A row is later than an erasure if its own copy is.
    AfterAnyCopy,
    /// A bank's row that crosses an erasure can undo it.
    AfterAtBank,
    /// A table speaks for an erased customer who is off its roster.
    TableAfterErasure,
    /// Gateways show only the cursors that were served.
    NoEcho,
    /// A retry heeds only the batches that are stored.
    NoClaims,
    /// A member's row passes an erasure by the two clocks.
    AfterByClock,
    /// A writer overlooks the claims and intents of others.
    NoCheck,
}

/// Each with a story that shows it.
pub const FLAWS: &[(Flaw, &str)] = &[
    (
        Flaw::ReuseNames,
        "send M0 277; finish M0 70; collect B0 411; erase M0 907; finish B0 421; collect M0 806",
    ),
    (Flaw::NoCheck, "send M0 0; finish M0 1; send M1 0; finish M1 1; retry M0 0; finish M0 1"),
    (Flaw::NoClaims, "send M0 0; step M0 1; retry M1 0; finish M1 1"),
    (Flaw::AfterByClock, "leap M0 4; send M0 0; finish M0 1; erase B0 0; finish B0 1"),
    (Flaw::NoLook, "send B1 436; retry B0 979"),
    (Flaw::NoClock, "send B0 679; retry B1 78; churn B0 664; hide B0 978"),
    (Flaw::IgnoreShown, "send B0 256; finish B0 339; collect B1 555; old_site B0 466"),
    (Flaw::NoJournal, "send M0 0; finish M0 1"),
    (Flaw::NoPutBack, "send M0 912; finish M0 485; hide M0 403"),
    (
        Flaw::HighestCopy,
        "send M1 650; send M0 91; step M0 180; finish M1 342; retry M1 40; step M1 224; publish M1 651",
    ),
    (
        Flaw::LowestCopy,
        "send B0 594; step B0 239; step B0 378; step B0 425; send B0 30; step B0 173; send B1 159; finish B1 639; retry B1 778; step B1 666; step B1 810; step B1 790",
    ),
    (
        Flaw::SpentRepeat,
        "send M0 0; step M0 1; send M1 1; finish M1 1; publish M1 3; send M1 0; finish M1 1; retry M1 2; finish M1 1",
    ),
    (
        Flaw::SameBatch,
        "send B1 818; step B1 96; send B0 611; send B1 525; step B0 564; step B1 534; send B0 291; send B0 407; step B1 725; finish B0 758; finish B1 333; retry B1 784; finish B1 211",
    ),
    (
        Flaw::BlindIsNew,
        "send M0 0; finish M0 1; send M0 0; finish M0 1; collect M0 0; old_disk M0 0; hide M0 8; retry M1 1; finish M1 1",
    ),
    (
        Flaw::NoNote,
        "send B1 555; send B1 388; hide B1 616; send B1 47; start B1 68; retry B0 447; finish B0 198; hide B0 360; send B1 248; retry B1 205",
    ),
    (Flaw::JudgeByCopy, "send M1 119; finish M1 290; hide M1 885; retry M0 956; erase B0 405"),
    (Flaw::BelowTable, "leap B1 844; send B1 517; finish B1 402; publish B0 109; old_site M0 268"),
    (
        Flaw::WinnerSaw,
        "leap M1 4; send M0 0; step M0 1; back_up M0 0; send M1 0; retry M1 1; step M1 1; old_store M0 9; step M0 1; step M0 1; send M0 0; finish M0 1",
    ),
    (
        Flaw::TableByCopy,
        "send B0 617; finish B0 175; hide B0 269; retry B1 142; finish B1 478; publish M0 898",
    ),
    (
        Flaw::LostIds,
        "send M0 546; finish M0 267; thin M0 245; hide M0 259; erase M0 12; retry B1 204; finish B1 852; collect B1 812; collect M1 984; old_disk M0 521; retry M0 277",
    ),
    (Flaw::NoLife, "send M0 282; finish M0 2; erase M0 377"),
    (Flaw::DoubtIsEnded, "cut B0 673; erase B0 862; finish B0 76; send M1 154"),
    (
        Flaw::LifeByCount,
        "erase B0 0; finish B0 1; send B0 0; step B0 1; old_site B0 0; erase B1 0; finish B1 1; land B0 0",
    ),
    (
        Flaw::TableEndsErasure,
        "send M0 84; retry M1 374; finish M0 168; step M1 103; erase M1 653; send B1 950; finish B1 718; publish M0 695",
    ),
    (
        Flaw::HighestEnds,
        "erase B0 0; finish B0 1; send M0 0; finish M0 1; collect M0 0; hide B0 0; retry B1 0; finish B1 1",
    ),
    (
        Flaw::NoHandBack,
        "erase M0 931; step B0 91; step B0 220; collect B1 422; collect M1 591; finish B0 436; old_site B1 274; send B0 283",
    ),
    (Flaw::ScalarCursor, "send B0 778; send B0 889; finish B0 791; collect_part B0 10"),
    (
        Flaw::ScalarCompared,
        "send B0 718; retry B1 301; erase M1 876; finish B1 203; collect B1 72; send M0 616; step M0 874; collect M1 209; publish M0 467",
    ),
    (Flaw::AnswerInGap, "send B0 256; finish B0 339; collect B1 555; old_site B0 466"),
    (
        Flaw::ThinReturns,
        "erase B1 10; finish B1 53; send B1 280; step B1 493; step B1 396; finish B1 669; publish B1 535; publish B1 549; collect B0 513; thin B0 413; publish B1 415",
    ),
    (
        Flaw::ThinNewestTable,
        "send B0 895; retry B1 267; finish B1 996; publish B1 4; collect_part B1 359; thin B1 408; roll_back B1 620",
    ),
    (
        Flaw::ThinRepeats,
        "send M0 0; finish M0 1; send M0 0; finish M0 1; hide M0 0; retry M1 1; finish M1 1; start M0 0; collect M0 0; thin M0 0",
    ),
    (Flaw::NoAfter, "erase M0 576; finish B0 726; send M0 651"),
    (
        Flaw::AfterUnasked,
        "send M1 908; finish M1 783; erase M1 324; leap B1 760; collect M1 261; finish B1 550",
    ),
    (Flaw::AfterAnyCopy, "send M0 867; finish M0 425; retry M1 981; erase M1 407; hide M0 766"),
    (Flaw::AfterAtBank, "send B0 844; erase M1 907; step B1 833"),
    (Flaw::TableAfterErasure, "erase M1 876; step B1 542; step B1 147; publish M0 467"),
    (
        Flaw::NoEcho,
        "send M0 967; finish M0 919; send M1 683; step M1 970; step M1 340; collect M1 200; retry M0 743; hide M1 127; step M0 776; collect_part M0 950; hide M0 171; old_disk M0 259",
    ),
];

/// What the rule is told of the batches.
struct Told<'a> {
    index: &'a Index,
    flaw: Option<Flaw>,
    /// The batch of the customer's last row but one.
    runner_up: Option<BatchId>,
}

impl Batches for Told<'_> {
    fn has_seen(&self, batch: BatchId, other: BatchId) -> bool {
        match self.flaw {
            Some(Flaw::SameBatch) if batch == other => true,
            Some(Flaw::WinnerSaw) if Some(batch) != self.runner_up => false,
            _ => self.index.has_seen(batch, other),
        }
    }

    fn were_parted(&self, one: BatchId, other: BatchId) -> bool {
        self.index.were_parted(one, other)
    }

    fn was_blind_to_a_loss(&self, batch: BatchId) -> bool {
        self.flaw != Some(Flaw::BlindIsNew) && self.index.was_blind_to_a_loss(batch)
    }

    fn was_put_back(&self, batch: BatchId) -> bool {
        match self.flaw {
            Some(Flaw::LowestCopy) => true,
            Some(Flaw::NoNote) => false,
            _ => self.index.was_put_back(batch),
        }
    }

    fn was_lost_at(&self, batch: BatchId, other: BatchId) -> bool {
        self.index.was_lost_at(batch, other)
    }

    fn still_lost(&self, loss: RangeInclusive<u64>) -> Option<RangeInclusive<u64>> {
        self.index.still_lost(loss)
    }
}

/// The shipped rule's value over these rows, under the served version.
pub fn value(world: &World, index: &Index, party: Party, customer: Customer, rows: Vec<LoggedRow>) -> Answer {
    let (key, table) = (&KEYS[customer], &world.hub.version.tables[party].shipped);
    let told = Told { index, flaw: world.flaw, runner_up: rows.iter().rev().nth(1).map(|row| row.batch) };
    let rows = distorted(world, index, party, customer, rows);
    let highest = world.has(Flaw::HighestEnds).then(|| highest_copies(index.register(), party));
    let history = History::new(key, &rows, &told, highest.as_ref().unwrap_or(index.register()), NAMES[party]);
    if world.has(Flaw::TableAfterErasure)
        && party != BANK
        && world.hub.version.register.life(key) == history.life()
        && history.value(&table.contains, Hold::Speaks) == Value::Table
    {
        return Answer::Table;
    }
    match table.value(key, &history, index.register()) {
        Given::Row(row) => Answer::Row(*row),
        Given::Sealed(_) | Given::Kept(_) | Given::Stranger => Answer::Table,
        Given::NoRecord => Answer::NoRecord,
        Given::Withheld => Answer::Withheld,
    }
}

fn distorted(
    world: &World,
    index: &Index,
    party: Party,
    customer: Customer,
    rows: Vec<LoggedRow>,
) -> Vec<LoggedRow> {
    let (key, table, register) =
        (&KEYS[customer], &world.hub.version.tables[party].shipped, index.register());
    let history = History::new(key, &rows, index, register, NAMES[party]);
    let (Some(flaw), Some(&winner)) = (world.flaw, history.winner(&table.contains)) else { return rows };
    let bounds = register.bounds(key, NAMES[party]);
    let only = |is_kept: &dyn Fn(&LoggedRow) -> bool| rows.iter().copied().filter(is_kept).collect();
    let all_good = || rows.iter().map(|&row| LoggedRow { life: history.life(), ..row }).collect();
    match flaw {
        Flaw::HighestCopy => rows[rows.len() - 1..].to_vec(),
        Flaw::SpentRepeat => {
            let unspent = History::new(key, &rows, index, &Register::default(), NAMES[party]);
            only(&|row| Some(row.submission) == unspent.winner(&Contains::NOTHING).map(|it| it.submission))
        }
        Flaw::JudgeByCopy if !history.is_in(&table.contains, &winner) => {
            let last_copy = rows.iter().rfind(|row| row.submission == winner.submission);
            last_copy.into_iter().copied().collect()
        }
        Flaw::TableByCopy if history.judge(&winner) == Verdict::Good => {
            let last_copy = rows.iter().rfind(|row| row.submission == winner.submission);
            last_copy.into_iter().copied().collect()
        }
        Flaw::NoLife if history.judge(&winner) == Verdict::Withheld => all_good(),
        Flaw::DoubtIsEnded if history.judge(&winner) == Verdict::Withheld => Vec::new(),
        Flaw::LifeByCount if world.oracle.lengths.get(&winner.life) == Some(&bounds.len()) => all_good(),
        Flaw::TableEndsErasure if table.sealed_row(key, register).is_some() => all_good(),
        Flaw::AfterAnyCopy
            if bounds
                .iter()
                .all(|it| it.after.is_some_and(|after| rows[rows.len() - 1].position > after)) =>
        {
            all_good()
        }
        Flaw::ThinRepeats if party != BANK || history.life().is_empty() => only(&|row| !row.is_thinned),
        _ => rows.clone(),
    }
}

fn highest_copies(register: &Register, party: Party) -> Register {
    let mut highest = Register::default();
    for erasure in register.iter() {
        let copies = register.iter().filter(|copy| copy.name == erasure.name);
        highest.insert(copies.max_by_key(|copy| copy.bounds_at(NAMES[party]).ends).unwrap().clone());
    }
    highest
}
