//! How one charter follows another.
//!
//! A charter needs the signature of each of its own members, and must keep all but at most one of the members
//! before it. So it takes all the others to expel a member, and everyone to admit one.

use crate::{
    Charter, CharterError, Digest, MIN_MEMBERS, Member, MemberId, Publication, SignedCharter, TopLayer,
};

/// What a successor is to change.
#[derive(Clone, Debug, Default)]
pub struct Amendment {
    /// Lines of TOML, as for [`Charter::amended`].
    pub terms: Vec<String>,
    /// New cards of present members.
    pub cards: Vec<Member>,
    pub expel: Option<String>,
    pub admit: Option<Member>,
}

impl Charter {
    pub fn successor(&self, amendment: &Amendment) -> Result<Self, CharterError> {
        let mut next = Self { amends: self.lineage(), ..self.clone() };
        for card in &amendment.cards {
            next.members[self.member_named(&card.name)?.index()] = card.clone();
        }
        if let Some(name) = &amendment.expel {
            next.members.remove(self.member_named(name)?.index());
        }
        if let Some(card) = &amendment.admit {
            if self.member(&card.name).is_some() {
                return Err(CharterError::AlreadyMember(card.name.clone()));
            }
            next.members.push(card.clone());
        }
        // Check before the terms are applied, for a clearer error, and again after, to cover the terms.
        next.may_succeed(self)?;
        let next = next.amended(&amendment.terms)?;
        next.may_succeed(self).map(|()| next)
    }

    /// Whether this names `former` as its predecessor, and changes no more than an amendment may.
    pub fn may_succeed(&self, former: &Self) -> Result<(), CharterError> {
        if self.amends != former.lineage() {
            return Err(CharterError::Unrelated(former.digest()));
        }
        self.may_replace(former)
    }

    /// Whether its members differ from those of `former` by no more than one amendment may make them.
    fn may_replace(&self, former: &Self) -> Result<(), CharterError> {
        if self.label_holder != former.label_holder || self.member(&former.label_holder).is_none() {
            return Err(CharterError::LabelHolder(former.label_holder.clone()));
        }
        let place = |it: &Member| {
            self.members.iter().position(|own| (&own.name, &own.public_key) == (&it.name, &it.public_key))
        };
        // Reordering the members would change no term, but would make every earlier version unfit for a rollback.
        if !former.members.iter().filter_map(place).is_sorted() {
            return Err(CharterError::Reordered);
        }
        let unseated = former.members.iter().filter(|it| place(it).is_none()).map(|it| it.name.as_str());
        self.may_unseat(unseated.collect(), former.members.len())
    }

    /// Whether the version after `served` may be made under this charter.
    ///
    /// It may unseat more than one of that version's members only by steps, each of which is among the `filed`
    /// charters and was signed by all of its members. So whoever is unseated second has agreed to the first step, and
    /// every unseating still takes all the others.
    pub fn may_follow(&self, served: &Publication, filed: &[SignedCharter]) -> Result<(), CharterError> {
        let signed: Vec<_> =
            filed.iter().filter_map(SignedCharter::verified).map(|it| (it.digest(), it)).collect();
        let judge = |charter: &Self, lawful: &[&(Digest, Self)]| {
            let is_a_step = lawful
                .iter()
                .any(|(digest, it)| charter.amends.contains(digest) && charter.may_replace(it).is_ok());
            if is_a_step { Ok(()) } else { charter.may_follow_at_once(served) }
        };
        let mut lawful = Vec::new();
        for step in self.amends.iter().rev().filter_map(|digest| signed.iter().find(|it| it.0 == *digest)) {
            if judge(&step.1, &lawful).is_ok() {
                lawful.push(step);
            }
        }
        judge(self, &lawful)
    }

    /// The version's signatures show whose keys were in force, so the charters in between are not needed.
    fn may_follow_at_once(&self, served: &Publication) -> Result<(), CharterError> {
        let contents = &served.manifest.contents;
        if !served.has_members_of(self) && !self.descends_from(contents.charter) {
            return Err(CharterError::Unrelated(contents.charter));
        }
        let unseated = contents.members.iter().zip(served.places_in(self)).filter(|(_, it)| it.is_none());
        self.may_unseat(unseated.map(|(name, _)| name.as_str()).collect(), contents.members.len())
    }

