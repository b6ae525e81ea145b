//! Flushes a tenant, and adds the token in a file to the credentials ten times a second.
//!
//! Arguments: URL AUTHORITIES TOKEN_FILE TENANT

use std::time::Duration;

use tidewell_client::{Client, ClientOptions, Credentials, trusting};

#[tokio::main]
async fn main() {
    let [_, url, authorities, file, name] = Vec::from_iter(std::env::args()).try_into().unwrap();
    let token = move || std::fs::read_to_string(&file).unwrap().trim().parse().unwrap();
    let credentials = Credentials::of(token()).unwrap();
    let network = trusting(authorities.as_ref()).unwrap();
    let options = ClientOptions { network, credentials: credentials.clone(), ..Default::default() };
    tokio::spawn(async move {
        loop {
            credentials.add(token()).unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    match Client::new(&url, options).unwrap().tenant(&name.parse().unwrap()).flush().await {
        Ok(state) => println!("durable up to {}", state.durable_lsn),
        Err(error) => println!("{error}"),
    }
}
