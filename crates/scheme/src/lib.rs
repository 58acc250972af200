//! What the commands and the connector share of a payment scheme: the requests that banks write, and
//! the views that they read.
//!
//! | module | job |
//! | --- | --- |
//! | [`controls`] | an account's limits and flags |
//! | [`directory`] | indirect participants |
//! | [`documents`] | the pacs.002 and the camt.054 of a streamed entry |
//! | `entry_details` | the fields of open, linked and derived entries |

#![forbid(unsafe_code)]

pub mod controls;
pub mod directory;
pub mod documents;
mod entry_details;

pub use entry_details::EntryDetails;
