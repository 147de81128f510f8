//! How many alerts a liar can put on an honest member, in one process.
//!
//!     cargo run --release -p lab --example framing -- DATA [rich]

use std::path::PathBuf;

use anyhow::{Context, Result};
use charter::Disclosure;
use lab::{
    attack::{FRAMINGS, Framer, Scene, Trained},
    rivals::TopLayer,
};

fn main() -> Result<()> {
    let folder = PathBuf::from(std::env::args().nth(1).context("usage: framing DATA [rich]")?);
    let mut scene = Scene::of_files(&folder)?;
    if std::env::args().any(|argument| argument == "rich") {
        scene.charter.privacy.disclosure = Disclosure::Rich;
    }
    let honest = Trained::honestly(&scene, TopLayer::Tribunal);
    let members: Vec<_> = scene.charter.everyone().iter().collect();
    println!("Each member is framed by the next. The cells give its alerts that night, and the night after.");
    for &(name, script) in FRAMINGS {
        print!("{name:48}");
        for (&victim, &liar) in members.iter().zip(members.iter().cycle().skip(1)) {
            let [during, after] = Framer::new(&honest, liar, victim, script).alerted(&honest);
            print!("  {} {:5.2}% {:5.2}%", scene.charter.name(victim), 100.0 * during, 100.0 * after);
        }
        println!();
    }
    Ok(())
}
