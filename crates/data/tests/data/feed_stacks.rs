//! Generated changes, as each tool and each stack of tools writes them, give the truth or a refusal.

use crate::{change_feeds::*, dated::random};

/// A tool's columns, and its cells for each kind of row. `#` stands for a stamp of two digits.
#[derive(Clone, Copy)]
struct Tool {
    names: &'static str,
    inserted: &'static str,
    updated: &'static str,
    deleted: &'static str,
    /// Whether it may write an update as a deletion and an insertion with one stamp.
    is_net: bool,
}

const fn tool(names: &'static str, [inserted, updated, deleted]: [&'static str; 3], is_net: bool) -> Tool {
    Tool { names, inserted, updated, deleted, is_net }
}

const SNOWFLAKE: Tool =
    tool("METADATA$ACTION,METADATA$ISUPDATE", ["INSERT,false", "INSERT,true", "DELETE,false"], true);
const DELTA: Tool = tool(
    "_change_type,_commit_version,_commit_timestamp",
    ["insert,#,2026-11-03 10:00:#", "update_postimage,#,2026-11-03 10:00:#", "delete,#,2026-11-03 10:00:#"],
    true,
);
const BIGQUERY: Tool = tool(
    "_CHANGE_TYPE,_CHANGE_TIMESTAMP",
    ["INSERT,2026-11-03 10:00:#", "UPDATE,2026-11-03 10:00:#", "DELETE,2026-11-03 10:00:#"],
    true,
);
const SOURCES: [Tool; 9] = [
    tool("SYS_CHANGE_OPERATION,SYS_CHANGE_VERSION", ["I,#", "U,#", "D,#"], true),
    tool("__$operation,__$start_lsn,__$seqval", ["2,0x#,0x01", "4,0x#,0x01", "1,0x#,0x01"], true),
    tool("header__change_oper,header__change_seq", ["I,#", "U,#", "D,#"], false),
    tool("_metadata_change_type,_metadata_timestamp", ["INSERT,#", "UPDATE,#", "DELETE,#"], false),
    tool("__op,__lsn", ["c,#", "u,#", "d,#"], false),
    tool("__deleted,__lsn,__source_ts_ms", ["false,#,#", "false,#,#", "true,#,#"], false),
    tool("_hoodie_operation,_hoodie_commit_time", ["I,#", "U,#", "D,#"], false),
    tool("_ab_cdc_deleted_at,_ab_cdc_lsn", [",#", ",#", "2026-11-03 09:00:00,#"], false),
    tool("_fivetran_deleted,_fivetran_synced", ["false,#", "false,#", "true,#"], true),
];
const WAREHOUSES: [&[Tool]; 5] =
    [&[SNOWFLAKE], &[DELTA], &[BIGQUERY], &[SNOWFLAKE, DELTA], &[SNOWFLAKE, BIGQUERY]];
const CUSTOMERS_PER_STACK: u64 = 24;

struct Dice(u64, u64);

impl Dice {
    fn below(&mut self, end: u64) -> u64 {
        self.1 += 1;
        random([self.0, self.1, 77], end)
    }
}

fn stamped(cells: &str, stamp: u64) -> String {
    cells.replace('#', &(10 + stamp).to_string())
}

/// The rows of each of a customer's changes, and what is true after the last.
fn changes(tool: Tool, dice: &mut Dice) -> (Vec<Vec<String>>, String) {
    let (mut now, mut changes) = (Some(dice.below(3)).filter(|_| dice.below(3) > 0), Vec::new());
    // Snowflake's stream has just the net change.
    for stamp in 0..if tool.names == SNOWFLAKE.names { 1 } else { 1 + dice.below(4) } {
        let (new, row) = (dice.below(3), |x: u64, cells| format!("7,{x},{}", stamped(cells, stamp)));
        let (rows, next) = match (now, dice.below(3)) {
            (None, _) => (vec![row(new, tool.inserted)], Some(new)),
            (Some(old), 0) => (vec![row(old, tool.deleted)], None),
            (Some(old), 1) if tool.is_net => {
                (vec![row(old, tool.deleted), row(new, tool.inserted)], Some(new))
            }
            (Some(_), _) => (vec![row(new, tool.updated)], Some(new)),
        };
        changes.push(rows);
        now = next;
    }
    (changes, now.map_or("7,1,true\n".into(), |x| format!("7,{x},\n")))
}

