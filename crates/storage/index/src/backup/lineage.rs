//! Tells whether a name's tenant is the one that a backup has an earlier copy of.
//!
//! A namespace cannot tell, since a tenant gets a new one when it is reset, or purged and restored. Its
//! id can. An index from before ids were stored has a derived one, which changes as the name is attached
//! again and again. But attach indexes are never deleted, so they show every id that a tenant has had.

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_store::{Found, ReadError};
use tidewell_types::Receipt;

use crate::index::Header;
use crate::layer_copy::READS_IN_FLIGHT;
use crate::stored::Indexes;

/// Whether `head` has another tenant than the index of `copied`, from which it descends. `copy` is that
/// index, if the backup's can be read. `None` if nothing shows whose the copy is.
pub(super) async fn is_another_tenant(
    indexes: Indexes<'_>,
    head: &Header,
    copy: Option<Header>,
    copied: Receipt,
) -> Result<Option<bool>, ReadError> {
    let ancestry = indexes.ancestry_back_to(head, 0).await?;
    let reads = stream::iter(ancestry.clone()).map(|it| indexes.read(it.attach_number));
    let mut reads = reads.buffered(READS_IN_FLIGHT);
    let mut attached = Vec::new();
    while let Some(found) = reads.try_next().await? {
        if let Found::Whole(_, root) = found {
            let Header { number, namespace, succession, .. } = root.header;
            attached.push((number, namespace, succession.id));
        }
    }
    // Each change is the first commit of an attachment, so the next attach index has the same tenant.
    let next = ancestry.iter().map(|it| it.attach_number).find(|&it| it > copied.number);
    let copy = copy.map(|it| (it.number, it.namespace, it.succession.id));
    let Some(copy) = copy.as_ref().or_else(|| attached.iter().find(|it| Some(it.0) == next)) else {
        return Ok(None);
    };
    let mut of_the_copy = attached.iter().chain([copy]).filter(|it| it.1 == copy.1);
    Ok(Some(of_the_copy.all(|it| it.2 != head.succession.id)))
}
