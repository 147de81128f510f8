use std::{collections::BTreeMap, fmt, str::FromStr, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    Anchor, CharterError, Digest, Gates, MAX_MEMBERS, MIN_MEMBERS, MemberId, MemberSet, PRODUCT, Policy,
    Product, PublicKey, Schedule, ServingTerms, TopLayer,
    error::{require, require_plain, require_within},
};

/// The most values that one tower may send about a customer.
pub const MAX_EMBEDDING_WIDTH: usize = 32;

/// The configuration that all members agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    /// The digest of the charter that this one replaces, and then of each before that. Whoever signs this
    /// one vouches for them, and so for the versions that were made under them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub amends: Vec<Digest>,
    /// The member that holds the labels and the roster, and runs the coordinators, the gateways and the ledger.
    pub label_holder: String,
    /// Decline above this probability of default. It is policy, because a cut-off tuned on
    /// served scores would let one member move the votes of panels it is not on.
    pub cutoff: f64,
    /// Seeds the order of rows and the heads' first weights. It is public, so towers start from their
    /// members' secrets instead.
    pub seed: u64,
    /// How many past versions stay in the stores, for rollbacks.
    #[serde(default = "default_keep_versions")]
    pub keep_versions: usize,
    /// For how many days more each member can give its reasons under a version that is no longer kept.
    #[serde(default = "default_explain_days")]
    pub explain_days: u32,
    /// A run halts once one of its stages has taken this long, so that no member can keep it open for ever.
    #[serde(default = "default_stage_deadline_seconds")]
    pub stage_deadline_seconds: u32,
    /// The share of customers that is never trained on, so that each candidate can be measured on them.
    #[serde(default = "default_held_out")]
    pub held_out: f64,
    /// With a dated history, the loans of this many of the latest matured months are never trained on either, so that each
    /// candidate is also measured out of time. A draft has 2. A charter that does not mention it has none.
    pub held_out_months: Option<u16>,
    /// The columns of the bank's that a request supplies and every head reads. They must be only the
    /// terms that bind the loan, such as its amount, since no panel is free of them.
    ///
    /// With the loan's terms, the AUC rose by .018 to .034 on synthetic data. There are none by default, since only the
    /// consortium knows which columns bind a loan. Name them if requests come with such terms. See
    /// `journal/application-fields.md`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub application: Vec<String>,
    /// The application fields of which a larger value never lowers any panel's risk.
    ///
    /// With it, nobody is declined a small loan and approved a large one. Its effect on accuracy was not measured by
    /// itself. There are none by default, since it would be wrong for some fields. Name those, like the amount, of
    /// which more is never safer. See `journal/monotone-heads.md`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub risk_rises_with: Vec<String>,
    /// The other application fields, of which a larger value may win an approval. If it is present, as in every draft,
    /// each field must be in one of the two lists.
    pub risk_may_fall_with: Option<Vec<String>>,
    /// Whether a run halts rather than learn from today's rows, which may already show the defaults. A draft has it on.
    /// A charter that does not mention it, such as a trial's, has it off. See `journal/safe-defaults.md`.
    pub require_history: Option<bool>,
    /// No member's towers may read a column with one of these names, in upper or lower case.
    ///
    /// That keeps a column out of the model whatever a member exports, which has no gain to measure. There are none by
    /// default, since what may not be used depends on the law and the members. Name any such column before the first
    /// training. It has no journal entry but `journal/bugs/D13-a-ban-stops-updates.md`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub banned_columns: Vec<String>,
    /// The kinds of loan, by name, each with a cut-off in place of the charter's. Every request must then name one.
    ///
    /// One model then ranks each product as well as a model of its own would. There are none by default, since only
    /// the bank knows them. Name them if its loans differ in their risk or in what they earn. See `journal/products.md`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub products: BTreeMap<String, Product>,
    #[serde(default, skip_serializing_if = "TopLayer::is_default")]
    pub top_layer: TopLayer,
    /// Only the anchored layer reads it.
    pub anchor: Option<Anchor>,
    #[serde(default)]
    pub policy: Policy,
    #[serde(default)]
    pub privacy: Privacy,
    #[serde(default)]
    pub learning: Learning,
    #[serde(default)]
    pub serving: ServingTerms,
    /// Without one, training waits for an operator's order.
    ///
    /// A schedule gives exactly one run a night through failovers, which was reasoned out and not measured. It is off
    /// by default, since every run discloses a little more and only the members know when their tables are ready. Set
    /// it once the nightly exports run, together with gates. See `journal/once-a-night.md`.
    pub schedule: Option<Schedule>,
    /// Without them, every candidate is published.
    ///
    /// The sample's gates rejected every candidate in which 30% of customers had been given a defaulter's rows, and
    /// none of 236 honest nights. A draft has some. A trial has none, since on its small tables chance alone fails them.
    /// Set them before its nights run unwatched. See `journal/gates.md`.
    pub gates: Option<Gates>,
    pub members: Vec<Member>,
    #[serde(skip)]
    pub source: Source,
}

