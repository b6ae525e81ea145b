//! Stands between the tool and its one server, and makes that server seem to misbehave.
//!
//! The tool is given a script as its executable. That starts the real one, and has the server
//! advertise the proxy's address in place of its own.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::sync::{Arc, Mutex};
use std::thread;

use bytes::BytesMut;
use tidewell_protocol::wire::{Frame, GREETING, Request, Response};

use crate::harness::{Bench, TIDEWELL};

pub enum Message<'a> {
    Request(&'a mut Request),
    Response(&'a mut Response),
}

/// Shows `tamper` each message on its way, one at a time.
pub fn interpose(bench: &mut Bench, tamper: impl FnMut(Message) + Send + 'static) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (script, arguments) = (bench.path("tidewell"), bench.path("arguments"));
    let text = format!(
        r#"#!/bin/sh
        [ "$1" = server ] || exec "{TIDEWELL}" "$@"
        echo "$@" > arguments
        echo "$AWS_ENDPOINT_URL" > store-url
        exec "{TIDEWELL}" "$@" --advertise {}"#,
        listener.local_addr().unwrap()
    );
    fs::write(&script, text).unwrap();
    fs::set_permissions(&script, fs::Permissions::from_mode(0o755)).unwrap();
    bench.command.arg("--executable").arg(script);

    let tamper = Arc::new(Mutex::new(tamper));
    thread::spawn(move || {
        for tool in listener.incoming().flatten() {
            let arguments = fs::read_to_string(&arguments).unwrap();
            let address = arguments.split(' ').skip_while(|&word| word != "--listen").nth(1);
            let Some(Ok(server)) = address.map(TcpStream::connect) else { continue };
            let (on_request, on_response) = (tamper.clone(), tamper.clone());
            relay(&tool, &server, move |frame, out| {
                let mut request = Request::decode(frame).unwrap();
                on_request.lock().unwrap()(Message::Request(&mut request));
                request.encode_with(frame.id, frame.accepts_packed_pages(), out);
            });
            relay(&server, &tool, move |frame, out| {
                let mut response = Response::decode(frame).unwrap();
                on_response.lock().unwrap()(Message::Response(&mut response));
                let pages = response.encode(frame.id, out);
                out.extend_from_slice(&pages);
            });
        }
    });
}

fn relay(
    from: &TcpStream,
    to: &TcpStream,
    mut rewrite: impl FnMut(&Frame, &mut BytesMut) + Send + 'static,
) {
    let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
    thread::spawn(move || {
        let mut copy = || -> io::Result<()> {
            to.set_nodelay(true)?;
            io::copy(&mut (&from).take(GREETING.len() as u64), &mut to)?;
            let (mut received, mut chunk) = (BytesMut::new(), vec![0; 1 << 16]);
            while let count @ 1.. = from.read(&mut chunk)? {
                received.extend_from_slice(&chunk[..count]);
                let mut out = BytesMut::new();
                while let Some(frame) = Frame::split_from(&mut received).unwrap() {
                    rewrite(&frame, &mut out);
                }
                to.write_all(&out)?;
            }
            Ok(())
        };
        _ = copy();
        _ = to.shutdown(Shutdown::Both);
    });
}
