//! A headless Chromium, driven by its DevTools protocol over a pair of pipes. It exits when they close.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    process::{Child, ChildStdout, Command, Stdio},
};

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::*;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{fetch, wait_for};

/// Chromium wants its pipes on descriptors 3 and 4.
const PLUMBING: &str = r#"exec "$@" 3<&0 4>&1 </dev/null >&2"#;
const FLAGS: &str = "--headless --remote-debugging-pipe --disable-gpu --disable-dev-shm-usage --disable-quic \
    --no-first-run --disable-background-networking --disable-component-update --disable-sync --window-size=1360,900 \
    --hide-scrollbars";

/// One tab.
pub struct Browser {
    child: Child,
    replies: BufReader<ChildStdout>,
    calls: u64,
    session: Option<Value>,
    events: Vec<Value>,
    profile: TempDir,
}

impl Browser {
    pub fn start() -> Result<Self> {
        let (chromium, profile) = (fetch::chromium()?, tempfile::tempdir()?);
        let mut shell = Command::new("sh");
        shell.args(["-c", PLUMBING, "sh"]).arg(&chromium.program).args(FLAGS.split_whitespace());
        shell.arg(format!("--user-data-dir={}", profile.path().display()));
        // It refuses to start as root with its sandbox, and a fetched one has no helper to make one.
        if rustix::process::geteuid().is_root() || !chromium.environment.is_empty() {
            shell.arg("--no-sandbox");
        }
        shell.envs(chromium.environment).stderr(File::create(profile.path().join("log"))?);
        let mut child = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let replies = BufReader::new(child.stdout.take().context("no pipe from the browser")?);
        let mut browser = Self { child, replies, calls: 0, session: None, events: Vec::new(), profile };

        let tab = browser.call("Target.createTarget", json!({"url": "about:blank"}))?;
        let attach = json!({"targetId": tab["targetId"], "flatten": true});
        browser.session = Some(browser.call("Target.attachToTarget", attach)?["sessionId"].take());
        for domain in ["Log", "Network", "Runtime"] {
            browser.call(&format!("{domain}.enable"), json!({}))?;
        }
        Ok(browser)
    }

    pub fn open(&mut self, url: &str) -> Result<()> {
        self.call("Page.navigate", json!({"url": url})).map(drop)
    }

    /// The value of an expression in JavaScript.
    pub fn evaluate(&mut self, expression: &str) -> Result<Value> {
        let request = json!({"expression": expression, "returnByValue": true, "awaitPromise": true, "userGesture": true});
        let mut reply = self.call("Runtime.evaluate", request)?;
        ensure!(reply["exceptionDetails"].is_null(), "{expression}: {}", reply["result"]["description"]);
        Ok(reply["result"]["value"].take())
    }

    /// Waits until the first element that fits `selector` is visible, with `text` in it.
    /// If `SCREENSHOTS` names a folder, a picture of the page then goes there, for a person to look over.
    pub fn sees(&mut self, selector: &str, text: &str) -> Result<()> {
        let element = format!("document.querySelector({selector:?})");
        wait_for(&format!("{text:?} in {selector}"), || {
            let shown = self.evaluate(&format!("{element}?.checkVisibility() && {element}.textContent"))?;
            if shown.as_str().is_some_and(|shown| shown.contains(text)) {
                return Ok(());
            }
            bail!(
                "the page says {}, with errors {:?}",
                self.evaluate("document.body.innerText")?,
                self.errors()
            )
        })?;
        if let Some(folder) = std::env::var_os("SCREENSHOTS") {
            let name = format!("{selector} {text}").replace(|it: char| !it.is_alphanumeric(), "-");
            fs::write(std::path::Path::new(&folder).join(name).with_extension("png"), self.screenshot()?)?;
        }
        Ok(())
    }

    /// Types over a field's text, and presses Enter.
    pub fn submit(&mut self, selector: &str, text: &str) -> Result<()> {
        self.sees(selector, "")?;
        let field = format!("document.querySelector({selector:?})");
        self.evaluate(&format!("{field}.focus(), {field}.select()"))?;
        self.call("Input.insertText", json!({"text": text}))?;
        self.press("\r")
    }

