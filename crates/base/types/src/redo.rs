//! The one place where the meaning of a record is known.
//!
//! Everything else stores and moves records as opaque bytes, so a real database's records can
//! replace the synthetic ones by implementing [`Redo`].

use crate::Page;

/// A record that cannot be applied to any page; the text says why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct InvalidRecord(pub &'static str);

/// Applies records to pages. The result may depend on nothing but the record and the page.
pub trait Redo: Send + Sync {
    /// Accepts exactly the records that [`Redo::apply`] can apply.
    fn check(&self, record: &[u8]) -> Result<(), InvalidRecord>;

    /// Whether the record is a *base*: one whose result does not depend on the page before it.
    fn is_base(&self, record: &[u8]) -> bool;

    /// Changes `page` as `record` says.
    fn apply(&self, record: &[u8], page: &mut Page) -> Result<(), InvalidRecord>;

    /// A base that turns any page into `page`.
    fn base_of(&self, page: &Page) -> Vec<u8>;
}
