//! Products: the kinds of loan that the bank offers, each with its own cut-off. See `docs/products.md`.

use serde::{Deserialize, Serialize};

use crate::{
    Charter, CharterError, MAX_FIELD_NAME_BYTES, column_key,
    error::{require, require_plain},
};

pub const MAX_PRODUCTS: usize = 16;
/// What a loan's product is called in the bank's table, and in a request.
pub const PRODUCT: &str = "product";
/// The place, among a loan's terms, of a product that the charter does not list, such as one that is no longer sold.
pub const OTHER_PRODUCT: f64 = -1.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Product {
    /// Decline an application for this product above this probability of default.
    pub cutoff: f64,
}

impl Charter {
    /// The products' names in alphabetical order, which is that of their places.
    pub fn product_names(&self) -> Vec<String> {
        self.products.keys().cloned().collect()
    }

    pub fn product_place(&self, name: &str) -> Option<usize> {
        self.products.keys().position(|listed| listed == name)
    }

    /// The names of the numbers that describe one loan: the application fields, and then its product's place if there are products.
    pub fn loan_terms(&self) -> Vec<String> {
        self.application.iter().cloned().chain((!self.products.is_empty()).then(|| PRODUCT.into())).collect()
    }

    /// How many [`Self::loan_terms`] there are.
    pub fn loan_term_count(&self) -> usize {
        self.application.len() + usize::from(!self.products.is_empty())
    }

    /// The place of the product among one loan's terms, if it is a listed one.
    pub fn product_in(&self, terms: &[f64]) -> Option<usize> {
        terms.get(self.application.len()).filter(|&&place| place >= 0.0).map(|&place| place as usize)
    }

    /// The cut-off for a request that names none of its own.
    pub fn cutoff_for(&self, product: Option<&str>) -> f64 {
        product.and_then(|name| self.products.get(name)).map_or(self.cutoff, |product| product.cutoff)
    }

    /// The lowest cut-off that an answer for this product can be for.
    pub fn lowest_cutoff(&self, product: Option<&str>) -> f64 {
        let usual = self.cutoff_for(product);
        self.policy.cutoff_range.map_or(usual, |[low, _]| low.min(usual))
    }

    /// Whether an answer for this product may state this cut-off: the product's own, or one that a request may name.
    pub fn may_answer_at(&self, product: Option<&str>, cutoff: f64) -> bool {
        let own = product.and_then(|name| self.products.get(name));
        own.is_some_and(|product| product.cutoff == cutoff) || self.policy.allows_cutoff(cutoff)
    }

    pub(crate) fn validate_products(&self) -> Result<(), CharterError> {
        let count = self.products.len();
        require(count <= MAX_PRODUCTS, "products", format!("may list at most {MAX_PRODUCTS}, not {count}"))?;
        for (name, Product { cutoff }) in &self.products {
            require_plain("products", name, MAX_FIELD_NAME_BYTES)?;
            let rule = format!("must give `{name}` a `cutoff` strictly between 0 and 1");
            require(*cutoff > 0.0 && *cutoff < 1.0, "products", rule)?;
            let spellings = self.products.keys().filter(|other| other.eq_ignore_ascii_case(name));
            require(spellings.count() == 1, "products", format!("lists `{name}` twice, in other capitals"))?;
        }
        require(
            count == 0 || self.application.iter().all(|field| column_key(field) != PRODUCT),
            "products",
            "cannot be set while an application field is called `product`",
        )
    }
}

#[cfg(test)]
mod tests {
    use crate::{Charter, charter::tests::card};

    const BOTH: &str = "products={card={cutoff=0.08},auto={cutoff=0.05}}";

    fn with(terms: &[&str]) -> Result<Charter, String> {
        let plain = Charter::new(["bank", "insurer", "telecom"].map(|name| card(name, 1)).into(), "bank", 1);
        plain.amended(&Vec::from_iter(terms.iter().map(|&it| it.into()))).map_err(|error| error.to_string())
    }

    #[test]
    fn a_charter_without_products_does_not_mention_them() {
        assert!(!with(&[]).unwrap().to_toml().contains("product"));
        assert_eq!(with(&[BOTH, "products={}"]).unwrap().digest(), with(&[]).unwrap().digest());
    }

    #[test]
    fn a_whole_list_of_products_replaces_the_last_and_a_dotted_key_changes_one() {
        let cutoffs = |change| {
            let charter = Charter::from_toml(&with(&[BOTH, change]).unwrap().to_toml()).unwrap();
            ["auto", "card", "lease"].map(|name| charter.products.get(name).map(|it| it.cutoff))
        };
        assert_eq!(cutoffs("products.auto.cutoff = 0.06"), [Some(0.06), Some(0.08), None]);
        assert_eq!(cutoffs("products.lease = {cutoff = 0.1}"), [Some(0.05), Some(0.08), Some(0.1)]);
        assert_eq!(cutoffs("products = {card = {cutoff = 0.07}}"), [None, Some(0.07), None]);
    }

    #[test]
    fn a_mistaken_list_of_products_is_refused_in_words() {
        for (change, words) in [
            ("products.card.cutoff = 8.0", "`card` a `cutoff` strictly between"),
            ("products.card.cutoff = nan", "`card` a `cutoff` strictly between"),
            ("products.lease = {}", "cutoff"),
            ("products.card.limit = 1", "limit"),
            ("products.'car loan'.cutoff = 0.1", "car loan"),
            ("products.Card.cutoff = 0.1", "twice"),
            ("application = ['Product']", "called `product`"),
            ("banned_columns = ['product']", "which the bank needs"),
        ] {
            let error = with(&[BOTH, change]).unwrap_err();
            assert!(error.contains(words), "{error}");
        }
    }
}