/// The text that a charter was read from, if any. It is no part of the terms.
#[derive(Clone, Debug, Default)]
pub struct Source(Option<Arc<str>>);

impl PartialEq for Source {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

/// A member's card: all that it publishes about itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// It is permanent, unlike the member's place in the list.
    pub name: String,
    pub public_key: PublicKey,
    /// The certificate, in PEM, of the authority that vouches for this member's nodes. There are two
    /// while it is being rotated.
    pub authority: String,
}

impl Member {
    /// Short enough to read out over the telephone, and long enough that none can be forged.
    pub fn fingerprint(&self) -> String {
        format!("{:.32}", Digest::of_json(self))
    }

    pub fn validate(&self) -> Result<(), CharterError> {
        require_plain("members.name", &self.name, 40)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Privacy {
    pub disclosure: Disclosure,
    pub label_epsilon: Epsilon,
    /// Draw everyone's noisy label afresh after this long, spending another ε. Unset means never.
    ///
    /// New draws let the towers learn from outcomes that have changed since the last one. That gain was not measured.
    /// It is off by default, since ε is never spent unasked. Set it if the loan book turns over and the bank accepts
    /// that cost in each period. See `journal/label-coins.md` and `journal/bugs/D1-stale-noisy-labels.md`.
    pub redraw_days: Option<u32>,
}

/// How much the members' embeddings say about each customer. `docs/disclosure.md` compares the two.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Disclosure {
    /// Each tower sends one coarsely rounded risk score.
    #[default]
    Scores,
    /// Each tower sends several values, so that heads can learn products of different members' columns.
    /// The bank can recover much more of the columns from them.
    ///
    /// It gained .007 to .015 of AUC, in an earlier build, where most of the signal lay in such products. It is off by
    /// default, since one training gave away .84 of a narrow member's columns on average, as R², against about .5 under
    /// `scores`. Choose it only if the members trust the bank with their columns. See `journal/disclosure.md`.
    Rich,
}

/// The model's shape and pace. Whatever is unset is chosen from the number of labelled rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Learning {
    pub tower_hidden: usize,
    /// The values that a tower sends when `privacy.disclosure` is `rich`. With `scores` it sends one.
    pub embedding_width: usize,
    pub head_hidden: usize,
    pub epochs: Option<u32>,
    /// Rows in one synchronous update.
    pub step_rows: Option<usize>,
    /// Rows in one message. It has no effect on the weights.
    pub batch_rows: Option<usize>,
    /// Steps in one commit. It has no effect on the weights.
    pub commit_steps: Option<u64>,
}

impl Default for Learning {
    fn default() -> Self {
        Self {
            tower_hidden: 32,
            embedding_width: 4,
            head_hidden: 32,
            epochs: None,
            step_rows: None,
            batch_rows: None,
            commit_steps: None,
        }
    }
}

fn default_held_out() -> f64 {
    0.05
}

fn default_explain_days() -> u32 {
    90
}

fn default_stage_deadline_seconds() -> u32 {
    6 * 60 * 60
}

fn default_keep_versions() -> usize {
    3
}

