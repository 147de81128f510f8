//! `tribunal synth`.

use std::path::{Path, PathBuf};

use clap::Args;
use data::synth::{Settings, World};

use crate::runs::progress::progress_bar;

#[derive(Args)]
pub struct Synth {
    /// The folder to write to
    #[arg(long, value_name = "DATA")]
    out: PathBuf,
    #[command(flatten)]
    settings: Settings,
    // This needs no disk for the tables, which is how 40 million customers by 2,000 columns were run. It is off by
    // default, since no other tool can read such a table. Turn it on if the files would not fit. See
    // `journal/full-scale-runs.md`.
    /// Write only the settings, and have each ingest make the rows as it reads them
    #[arg(long)]
    streamed: bool,
}

impl Synth {
    pub fn run(self) -> anyhow::Result<()> {
        let Self { out, settings, streamed } = self;
        let Settings { customers, features, members, .. } = settings;
        let world = World::new(settings)?;
        if streamed {
            world.write_streamed(&out)?
        } else {
            write(&world, &out)?
        }
        eprintln!(
            "Wrote {customers} customers and {features} features for {members} members to {}.",
            out.display()
        );
        Ok(())
    }
}

pub fn write(world: &World, folder: &Path) -> anyhow::Result<()> {
    if let Some(file) = world.foreign_file_in(folder) {
        anyhow::bail!(
            "{} was not written by `synth`, so it is never overwritten; delete it, or choose another folder",
            file.display()
        );
    }
    let bar = progress_bar().with_message("writing");
    bar.set_length(world.rows());
    Ok(world.write(folder, |rows| bar.set_position(rows))?)
}
