//! The findings as files: JSON, a page of Markdown, and the page's plots.

use std::{fs, path::Path};

use anyhow::{Context, Result};

use super::{Findings, plots, tables};

/// Its prose states no figure. Each `{name}` in it stands for a table, or a sentence.
const PAGE: &str = include_str!("page.md");

impl Findings {
    pub fn write(&self, folder: &Path) -> Result<()> {
        let fill = |page: String, (name, text): (&str, String)| {
            page.replace(&format!("{{{name}}}"), text.trim_end())
        };
        let files = [
            ("attacks.json", serde_json::to_string(self)?),
            ("attacks.md", tables::all(self).into_iter().fold(PAGE.to_owned(), fill)),
            ("attacks-flips.svg", plots::flips(self)?),
            ("attacks-quality.svg", plots::quality(self)?),
            ("attacks-labels.svg", plots::labels(self)?),
        ];
        files.into_iter().try_for_each(|(name, text)| {
            fs::write(folder.join(name), text)
                .with_context(|| format!("cannot write to {}", folder.display()))
        })
    }
}