impl Charter {
    /// A charter with the default policy.
    pub fn new(members: Vec<Member>, label_holder: &str, seed: u64) -> Self {
        Self {
            amends: Vec::new(),
            label_holder: label_holder.to_owned(),
            cutoff: 0.12,
            seed,
            keep_versions: default_keep_versions(),
            explain_days: default_explain_days(),
            stage_deadline_seconds: default_stage_deadline_seconds(),
            held_out: default_held_out(),
            held_out_months: None,
            application: Vec::new(),
            risk_rises_with: Vec::new(),
            risk_may_fall_with: None,
            require_history: None,
            banned_columns: Vec::new(),
            products: BTreeMap::new(),
            top_layer: TopLayer::default(),
            anchor: None,
            policy: Policy::default(),
            privacy: Privacy::default(),
            learning: Learning::default(),
            serving: ServingTerms::default(),
            schedule: None,
            gates: None,
            members,
            source: Source::default(),
        }
    }

    /// A new charter with the safeguards that a real consortium should have, unless its members waive them.
    pub fn draft(members: Vec<Member>, label_holder: &str, seed: u64) -> Self {
        Self {
            risk_may_fall_with: Some(Vec::new()),
            require_history: Some(true),
            held_out_months: Some(2),
            gates: Some(Gates::usual()),
            ..Self::new(members, label_holder, seed)
        }
    }

    pub fn from_toml(text: &str) -> Result<Self, CharterError> {
        let charter: Self = toml::from_str(text)?;
        charter.validate()?;
        Ok(Self { source: Source(Some(text.into())), ..charter })
    }

    /// The very text that it was read from, unless its terms have been changed since.
    pub fn to_toml(&self) -> String {
        match &self.source.0 {
            Some(text) if toml::from_str(text).is_ok_and(|read: Self| read == *self) => text.to_string(),
            _ => toml::to_string(self).expect("a charter is a table of plain values"),
        }
    }

    /// It covers the exact text, so it outlives a release that adds a term with a default.
    pub fn digest(&self) -> Digest {
        Digest::of(self.to_toml().as_bytes())
    }

    /// The digest of the charter that founded the consortium, which no amendment changes.
    pub fn consortium(&self) -> Digest {
        self.amends.last().copied().unwrap_or_else(|| self.digest())
    }

    pub fn everyone(&self) -> MemberSet {
        MemberSet::all(self.members.len())
    }

    pub fn member(&self, name: &str) -> Option<MemberId> {
        self.everyone().iter().find(|&member| self.name(member) == name)
    }

    pub fn name(&self, member: MemberId) -> &str {
        &self.members[member.index()].name
    }

    pub fn names(&self, members: MemberSet) -> Vec<String> {
        members.iter().map(|member| self.name(member).to_owned()).collect()
    }

    pub fn member_names(&self) -> Vec<String> {
        self.names(self.everyone())
    }

    /// Whether a column is banned, under any spelling of its name.
    pub fn bans(&self, column: &str) -> bool {
        let is_listed =
            self.banned_columns.iter().any(|it| crate::column_key(it) == crate::column_key(column));
        is_listed && !self.needed_columns().any(|needed| needed == column)
    }

    /// Whether a column of the bank's holds an application field or the product, under any spelling of its name.
    pub fn has_field(&self, column: &str) -> bool {
        self.loan_terms().iter().any(|field| crate::column_key(field) == crate::column_key(column))
    }

    fn needed_columns(&self) -> impl Iterator<Item = &str> {
        let product = (!self.products.is_empty()).then_some(PRODUCT);
        self.application.iter().map(String::as_str).chain(["customer_id", "default"]).chain(product)
    }

    /// A version that has been served for longer has missed a night, and the operators are alerted.
    pub fn max_version_age(&self) -> Duration {
        Duration::from_secs(self.schedule.clone().unwrap_or_default().every_seconds.into()) * 3 / 2
    }

    /// The label holder, whatever its name.
    pub fn bank(&self) -> MemberId {
        self.member(&self.label_holder).expect("a valid charter lists its label holder")
    }