    /// A member is unseated if it is left out, or listed with another key.
    fn may_unseat(&self, unseated: Vec<&str>, out_of: usize) -> Result<(), CharterError> {
        match unseated[..] {
            [_, _, ..] => Err(CharterError::TooMany(unseated.join(" and "))),
            [name] if self.member(name).is_none() && out_of <= MIN_MEMBERS => {
                Err(CharterError::TooFew(name.into()))
            }
            _ => Ok(()),
        }
    }

    /// Whether `other` has replaced this charter, by one amendment or by several. Anyone can make up a charter that says
    /// so, so it counts only if two of this one's members have signed it, with the keys that they have here.
    pub fn is_amended_by(&self, other: &SignedCharter) -> bool {
        other.verified().filter(|it| it.amends.contains(&self.digest())).is_some_and(|later| {
            let has_signed = |own: &&Member| later.members.iter().any(|it| it.public_key == own.public_key);
            self.members.iter().filter(has_signed).count() >= 2
        })
    }

    /// Whether the digest is of this charter, or of one that it has replaced.
    pub fn descends_from(&self, charter: Digest) -> bool {
        self.lineage().contains(&charter)
    }

    fn lineage(&self) -> Vec<Digest> {
        [self.digest()].into_iter().chain(self.amends.iter().copied()).collect()
    }

    pub fn member_named(&self, name: &str) -> Result<MemberId, CharterError> {
        let unknown =
            || CharterError::NoMember { name: name.into(), members: self.member_names().join(", ") };
        self.member(name).ok_or_else(unknown)
    }

    /// Applies lines of TOML, such as `learning.commit_steps = 1`.
    pub fn amended(&self, amendments: &[String]) -> Result<Self, CharterError> {
        // A TOML value holds only 63 bits of the seed.
        let mut terms: toml::Table = Self { seed: 0, ..self.clone() }.to_toml().parse()?;
        for amendment in amendments {
            let changes = amendment.parse().map_err(|_| CharterError::Amendment(amendment.clone()))?;
            // A list of products that is given whole replaces the last, or none could ever be retired.
            if amendment.split('=').next().is_some_and(|key| key.trim() == "products") {
                terms.remove("products");
            }
            merge(&mut terms, changes);
        }
        let amended: Self = terms.try_into()?;
        if amended.seed != 0 {
            let rule = "cannot be amended; give it as --seed when the charter is first made".into();
            return Err(CharterError::Field { field: "seed", rule });
        }
        let mut amended = Self { seed: self.seed, source: self.source.clone(), ..amended };
        if amended.top_layer == TopLayer::Anchored {
            // Members should read the constants in the text that they sign.
            amended.anchor.get_or_insert_default();
        }
        amended.validate().map(|()| amended)
    }
}