    /// Presses one key after another, wherever the focus is, as a person types. `\r` is Enter.
    pub fn press(&mut self, keys: &str) -> Result<()> {
        keys.chars().try_for_each(|key| {
            let event = match key {
                '\r' => json!({"type": "keyDown", "key": "Enter", "text": key, "windowsVirtualKeyCode": 13}),
                _ => json!({"type": "keyDown", "key": key, "text": key}),
            };
            self.call("Input.dispatchKeyEvent", event).map(drop)
        })
    }

    /// Clicks an element twice with the mouse, and calls `between` after the first click.
    pub fn double_click(
        &mut self,
        selector: &str,
        between: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let place =
            self.evaluate(&format!("document.querySelector({selector:?}).getBoundingClientRect().toJSON()"))?;
        let [x, y] = ["x", "y"].map(|axis| place[axis].as_f64().unwrap_or_default() + 5.0);
        let click = |browser: &mut Self, count: u8| {
            ["mousePressed", "mouseReleased"].into_iter().try_for_each(|kind| {
                let event = json!({"type": kind, "x": x, "y": y, "button": "left", "clickCount": count});
                browser.call("Input.dispatchMouseEvent", event).map(drop)
            })
        };
        click(self, 1)?;
        between(self)?;
        click(self, 2)
    }

    /// Makes the window as narrow as a phone's.
    pub fn narrow(&mut self) -> Result<()> {
        let screen = json!({"width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": false});
        self.call("Emulation.setDeviceMetricsOverride", screen).map(drop)
    }

    /// Opens a link to a console that is signed out, and signs in.
    pub fn sign_in(&mut self, link: &str, token: &str) -> Result<()> {
        self.open(link)?;
        self.sees("#sign-in:not([hidden])", "")?;
        self.submit("#token", token)
    }

    /// The whole page, as a PNG.
    pub fn screenshot(&mut self) -> Result<Vec<u8>> {
        let page =
            self.evaluate("({x: 0, y: 0, width: innerWidth, height: document.body.scrollHeight, scale: 1})")?;
        let shot =
            self.call("Page.captureScreenshot", json!({"clip": page, "captureBeyondViewport": true}))?;
        Ok(BASE64_STANDARD.decode(shot["data"].as_str().context("the browser sent no picture")?)?)
    }

    /// Every URL that has been asked for.
    pub fn requests(&self) -> Vec<&str> {
        self.events("Network.requestWillBeSent").filter_map(|sent| sent["request"]["url"].as_str()).collect()
    }

    /// All that the developer's console would show as an error.
    pub fn errors(&self) -> Vec<String> {
        let logged = self.events("Log.entryAdded").map(|added| &added["entry"]);
        let printed = self.events("Runtime.consoleAPICalled");
        let errors =
            logged.chain(printed).filter(|entry| entry["level"] == "error" || entry["type"] == "error");
        errors.chain(self.events("Runtime.exceptionThrown")).map(Value::to_string).collect()
    }

    fn events(&self, method: &'static str) -> impl Iterator<Item = &Value> {
        self.events.iter().filter(move |event| event["method"] == method).map(|event| &event["params"])
    }

    fn call(&mut self, method: &str, params: Value) -> Result<Value> {
        self.calls += 1;
        let mut request = json!({"id": self.calls, "method": method, "params": params});
        if let Some(session) = &self.session {
            request["sessionId"] = session.clone();
        }
        // If this fails the browser has gone, and reading says why.
        self.child
            .stdin
            .iter()
            .try_for_each(|mut pipe| pipe.write_all(format!("{request}\0").as_bytes()))
            .ok();
        loop {
            let mut message = Vec::new();
            self.replies.read_until(0, &mut message)?;
            if message.pop() != Some(0) {
                bail!("the browser has gone: {}", fs::read_to_string(self.profile.path().join("log"))?);
            }
            let mut message: Value = serde_json::from_slice(&message)?;
            if message["id"] == self.calls {
                ensure!(message["error"].is_null(), "{method}: {}", message["error"]);
                return Ok(message["result"].take());
            }
            self.events.push(message);
        }
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        // Waiting closes its pipe first.
        self.child.wait().ok();
    }
}