    pub fn validate(&self) -> Result<(), CharterError> {
        let count = self.members.len();
        require(
            (MIN_MEMBERS..=MAX_MEMBERS).contains(&count),
            "members",
            format!("must list {MIN_MEMBERS} to {MAX_MEMBERS} members, not {count}"),
        )?;
        for (index, member) in self.members.iter().enumerate() {
            let name = &member.name;
            member.validate()?;
            let shared = |other: &Member| {
                other.name == *name
                    || other.authority == member.authority
                    || other.public_key == member.public_key
            };
            require(
                !self.members[..index].iter().any(shared),
                "members",
                format!("gives {name} the name, key or authority of an earlier member"),
            )?;
        }
        require(self.member(&self.label_holder).is_some(), "label_holder", "must name one of the members")?;
        require(self.cutoff > 0.0 && self.cutoff < 1.0, "cutoff", "must lie strictly between 0 and 1")?;
        require(
            self.policy.cutoff_range.is_none() || self.application.iter().all(|field| field != "cutoff"),
            "policy.cutoff_range",
            "cannot be set while an application field is called `cutoff`",
        )?;
        require_within("keep_versions", self.keep_versions, 0..=16)?;
        require(self.stage_deadline_seconds > 0, "stage_deadline_seconds", "must be at least 1")?;
        require(self.privacy.redraw_days != Some(0), "privacy.redraw_days", "must be at least 1")?;
        require_within("held_out", self.held_out, 0.0..=0.5)?;
        require_within("held_out_months", self.held_out_months.unwrap_or_default(), 0..=36)?;
        self.schedule.iter().try_for_each(Schedule::validate)?;
        self.gates.iter().try_for_each(|gates| gates.validate(self.held_out))?;
        crate::application::validate(
            &self.application,
            &self.risk_rises_with,
            self.risk_may_fall_with.as_deref(),
        )?;
        self.validate_products()?;
        for needed in self.needed_columns() {
            require(
                !self.banned_columns.iter().any(|banned| banned.to_lowercase() == needed.to_lowercase()),
                "banned_columns",
                format!("cannot list `{needed}`, which the bank needs"),
            )?;
        }
        self.anchor.iter().try_for_each(Anchor::validate)?;
        require_within("policy.min_records", self.policy.min_records, 1..=count)?;
        self.policy.validate()?;
        self.serving.validate()?;
        self.learning.validate()
    }
}

impl Learning {
    fn validate(&self) -> Result<(), CharterError> {
        require_within("learning.tower_hidden", self.tower_hidden, 1..=512)?;
        require_within("learning.embedding_width", self.embedding_width, 1..=MAX_EMBEDDING_WIDTH)?;
        require_within("learning.head_hidden", self.head_hidden, 1..=512)?;
        require_within("learning.epochs", self.epochs, 1..=100_000)?;
        require_within("learning.step_rows", self.step_rows, 1..=1 << 20)?;
        require_within("learning.batch_rows", self.batch_rows, 1..=1 << 13)?;
        require_within("learning.commit_steps", self.commit_steps, 1..=1 << 20)
    }
}

/// How much a customer's own label may show in what members are sent. Written as a number, or `"off"`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "toml::Value", into = "toml::Value")]
pub enum Epsilon {
    Off,
    Of(f64),
}

impl Default for Epsilon {
    fn default() -> Self {
        Self::Of(1.0)
    }
}

impl FromStr for Epsilon {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.parse::<f64>() {
            Ok(epsilon) if epsilon > 0.0 && epsilon.is_finite() => Ok(Self::Of(epsilon)),
            _ if text == "off" => Ok(Self::Off),
            _ => Err(format!("the label epsilon must be a positive number or \"off\", not {text}")),
        }
    }
}

impl TryFrom<toml::Value> for Epsilon {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        value.as_str().map_or_else(|| value.to_string().parse(), str::parse)
    }
}

impl From<Epsilon> for toml::Value {
    fn from(epsilon: Epsilon) -> Self {
        match epsilon {
            Epsilon::Off => "off".into(),
            Epsilon::Of(epsilon) => epsilon.into(),
        }
    }
}

impl fmt::Display for Epsilon {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Off => f.write_str("off"),
            Self::Of(epsilon) => epsilon.fmt(f),
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::Secret;

    pub fn card(name: &str, seed: u64) -> Member {
        let public_key = PublicKey::of(&Secret::of_trial(seed, name));
        Member { name: name.into(), public_key, authority: format!("{name}'s certificate") }
    }

    fn sample() -> Charter {
        Charter::new(["bank", "insurer", "telecom"].map(|name| card(name, 1)).into(), "bank", u64::MAX)
    }