/// Holds many customers' shuffled rows to the truth. `wrap` gives the rows of a customer's changes as the file has them.
fn check(
    tool: Tool,
    others: &[Tool],
    may_refuse: bool,
    wrap: impl Fn(Vec<Vec<String>>, &mut Dice) -> Vec<String>,
) {
    let table = table("");
    let names = Vec::from_iter([&tool].into_iter().chain(others).map(|it| it.names)).join(",");
    for seed in 0..CUSTOMERS_PER_STACK {
        let mut dice = Dice(seed + 1000 * names.len() as u64, 0);
        let (changes, truth) = changes(tool, &mut dice);
        let mut rows = wrap(changes, &mut dice);
        rows.sort_by_cached_key(|_| dice.below(1000));
        let csv = format!("customer_id,x,{names}\n{}\n", rows.join("\n"));
        match served(&table, &formats(&csv)[dice.below(3) as usize]) {
            Ok(served) => assert_eq!(served, plain(&table, &truth), "{csv}"),
            Err(refusal) => {
                assert!(may_refuse && refusal.to_string().contains("order = "), "{refusal}\n{csv}")
            }
        }
    }
}

/// The rows of each change as some warehouses have appended them, in the commit that goes with it.
fn appended(changes: &[(u64, Vec<String>)], warehouses: &[Tool]) -> Vec<String> {
    let cells =
        |commit| String::from_iter(warehouses.iter().map(|it| format!(",{}", stamped(it.inserted, commit))));
    changes.iter().flat_map(|(commit, rows)| rows.iter().map(|row| row.clone() + &cells(*commit))).collect()
}

#[test]
fn every_single_tool_gives_the_truth() {
    for tool in [SNOWFLAKE, DELTA, BIGQUERY].into_iter().chain(SOURCES) {
        check(tool, &[], false, |changes, _| changes.concat());
    }
}

#[test]
fn events_that_warehouses_have_appended_in_order_give_the_truth_even_if_some_come_twice() {
    for (tool, warehouses) in SOURCES.into_iter().flat_map(|tool| WAREHOUSES.map(|it| (tool, it))) {
        check(tool, warehouses, false, |changes, dice| {
            let (mut commit, mut all) = (0, Vec::new());
            for rows in changes {
                for _ in 0..=dice.below(2) {
                    commit += dice.below(2);
                    all.push((commit, rows.clone()));
                }
            }
            appended(&all, warehouses)
        });
    }
}

#[test]
fn events_that_were_appended_late_give_the_truth_or_a_refusal() {
    let stacks = SOURCES.into_iter().flat_map(|tool| WAREHOUSES.map(|it| (tool, it)));
    let of_warehouses: [(Tool, &[Tool]); 3] =
        [(DELTA, &[SNOWFLAKE]), (BIGQUERY, &[SNOWFLAKE]), (SNOWFLAKE, &[DELTA])];
    for (tool, warehouses) in stacks.chain(of_warehouses) {
        check(tool, warehouses, true, |changes, dice| {
            let mut all = Vec::new();
            for rows in changes {
                all.extend((0..=dice.below(2)).map(|_| (dice.below(4), rows.clone())));
            }
            appended(&all, warehouses)
        });
    }
}

#[test]
fn another_tools_marks_that_a_warehouses_table_keeps_as_cells_do_not_hide_the_truth() {
    let keeping = |warehouse, kept: Tool, may_refuse| {
        check(warehouse, &[kept], may_refuse, |changes, dice| {
            let mut cells =
                || stamped(if dice.below(4) > 0 { kept.inserted } else { kept.updated }, dice.below(3));
            changes.concat().into_iter().map(|row| format!("{row},{}", cells())).collect()
        });
    };
    for warehouse in [SNOWFLAKE, DELTA, BIGQUERY] {
        SOURCES.into_iter().for_each(|kept| keeping(warehouse, kept, false));
    }
    // Either of two warehouses may be the outer one.
    for (warehouse, kept) in [(SNOWFLAKE, DELTA), (SNOWFLAKE, BIGQUERY), (DELTA, SNOWFLAKE)] {
        keeping(warehouse, kept, true);
    }
}
