//! The binary, run as a user runs it.

mod append;
mod branches;
mod browser;
mod bucket;
mod commands;
mod console;
mod cross_site;
mod demo;
mod deploying;
mod drops;
mod garbled_headers;
mod insight;
mod launcher;
mod limits;
mod monitoring;
mod openapi;
mod readme;
mod roles;
mod shell;
mod terminal;
mod tokens;
mod up;
mod upgrade;
