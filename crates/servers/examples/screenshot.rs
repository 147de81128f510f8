//! Takes the picture of the console that `docs/observability.md` shows: `screenshot LINK TOKEN FILE`.

use std::{env, fs, thread::sleep, time::Duration};

use anyhow::{Result, bail};
use servers::Browser;

/// The charts fill as the page is watched.
const EXPOSURE: Duration = Duration::from_secs(32);

fn main() -> Result<()> {
    let [_, link, token, file] = &env::args().collect::<Vec<_>>()[..] else {
        bail!("give the link and the token that `tribunal demo --stay` prints, and a PNG file to write");
    };
    let mut browser = Browser::start()?;
    browser.sign_in(link, token)?;
    browser.sees("#answer", "Who drove it")?;
    sleep(EXPOSURE);
    Ok(fs::write(file, browser.screenshot()?)?)
}