    #[test]
    fn a_charter_reads_back_as_written() {
        for label_epsilon in [Epsilon::Off, Epsilon::Of(0.5)] {
            let privacy = Privacy { disclosure: Disclosure::Rich, label_epsilon, redraw_days: Some(90) };
            let charter = Charter { privacy, ..sample() };
            let text = format!("# Agreed in May.\n{}", charter.to_toml());
            let read = Charter::from_toml(&text).unwrap();
            assert_eq!((&read, read.digest()), (&charter, Digest::of(text.as_bytes())));
            assert!(Charter { cutoff: 0.5, ..read }.to_toml().contains("cutoff = 0.5"));
        }
    }

    #[test]
    fn only_a_charter_that_chooses_the_anchored_layer_mentions_it_and_it_spells_out_the_constants() {
        assert!(!["anchor", "top_layer", "min_records"].iter().any(|word| sample().to_toml().contains(word)));
        let text = sample().amended(&["top_layer = 'anchored'".into()]).unwrap().to_toml();
        assert!(
            text.contains("[anchor]\nweight = 0.8\nmax_fall = 0.3\nmax_rise = 0.4\nmax_offer_rise = 1.5\n")
        );
    }

    #[test]
    fn errors_name_the_field() {
        let edits = [
            ("cutoff = 0.12", "cutoff = 0.12\ncutof = 0.2", "cutof"),
            ("cutoff = 0.12", "cutoff = 1.0", "cutoff"),
            ("[policy]", "[policy]\ncutoff_range = [0.3, 0.05]", "policy.cutoff_range"),
            ("[policy]", "[policy]\ncutoff_range = [0.0, 0.3]", "policy.cutoff_range"),
            ("[policy]", "[policy]\ncutoff_range = [0.1, nan]", "policy.cutoff_range"),
            ("label_epsilon = 1.0", "label_epsilon = -1", "label_epsilon"),
            ("disclosure = \"scores\"", "disclosure = \"all\"", "`scores` or `rich`"),
            ("held_out = 0.05", "held_out = 0.9", "held_out"),
            ("held_out = 0.05", "held_out = 0\ngates.min_auc = 0.7", "held_out"),
            ("held_out = 0.05", "application = ['default']", "`application` cannot list `default`"),
            ("held_out = 0.05", "application = ['term', 'term']", "`application` lists `term` twice"),
            ("held_out = 0.05", "risk_rises_with = ['amount']", "`risk_rises_with` may list only fields"),
            ("held_out = 0.05", "application = ['loan amount']", "application"),
            ("held_out = 0.05", "gates.min_auc = 70", "gates.min_auc"),
            ("held_out = 0.05", "schedule.at_utc = \"25:00\"", "schedule.at_utc"),
            ("held_out = 0.05", "schedule.every_seconds = 0", "schedule.every_seconds"),
            ("flagged = \"refer\"", "flagged = \"approve\"", "`refer`, `strict`, `offer`"),
            ("max_discount = 0.2", "max_discount = -0.2", "policy.max_discount"),
            ("max_surcharge = 0.6", "max_surcharge = nan", "policy.max_surcharge"),
            ("reduced_limit = 0.25", "reduced_limit = 25", "policy.reduced_limit"),
            ("absence_grace_seconds = 0", "absence_grace_seconds = 86400", "policy.absence_grace_seconds"),
            ("held_out = 0.05", "top_layer = 'ladder'", "`panels` or `anchored`"),
            ("held_out = 0.05", "anchor.weight = nan", "anchor.weight"),
            ("held_out = 0.05", "anchor.max_fall = -0.3", "anchor.max_fall"),
            ("held_out = 0.05", "anchor.max_rise = 2", "anchor.max_offer_rise"),
            ("max_discount = 0.2", "min_records = 0", "policy.min_records"),
            ("max_discount = 0.2", "min_records = 4", "`policy.min_records` must be from 1 to 3"),
            ("tower_hidden = 32", "tower_hidden = 0", "learning.tower_hidden"),
            ("label_holder = \"bank\"", "label_holder = \"baker\"", "label_holder"),
            ("name = \"insurer\"", "name = \"bank\"", "members"),
        ];
        for (from, to, field) in edits {
            let error = Charter::from_toml(&sample().to_toml().replace(from, to)).unwrap_err().to_string();
            assert!(error.contains(field), "{error}");
        }
    }
}
