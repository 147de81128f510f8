//! When two spellings are one name. Exports change a name's capitals, accents and spacing as they please.

use unicode_normalization::UnicodeNormalization;

/// A text in lower case, without accents, and without the characters that take no room on a page.
pub fn plain_letters(text: &str) -> impl Iterator<Item = char> {
    let is_shown = |letter: &char| !matches!(letter, '\u{300}'..='\u{36f}' | '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}');
    // By way of capitals, since "ß" and "ss" share theirs.
    text.nfkd().filter(is_shown).flat_map(char::to_uppercase).flat_map(char::to_lowercase)
}

/// What all spellings of a column's name share: `customer_id`, `CUSTOMER_ID`, `Customer ID` and `customerId`.
pub fn column_key(name: &str) -> String {
    let parts_words = |letter: char| letter.is_whitespace() || letter.is_control() || "_-.".contains(letter);
    plain_letters(name).filter(|&letter| !parts_words(letter)).collect()
}

#[cfg(test)]
mod tests {
    use crate::Charter;

    #[test]
    fn no_spelling_of_a_banned_column_gets_past_the_charter() {
        let mut charter = Charter::new(Vec::new(), "bank", 0);
        charter.banned_columns = ["Âge", "post_code", "Größe", "loan amount"].map(String::from).into();
        charter.application = vec!["loan_amount".into()];
        for name in ["âge", "a\u{302}ge", "AGE", "ａｇｅ", "age\u{200b} ", "Post Code", "postCode", "GRÖSSE"]
        {
            assert!(charter.bans(name), "{name}");
        }
        assert!(!["wage", "age2", "loan_amount"].into_iter().any(|name| charter.bans(name)));
    }
}