fn merge(terms: &mut toml::Table, changes: toml::Table) {
    for (key, change) in changes {
        match (terms.get_mut(&key), change) {
            (Some(toml::Value::Table(terms)), toml::Value::Table(changes)) => merge(terms, changes),
            (_, change) => drop(terms.insert(key, change)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Secret, Signatures, Version, charter::tests::card};

    fn founded(names: &[&str]) -> Charter {
        Charter::new(names.iter().map(|name| card(name, 1)).collect(), "bank", 1)
    }

    fn without(charter: &Charter, name: &str) -> Result<Charter, CharterError> {
        charter.successor(&Amendment { expel: Some(name.into()), ..Amendment::default() })
    }

    fn version_under(charter: &Charter) -> Publication {
        let mut it = Publication { version: Version(1), ..Publication::default() };
        let contents = &mut it.manifest.contents;
        (contents.charter, contents.members) = (charter.digest(), charter.member_names());
        contents.heads_commitment = it.heads.commitment();
        let sign = |name: &String| it.manifest.sign(it.version, &Secret::of_trial(1, name));
        it.signatures = charter.member_names().iter().map(sign).collect();
        it
    }

    #[test]
    fn one_member_is_expelled_at_a_time_and_never_the_label_holder_or_one_of_three() {
        let five = founded(&["bank", "insurer", "payroll", "retailer", "telecom"]);
        assert!(matches!(without(&five, "bank"), Err(CharterError::LabelHolder(_))));
        let four = without(&five, "insurer").unwrap();
        let three = without(&four, "telecom").unwrap();
        assert_eq!(three.amends, [four.digest(), five.digest()]);
        assert!(matches!(without(&three, "payroll"), Err(CharterError::TooFew(_))));

        let served = version_under(&five);
        assert_eq!(
            served.places_in(&four),
            [Some(0), None, Some(1), Some(2), Some(3)].map(|it| it.map(MemberId))
        );
        assert!(
            four.may_follow(&served, &[]).is_ok() && three.may_follow(&version_under(&four), &[]).is_ok()
        );
        assert!(matches!(three.may_follow(&served, &[]), Err(CharterError::TooMany(_))));
        assert!(matches!(five.may_follow(&version_under(&four), &[]), Err(CharterError::Unrelated(_))));
    }

    #[test]
    fn the_bank_cannot_fill_the_seats_with_keys_of_its_own() {
        let former = founded(&["bank", "insurer", "telecom"]);
        let lawful = former.successor(&Amendment::default()).unwrap();
        let puppets = [["insurer", "telecom"], ["one", "other"]]
            .map(|[a, b]| vec![card("bank", 1), card(a, 2), card(b, 2)]);
        let swapped = vec![card("bank", 1), card("insurer", 1), card("other", 2)];
        for members in puppets.into_iter().chain([swapped]) {
            let forged = Charter { members, ..lawful.clone() };
            assert!(
                forged.may_succeed(&former).is_err()
                    && forged.may_follow(&version_under(&former), &[]).is_err()
            );
        }
        let smuggled = Charter { amends: vec![former.digest(), Digest::of(b"another")], ..lawful };
        assert!(smuggled.may_succeed(&former).is_err());
    }

    /// Signed by those of its members whose keys come from these seeds.
    fn signed(charter: &Charter, signers: &[(&str, u64)]) -> SignedCharter {
        let (text, mut signatures) = (charter.to_toml(), Signatures::default());
        for &(name, seed) in signers {
            signatures.add(&text, charter, name, &Secret::of_trial(seed, name));
        }
        SignedCharter { text, signatures }
    }

    #[test]
    fn no_one_member_can_make_up_an_amendment() {
        let four = founded(&["bank", "insurer", "payroll", "telecom"]);
        let three = without(&four, "telecom").unwrap();
        let signers = [("bank", 1), ("insurer", 1), ("payroll", 1)];
        assert!(
            four.is_amended_by(&signed(&three, &signers))
                && !four.is_amended_by(&signed(&three, &signers[..2]))
        );
        assert!(!three.is_amended_by(&signed(&three, &signers)));
        let own_keys = [("bank", 2), ("insurer", 2), ("payroll", 1)];
        let made_up = Charter { members: own_keys.map(|(name, seed)| card(name, seed)).into(), ..three };
        let made_up = signed(&made_up, &own_keys);
        assert!(made_up.verified().is_some() && !four.is_amended_by(&made_up));
    }

    #[test]
    fn a_second_member_may_go_before_the_next_version_only_if_it_signed_the_first_step() {
        let five = founded(&["bank", "insurer", "payroll", "retailer", "telecom"]);
        let new_key = |charter: &Charter, name| {
            charter.successor(&Amendment { cards: vec![card(name, 2)], ..Amendment::default() }).unwrap()
        };
        let (served, first) = (version_under(&five), new_key(&five, "insurer"));
        let second = without(&first, "telecom").unwrap();
        let everyone = [("bank", 1), ("insurer", 2), ("payroll", 1), ("retailer", 1), ("telecom", 1)];
        let (whole, forced) = (signed(&first, &everyone), signed(&first, &everyone[..4]));
        assert!(second.may_follow(&served, std::slice::from_ref(&whole)).is_ok());
        for filed in [&[][..], std::slice::from_ref(&forced)] {
            assert!(matches!(second.may_follow(&served, filed), Err(CharterError::TooMany(_))));
        }

        // Every step of a longer chain must be there, and signed.
        let (third, next) = (new_key(&second, "payroll"), signed(&second, &everyone[..4]));
        assert!(third.may_follow(&served, &[next.clone(), whole.clone()]).is_ok());
        for filed in [vec![whole.clone()], vec![next.clone()], vec![forced, next]] {
            assert!(third.may_follow(&served, &filed).is_err());
        }
        // A lawful step vouches only for the charters that name it.
        assert!(Charter { amends: vec![five.digest()], ..second }.may_follow(&served, &[whole]).is_err());
    }
}
