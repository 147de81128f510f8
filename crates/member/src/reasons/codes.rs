//! Reason codes: what a member is willing to tell the bank about why it counted against a customer.

use std::{collections::HashMap, path::Path};

use anyhow::{Context, Result, bail, ensure};
use charter::{Charter, CustomerId, Slopes, Version, column_key};
use cluster::{blocking, store::Store};
use data::{
    DataError,
    reasons::{Effects, principal},
};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use super::Cited;
use crate::archive::Snapshot;

/// A member's own grouping of its columns, as it writes that in TOML.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Codebook {
    #[serde(rename = "reason")]
    groups: Vec<Group>,
    /// By column, the place of its group, since every customer has the same columns.
    #[serde(skip)]
    places: RwLock<HashMap<String, Option<usize>>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Group {
    code: String,
    text: String,
    /// A name that ends in `*` stands for all that begin so. A column belongs to the first group that lists it.
    columns: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Code {
    pub code: String,
    pub text: String,
}

/// All that crosses to the bank for one decision. It has no value, no column's name, and no effect either,
/// since an effect is a fine-grained function of a value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Release {
    pub member: String,
    pub customer_id: CustomerId,
    pub version: Version,
    pub row: Cited,
    /// If there are no codes, whether that is because the member had no record. It has told the bank that before.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub no_record: Option<bool>,
    /// The code that counted most against the customer comes first.
    pub codes: Vec<Code>,
}

impl Codebook {
    /// Fails if a name matches none of a version's `columns`, while some column is left to a name with a `*`. That column may
    /// be the one that was meant, and its customers would be given a false reason. `data` is the folder with the member's table.
    pub async fn check(
        &self,
        (store, data): (&Store, &Path),
        slopes: &Slopes,
        columns: &[&str],
    ) -> Result<()> {
        let banned = Charter::from_toml(&slopes.charter)?.banned_columns;
        if self.check_names(columns, &banned, &[]).is_ok() {
            return Ok(());
        }
        let mut others = Snapshot::columns_of_all(store, &slopes.member).await?;
        let (data, member) = (data.to_owned(), slopes.member.clone());
        let todays = move || {
            let table = cluster::tables::find(&data, &member)?;
            Ok::<_, DataError>(Vec::from_iter(table.features(false).into_iter().map(String::from)))
        };
        // A table that cannot be read vouches for no name.
        others.extend(blocking(todays).await.ok());
        self.check_names(columns, &banned, &others)
    }

    /// A name is no mistake if it is a `banned` column's. Nor is it if one of the member's `others` tables has it beside all
    /// the columns that are left to a `*`, since it is then no other name for any of those.
    fn check_names(&self, columns: &[&str], banned: &[String], others: &[Vec<String>]) -> Result<()> {
        let names = || self.groups.iter().flat_map(|group| &group.columns).filter(|name| *name != "*");
        let is_listed = |column: &&str| names().any(|name| !name.ends_with('*') && stands_for(name, column));
        let left = Vec::from_iter(columns.iter().copied().filter(|it| !is_listed(it)));
        let has = |table: &[String], name: &str| table.iter().any(|column| stands_for(name, column));
        let is_in_use = |name: &str| columns.iter().any(|column| stands_for(name, column));
        for name in names().filter(|name| !is_in_use(name) && !has(banned, name)) {
            let lacked_by =
                |table: &[String]| Vec::from_iter(left.iter().copied().filter(|it| !has(table, it)));
            let doubts = others.iter().filter(|table| has(table, name)).map(|table| lacked_by(table));
            if let Some(column) = doubts.min_by_key(Vec::len).as_ref().unwrap_or(&left).first() {
                bail!(
                    "`{name}` in the file of codes matches no column of this version, and may be meant for one that only a \
                     `*` covers, such as `{column}`; correct that name, or remove it, or list such columns in full"
                );
            }
        }
        Ok(())
    }

    /// One customer's codes: those whose columns counted most against them, or the likeliest if none stands clear.
    pub fn release(
        &self,
        slopes: &Slopes,
        customer_id: CustomerId,
        row: Cited,
        effects: &Effects,
    ) -> Result<Release> {
        let mut codes = self.rank_by(effects.columns(), |is_chosen| effects.together(is_chosen))?;
        if codes.is_empty() {
            let groups = Vec::from_iter(effects.columns().filter_map(|column| self.group_of(column)));
            codes.extend(effects.likeliest(|at| groups[at]).map(|group| self.groups[group].code()));
        }
        let no_record = codes.is_empty().then_some(effects.is_empty());
        Ok(Release {
            member: slopes.member.clone(),
            customer_id,
            version: slopes.version,
            row,
            no_record,
            codes,
        })
    }

