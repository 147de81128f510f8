//! The rows that the store still has, the dead ones too, which no index lists.

use anyhow::Result;
use charter::{CustomerKey, StreamId};

use crate::{
    BatchSet, LoggedRow,
    batch::{Content, Head},
    numbering::has_only_notes,
    reader::Reader,
};

impl Reader {
    /// Visits every stored row above a position of the customers that are wanted. Some may come twice. Returns the batches
    /// above that position which may have had other rows, since they have been thinned.
    pub async fn visit_rows(
        &self,
        above: u64,
        is_wanted: impl Fn(&CustomerKey) -> bool,
        mut visit: impl FnMut(LoggedRow),
    ) -> Result<BatchSet> {
        let mut whole = Vec::new();
        let read = |head: &Head| {
            whole.extend(is_whole(head).then(|| head.span()));
            for content in head.contents() {
                if let Content::Rows(list) = content
                    && list.receipt.position > above
                {
                    let wanted = list.rows.iter().filter(|row| is_wanted(&row.customer));
                    wanted.for_each(|row| visit(LoggedRow::new(head, list, row)));
                }
            }
        };
        self.visit_heads(above, read).await?;
        // Release 4 dropped rows without a trace.
        let labels = self.holders(|_| true).into_iter().map(|(_, stored)| stored.label);
        let doubted = labels.flat_map(|label| {
            let spans =
                label.batches.spans().filter(|it| label.is_thinned || it.stream == StreamId::CONVERTED);
            Vec::from_iter(spans.filter(|it| !has_only_notes(it.stream)))
        });
        let thinned = BatchSet::from_iter(doubted).without(&whole.into_iter().collect());
        Ok(thinned.spans().filter(|it| it.through.position > above).collect())
    }
}

/// Whether the head is sure to list every row that its batch had at first.
fn is_whole(head: &Head) -> bool {
    let ends = head.parts.iter().try_fold(0, |end, part| {
        (part.start == end && part.content.len().max(1) as u32 == part.end - end).then_some(part.end)
    });
    let has_emptied_part =
        head.contents().any(|it| matches!(it, Content::Rows(list) if list.rows.is_empty()));
    // The last submission has the batch's own position.
    let has_last = head.contents().any(|it| it.receipt().is_none_or(|it| it.position == head.position));
    head.id.stream != StreamId::CONVERTED && ends.is_some() && !has_emptied_part && has_last
}
