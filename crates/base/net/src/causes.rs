//! Finds out why a call to another service failed, and puts that in words for an operator.

use std::error::Error;
use std::io;

const MOST_EXCERPT_CHARACTERS: usize = 500;

/// An error and all its causes, the outermost first.
pub fn causes<'a>(
    error: &'a (dyn Error + 'static),
) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&error| match error.downcast_ref::<io::Error>() {
        // The `source` of an I/O error skips the error that it wraps.
        Some(wrapper) => wrapper.get_ref().map(|inner| inner as _),
        None => error.source(),
    })
}

/// An error with its causes, on one line. An HTTP client's own message is only that a request failed.
pub fn describe(error: &(dyn Error + 'static)) -> String {
    let messages = causes(error).map(ToString::to_string);
    let joined = messages
        .reduce(|all, next| if all.contains(&next) { all } else { format!("{all}: {next}") });
    joined.unwrap_or_default()
}

/// Whether the other side has a certificate that is not trusted, or does not speak TLS at all.
pub fn is_tls_mismatch(error: &(dyn Error + 'static)) -> bool {
    use rustls::Error::{InvalidCertificate, InvalidMessage};
    use rustls::InvalidMessage::InvalidContentType;

    let mut failures = causes(error).filter_map(|cause| cause.downcast_ref());
    failures.any(|it| matches!(it, &InvalidCertificate(_) | &InvalidMessage(InvalidContentType)))
}

/// The beginning of a text that another service sent, made fit for one line of a log.
pub fn excerpt(text: &str) -> String {
    let words = text.split(|it: char| it.is_whitespace() || it.is_control());
    let spaced =
        words.filter(|word| !word.is_empty()).flat_map(|word| " ".chars().chain(word.chars()));
    spaced.skip(1).take(MOST_EXCERPT_CHARACTERS).collect()
}
