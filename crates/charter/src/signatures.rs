use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Charter, Digest, MemberSet, Secret, Signature};

/// The members' signatures on a charter, by name. They cover its text, and not its parsed terms, so
/// that they outlive a release that adds a term with a default.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Signatures(BTreeMap<String, Signature>);

impl Signatures {
    /// Drops any that are left from another text, so that the members' files merge line by line.
    pub fn add(&mut self, text: &str, charter: &Charter, member: &str, secret: &Secret) {
        let lacking = self.lacking(text, charter);
        self.0.retain(|name, _| charter.member(name).is_some_and(|member| !lacking.contains(member)));
        self.0.insert(member.to_owned(), Signature::on(statement(text), secret));
    }

    /// The members of `charter` that have not signed `text`, from which it was read.
    pub fn lacking(&self, text: &str, charter: &Charter) -> MemberSet {
        let signed = |member: &crate::Member| {
            self.0.get(&member.name).is_some_and(|its| member.public_key.has_signed(statement(text), its))
        };
        charter.everyone().iter().filter(|member| !signed(&charter.members[member.index()])).collect()
    }
}

/// A charter's text and its signatures, as they are filed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedCharter {
    pub text: String,
    pub signatures: Signatures,
}

impl SignedCharter {
    /// The charter, if every one of its members has signed it.
    pub fn verified(&self) -> Option<Charter> {
        Charter::from_toml(&self.text).ok().filter(|it| self.signatures.lacking(&self.text, it).is_empty())
    }
}

fn statement(text: &str) -> Digest {
    Digest::of_json(&("tribunal charter", text))
}