    /// `together` gives the log-odds that the chosen columns add.
    fn rank_by<'a>(
        &self,
        columns: impl IntoIterator<Item = &'a str>,
        together: impl Fn(&dyn Fn(&str) -> bool) -> f32,
    ) -> Result<Vec<Code>> {
        for (at, Group { code, .. }) in self.groups.iter().enumerate() {
            ensure!(
                self.groups[..at].iter().all(|it| it.code != *code),
                "the code {code} is there twice; merge the two"
            );
        }
        let mut groups = HashMap::new();
        for column in columns {
            let advice = || format!("the column `{column}` has no code; list it, or end with a code for `*`");
            groups.insert(column, self.group_of(column).with_context(advice)?);
        }
        let total = |(at, group)| (group, together(&|column| groups[column] == at));
        let totals = Vec::from_iter(self.groups.iter().enumerate().map(total));
        Ok(principal(&totals, |&(_, total)| total).into_iter().map(|(group, _)| group.code()).collect())
    }

    fn group_of(&self, column: &str) -> Option<usize> {
        let known = self.places.read().get(column).copied();
        known.unwrap_or_else(|| {
            let place = self.groups.iter().position(|group| group.has(column));
            self.places.write().insert(column.into(), place);
            place
        })
    }
}

impl Group {
    fn code(&self) -> Code {
        Code { code: self.code.clone(), text: self.text.clone() }
    }

    fn has(&self, column: &str) -> bool {
        self.columns.iter().any(|name| stands_for(name, column))
    }
}

/// Whether a name in a codebook covers a column, however each is spelled. `late_*` covers `Late Bills`, but not `latest`.
fn stands_for(name: &str, column: &str) -> bool {
    let Some(start) = name.strip_suffix('*') else { return column_key(name) == column_key(column) };
    if column.starts_with(start) {
        return true;
    }
    let (key, parts_words) = (column_key(start), |letter: char| column_key(&letter.to_string()).is_empty());
    let ends_a_word = |((_, last), (at, next)): ((usize, char), (usize, char))| {
        let is_between = parts_words(next)
            || last.is_lowercase() && next.is_uppercase()
            || last.is_numeric() != next.is_numeric();
        is_between && column_key(&column[..at]) == key
    };
    column_key(column).starts_with(&key)
        && (!start.ends_with(parts_words)
            || column.char_indices().zip(column.char_indices().skip(1)).any(ends_a_word))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_code_counts_for_all_its_columns_together_and_no_column_may_lack_one() {
        let group = |code: &str, column: &str| Group {
            code: code.into(),
            text: String::new(),
            columns: vec![column.into()],
        };
        let groups = vec![group("age", "tenure"), group("late", "late_*"), group("rest", "*")];
        let mut book = Codebook { groups, places: RwLock::default() };
        let effects = [("tenure", 0.3), ("late_1", 0.2), ("late_2", 0.2), ("tenure_2", 0.5), ("plan", -0.6)];
        let rank = |book: &Codebook| {
            book.rank_by(effects.map(|it| it.0), |is_chosen| {
                effects.iter().filter(|it| is_chosen(it.0)).map(|it| it.1).sum()
            })
        };
        assert!(rank(&book).unwrap().iter().map(|it| &it.code).eq(["late", "age"]));
        book.groups.pop();
        book.places.write().clear();
        assert!(rank(&book).unwrap_err().to_string().contains("`tenure_2` has no code"));
    }

    #[test]
    fn a_name_finds_its_columns_in_any_spelling_and_one_that_finds_none_is_refused() {
        for column in ["days_late_m1", "DAYS_LATE_M1", "Days Late M1", "daysLateM1", "DAYSLATE1"] {
            assert!(stands_for("days_late_*", column) && stands_for("Days-L*", column), "{column}");
        }
        assert!(stands_for("durée", "DUREE") && !stands_for("days_late_*", "DAYS_LATEST"));

        let group = Group {
            code: "T".into(),
            text: String::new(),
            columns: ["lates_*", "*"].map(String::from).into(),
        };
        let book = Codebook { groups: vec![group], places: RwLock::default() };
        assert!(book.check_names(&["late_1"], &[], &[]).unwrap_err().to_string().contains("`lates_*`"));
        book.check_names(&["LATES_1", "plan"], &[], &[]).unwrap();
        book.check_names(&["plan"], &["lates_1".into()], &[]).unwrap();
        book.check_names(&[], &[], &[]).unwrap();
    }

    #[test]
    fn a_mistyped_name_is_refused_although_a_broader_prefix_takes_its_column() {
        let is_refused = |broader: &str| {
            let group =
                |name: &str| Group { code: name.into(), text: String::new(), columns: vec![name.into()] };
            let book =
                Codebook { groups: ["days_lates_*", broader].map(group).into(), places: RwLock::default() };
            book.check_names(&["days_late_m1", "days_employed"], &[], &[]).is_err()
        };
        assert!(is_refused("*"));
        assert!(is_refused("days_*"), "a name that matches nothing passes");
    }

    #[test]
    fn a_name_may_be_of_a_column_that_has_come_or_gone_but_not_of_one_that_was_renamed() {
        let group = |name: &str| Group { code: name.into(), text: String::new(), columns: vec![name.into()] };
        let book =
            Codebook { groups: ["arrears", "bill_*", "*"].map(group).into(), places: RwLock::default() };
        let beside = |other: &[&str]| {
            let other = Vec::from_iter(other.iter().map(|&it| it.to_owned()));
            book.check_names(&["bill_1", "late"], &[], &[vec!["bill_1".into()], other])
        };
        beside(&["ARREARS", "bill_1", "bill_2", "late"]).unwrap();
        assert!(beside(&["arrears", "bill_1"]).unwrap_err().to_string().contains("`late`"));
        assert!(beside(&["bill_1", "late"]).is_err());
    }
}
