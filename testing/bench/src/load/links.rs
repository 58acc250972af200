//! Submits the rows of one debtor's link together, at the time of the last one.

use std::{collections::HashMap, sync::Arc};

use pelham_client::{Client, LinkedTransfers, ResultHandler, Transfer};
use pelham_types::{Kind, Link};

use super::AnswerTable;
use crate::workload::Terms;

/// A submission's index, and its plain transfer.
type Row = (u32, Transfer);

/// The rows so far of each copy of a link.
#[derive(Default)]
pub(super) struct PartialLinks(HashMap<Link, Vec<Vec<Row>>>);

pub(super) fn get_immediate_link(terms: &Terms) -> Option<Link> {
    match terms.leg_kind? {
        Kind::LinkedTransfer { link } => Some(link),
        _ => None,
    }
}

impl PartialLinks {
    /// Returns the rows of the copy of `link` that `row` completes.
    pub fn add_row(&mut self, link: Link, row: Row) -> Option<Vec<Row>> {
        let copies = self.0.entry(link).or_default();
        let lacks_leg = |rows: &Vec<Row>| rows.iter().all(|(_, leg)| leg.id != row.1.id);
        let index = copies.iter().position(lacks_leg).unwrap_or_else(|| {
            copies.push(Vec::new());
            copies.len() - 1
        });
        copies[index].push(row);
        (copies[index].len() == usize::from(link.leg_count)).then(|| copies.remove(index))
    }

    pub fn iter_indexes(&self) -> impl Iterator<Item = u32> {
        self.0.values().flatten().flatten().map(|(index, _)| *index)
    }
}

/// Passes each row's result to `handler`, or records the refusal of all in `table`.
pub(super) async fn submit_link(
    client: &Client,
    rows: Vec<Row>,
    is_shedding: bool,
    (table, handler): (&AnswerTable, &Arc<dyn ResultHandler>),
) {
    let (indexes, transfers): (Vec<_>, _) = rows.into_iter().unzip();
    let results = match LinkedTransfers::new(client.get_member(), transfers) {
        Ok(link) if !is_shedding || client.check_capacity().is_ok() => {
            client.submit_link(link).await.ok()
        }
        _ => None,
    };
    let Some(results) = results else {
        return indexes.into_iter().for_each(|index| table.record_receipt(index.into(), None));
    };
    for (index, result) in indexes.into_iter().zip(results) {
        table.update_answer(index.into(), |x, time_us| x.admitted_at_us = Some(time_us));
        let handler = Arc::clone(handler);
        tokio::spawn(async move { handler.handle_result(index.into(), result.await) });
    }
}
