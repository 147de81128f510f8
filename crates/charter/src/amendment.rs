use crate::{Charter, CharterError};

impl Charter {
    /// Applies lines of TOML, such as `learning.commit_steps = 1`.
    pub fn amended(&self, amendments: &[String]) -> Result<Self, CharterError> {
        // A TOML value holds only 63 bits of the seed.
        let mut terms: toml::Table = Self { seed: 0, ..self.clone() }.to_toml().parse()?;
        for amendment in amendments {
            let changes = amendment.parse().map_err(|_| CharterError::Amendment(amendment.clone()))?;
            merge(&mut terms, changes);
        }
        let amended: Self = terms.try_into()?;
        if amended.seed != 0 {
            let rule = "cannot be amended; give it as --seed when the charter is first made".into();
            return Err(CharterError::Field { field: "seed", rule });
        }
        let amended = Self { seed: self.seed, ..amended };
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
