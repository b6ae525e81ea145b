//! The binary, run as a user runs it.

mod bucket;
mod commands;
mod demo;
mod launcher;
mod roles;
mod shell;
mod terminal;
mod up;
