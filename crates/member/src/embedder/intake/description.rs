//! How the rows of an update are to be read: by the table's TOML file, if it has one.

use cluster::blocking;
use data::Description;

use super::{
    Intake,
    request::{Refusal, unavailable},
};

impl Intake {
    /// An embedder's machine need not have the table, only its TOML file if it has one.
    pub async fn description(&self) -> Result<Description, Refusal> {
        let file = self.data.join(format!("{}.toml", self.home.node.identity.name()));
        match blocking(move || file.exists().then(|| Description::at(&file))).await {
            Some(Err(error)) => Err(unavailable(error.to_string())),
            Some(Ok(found)) if self.is_out_of_date(&found).await? => Err(unavailable(
                "a run has since read the table in another way than the TOML file in this embedder's `intake.data` says; \
                 copy the table's file there, or delete this one if the table has none. If this one is right, run `tribunal refresh`",
            )),
            Some(Ok(found)) if self.has_other_customer_id(&found).await? => {
                Ok(found.beside_other_customer_id())
            }
            Some(Ok(found)) => Ok(found),
            None if self.needs_description().await? => Err(unavailable(
                "the table was last read by a TOML file, and this embedder's `intake.data` has none; mount that folder, \
                     or copy the file there. If the table has none any more, run `tribunal refresh`",
            )),
            None => Ok(Description::default()),
        }
    }

    async fn is_out_of_date(&self, description: &Description) -> Result<bool, Refusal> {
        crate::described::is_replaced(&self.home.store, description.shape()).await.map_err(unavailable)
    }

    async fn has_other_customer_id(&self, description: &Description) -> Result<bool, Refusal> {
        Ok(description.names_other_id()
            && crate::described::has_other_customer_id(&self.home.store).await.map_err(unavailable)?)
    }

    async fn needs_description(&self) -> Result<bool, Refusal> {
        let marked = crate::described::last_run(&self.home.store).await.map_err(unavailable)?;
        let (Some(marked), Some(served)) = (marked, self.home.served_version()) else {
            return Ok(marked.is_some());
        };
        Ok(self.home.versions.get(&served).await.map_err(unavailable)?.contents.run <= marked)
    }
}
