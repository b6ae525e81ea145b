//! Holds what is in the bucket against what should be.

use std::collections::BTreeSet;

use tidewell_client::Tenant;
use tidewell_emulator::Control;
use tidewell_index::keys::without_era;
use tidewell_types::Error;

use crate::record::Asked;
use crate::subject::Subject;

type Keys = BTreeSet<String>;

/// A tenant's layers, as its owner names them and as the bucket has them.
#[derive(Clone, Debug)]
pub(crate) struct Inventory {
    named: Keys,
    stored: Keys,
}

impl Inventory {
    pub async fn after_sweep(
        store: &Control,
        prefix: &str,
        subject: &Subject,
        tenant: &Tenant,
    ) -> Result<Inventory, Error> {
        subject.ask_state(Asked::Other, tenant.sweep()).await?;
        let named: Keys = tenant.layers().await?.into_iter().map(|it| it.object).collect();
        let plain = |keys: Keys| Keys::from_iter(keys.iter().map(|key| without_era(key).into()));
        let mut stored = plain(list(store, prefix).await?);
        stored.retain(|key| !key.ends_with(".chunk"));
        // An inline layer's key is that of the index which holds it.
        stored.extend(&plain(list(store, &format!("index/{}/", subject.name)).await?) & &named);
        Ok(Inventory { named, stored })
    }

    /// Leaves out what is newer than an earlier one. A tenant that is being written always has
    /// some layer on its way, but each must arrive.
    pub fn of_those_in(&self, earlier: &Inventory) -> Inventory {
        let known = &earlier.named | &earlier.stored;
        Inventory { named: &self.named & &known, stored: &self.stored & &known }
    }

    pub fn audit(&self) -> Result<(), Error> {
        if self.named == self.stored {
            return Ok(());
        }
        let (missing, leaked) = (few(&self.named - &self.stored), few(&self.stored - &self.named));
        Err(Error::corrupt(format!("its bucket lacks [{missing}], and has [{leaked}]")))
    }
}

/// Demands that every object and heat map is a living tenant's, whatever its name and incarnation.
pub(crate) async fn audit_owners(store: &Control, living: &[String]) -> Result<(), Error> {
    let keys = &list(store, "objects/").await? | &list(store, "heat/").await?;
    let strays = strays(keys, living);
    if strays.is_empty() { Ok(()) } else { Err(Error::corrupt(few(strays))) }
}

fn strays(mut keys: Keys, living: &[String]) -> Keys {
    for title in living {
        let prefix = format!("objects/{title}/");
        keys.retain(|key| !key.starts_with(&prefix));
        keys.remove(&format!("heat/{title}"));
    }
    keys
}

pub(crate) async fn list(store: &Control, prefix: &str) -> Result<Keys, Error> {
    let listed = store.list(prefix).await.map_err(Error::unavailable)?;
    Ok(listed.into_iter().map(|object| object.key).collect())
}

fn few(keys: Keys) -> String {
    keys.into_iter().take(5).collect::<Vec<_>>().join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys(words: &str) -> Keys {
        words.split_whitespace().map(String::from).collect()
    }

    fn inventory(named: &str, stored: &str) -> Inventory {
        Inventory { named: keys(named), stored: keys(stored) }
    }

    #[test]
    fn a_layer_that_stays_leaked_or_missing_is_caught_while_others_come_and_go() {
        let first = inventory("a b", "a c");
        let audit = |named, stored| inventory(named, stored).of_those_in(&first).audit();
        assert!(audit("a b c new", "a b c newer").is_ok());
        assert!(audit("new", "new").is_ok());
        assert!(audit("a b new", "a b c new").unwrap_err().message.contains("has [c]"));
        assert!(audit("a b c", "a c").unwrap_err().message.contains("lacks [b]"));
        assert!(audit("b c", "a b c").unwrap_err().message.contains("has [a]"));
    }

    #[test]
    fn an_object_of_a_dead_or_unknown_incarnation_or_name_is_caught() {
        let owned = keys("objects/shop/4/4-1 objects/shop/4/5-1.chunk heat/shop/4");
        let stray = keys(
            "objects/shop/1/1-1 objects/shop/1/2-1.chunk objects/shop/41/41-1 objects/shop/x \
             objects/shop0/4/4-1 heat/shop/1 heat/shop/41",
        );
        assert_eq!(strays(&owned | &stray, &["shop/4".into()]), stray);
    }
}
