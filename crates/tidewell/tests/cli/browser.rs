//! A headless Chromium, driven through `chromedriver` by the WebDriver protocol.

use std::fs;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewell_local::Port;
use tokio::time::{Instant, sleep};

use crate::shell::{FOR_EVER, eventually, http};

pub const ENTER: &str = "\u{e007}";

pub struct Browser {
    driver: Child,
    url: String,
    profile: TempDir,
    _port: Port,
}

impl Browser {
    pub async fn open(page: &str) -> Browser {
        let (_port, profile) = (Port::reserve(0).unwrap(), TempDir::new().unwrap());
        let port = _port.address.port();
        let mut command = Command::new("chromedriver");
        command.arg(format!("--port={port}")).stdout(Stdio::null()).process_group(0);
        command.env("HOME", profile.path()).env("TMPDIR", profile.path());
        let driver = command.spawn().expect("chromedriver is missing; scripts/test installs it");
        let mut browser =
            Browser { driver, url: format!("http://127.0.0.1:{port}"), profile, _port };
        let status = format!("{}/status", browser.url);
        eventually("chromedriver listens", async || http().get(&status).send().await.is_ok()).await;

        let data = format!("--user-data-dir={}", browser.profile.path().join("data").display());
        let flags = ["--headless", "--no-sandbox", "--disable-dev-shm-usage", "--no-proxy-server"];
        let wishes = json!({
            "acceptInsecureCerts": true,
            "goog:loggingPrefs": {"browser": "ALL"},
            "goog:chromeOptions": {"args": ([&flags[..], &["--window-size=1440,1040", &data]].concat())},
        });
        let session =
            browser.call("session", json!({"capabilities": {"alwaysMatch": wishes}})).await;
        browser.url += &format!("/session/{}", session["sessionId"].as_str().unwrap());
        browser.go(page).await;
        browser
    }

    pub async fn go(&self, page: &str) {
        self.call("url", json!({"url": page})).await;
    }

    /// Unlike a script, this may be asked while a page is being left.
    pub async fn address(&self) -> Value {
        let answer = http().get(format!("{}/url", self.url)).send().await.unwrap();
        answer.json::<Value>().await.unwrap()["value"].take()
    }

    /// The value of a JavaScript expression.
    pub async fn evaluate(&self, expression: &str) -> Value {
        let script = format!("return {expression}");
        self.call("execute/sync", json!({"script": script, "args": []})).await
    }

    /// Waits until the first element that `selector` finds can be seen, and shows `words`.
    pub async fn sees(&self, selector: &str, words: &str) {
        let text = format!(
            "[...document.querySelectorAll({selector:?})].slice(0, 1)\
             .filter(it => it.checkVisibility()).map(it => it.innerText)[0]"
        );
        let deadline = Instant::now() + FOR_EVER;
        while !self.evaluate(&text).await.as_str().is_some_and(|text| text.contains(words)) {
            if Instant::now() > deadline {
                self.photograph("failure").await;
                let page = self.evaluate("document.body.innerText").await;
                panic!("{selector} never showed {words:?}: {page}");
            }
            sleep(Duration::from_millis(50)).await;
        }
    }

    pub async fn count(&self, selector: &str) -> u64 {
        let count = format!("document.querySelectorAll({selector:?}).length");
        self.evaluate(&count).await.as_u64().unwrap()
    }

    pub async fn type_into(&self, selector: &str, keys: &str) {
        self.call(&format!("{}/value", self.find(selector).await), json!({"text": keys})).await;
    }

    pub async fn click(&self, selector: &str) {
        self.call(&format!("{}/click", self.find(selector).await), json!({})).await;
    }

    /// Leaves a screenshot in `target/tmp/`, for people to look at.
    pub async fn photograph(&self, name: &str) {
        self.evaluate("document.getAnimations().forEach(it => it.cancel())").await;
        let command = json!({"cmd": "Page.captureScreenshot", "params": {}});
        let picture = self.call("goog/cdp/execute", command).await;
        let picture = BASE64_STANDARD.decode(picture["data"].as_str().unwrap()).unwrap();
        fs::write(format!("{}/console-{name}.png", env!("CARGO_TARGET_TMPDIR")), picture).unwrap();
    }

    /// Fails if a script has thrown, or the page has tried anything that its policy forbids.
    pub async fn assert_no_errors(&self) {
        let log = self.call("se/log", json!({"type": "browser"})).await;
        let is_error = |it: &&Value| it["level"] == "SEVERE" && it["source"] != "network";
        assert_eq!(log.as_array().unwrap().iter().find(is_error), None);
    }

    async fn find(&self, selector: &str) -> String {
        let found = self.call("element", json!({"using": "css selector", "value": selector})).await;
        format!("element/{}", found.as_object().unwrap().values().next().unwrap().as_str().unwrap())
    }

    async fn call(&self, path: &str, body: Value) -> Value {
        let answer = http().post(format!("{}/{path}", self.url)).json(&body).send().await.unwrap();
        let (status, mut answer) = (answer.status(), answer.json::<Value>().await.unwrap());
        assert!(status.is_success(), "{path} {body}: {}", answer["value"]["message"]);
        answer["value"].take()
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        _ = kill_process_group(Pid::from_child(&self.driver), Signal::KILL);
        _ = self.driver.wait();
    }
}
