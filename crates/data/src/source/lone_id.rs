//! An ID that a table's owner hands in without a row, as the bank does to erase a customer.

use charter::CustomerId;
use serde::{Deserialize, Serialize};

use super::{
    Description, Source,
    id_form::{IdForm, Rounded},
};

/// A table's `id_form`.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct IdRewriter(IdForm);

/// The ID could be either of two people's.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum UnclearId {
    #[error(
        "the ID `{0}` is written as a float, and is too long for one to hold exactly; write it with no fraction"
    )]
    Rounded(String),
    #[error(
        "the ID `{written}` may be a float, but the table's `id_form` makes it `{formed}`; write it as applications do"
    )]
    Dotted { written: String, formed: String },
}

impl Description {
    pub fn id_rewriter(&self) -> IdRewriter {
        IdRewriter(self.id_form.clone())
    }

    /// The same table, with its IDs as they are written.
    pub fn without_id_form(mut self) -> Self {
        self.id_form = IdForm::default();
        self
    }
}

impl Source {
    pub fn id_rewriter(&self) -> IdRewriter {
        self.description.id_rewriter()
    }
}

impl IdRewriter {
    /// The ID that the form makes of this one, if that is another.
    pub fn rewrite(&self, written: CustomerId) -> Result<Option<CustomerId>, UnclearId> {
        let mut formed = String::new();
        self.0
            .apply(written.as_str(), &mut formed)
            .map_err(|Rounded| UnclearId::Rounded(written.to_string()))?;
        if self.0.confuses(written.as_str()) {
            return Err(UnclearId::Dotted { written: written.to_string(), formed });
        }
        // What is no ID, such as an empty text, names nobody in any table.
        Ok(formed.parse().ok().filter(|&it| it != written))
    }
}

#[test]
fn an_id_is_rewritten_as_in_a_table_unless_it_may_be_a_neighbours() {
    let rewritten = |form: &str, id: &str| {
        let table: Description = toml::from_str(&format!("source = 'a'\nid_form = {{ {form} }}")).unwrap();
        table.id_rewriter().rewrite(id.parse().unwrap()).map(|it| it.map(|it| it.to_string()))
    };
    for (form, written, formed) in [
        ("", "042", None),
        ("remove = '-'", "100001", None),
        ("remove = '-'", "-", None),
        ("remove = '-'", "100-001", Some("100001")),
        ("remove = '.'", "4.711", Some("4711")),
        ("lowercase = true", "AB7", Some("ab7")),
        ("integers = true", "0042.0", Some("42")),
        ("digits = 4", "42", Some("0042")),
    ] {
        assert_eq!(rewritten(form, written), Ok(formed.map(String::from)), "{form}: {written}");
    }
    assert!(matches!(rewritten("remove = '.'", "42.0"), Err(UnclearId::Dotted { .. })));
    assert!(matches!(rewritten("integers = true", "9100000000000002.0"), Err(UnclearId::Rounded(_))));
}
