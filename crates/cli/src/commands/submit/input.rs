//! Reading and checking of every input before any is sent.

use std::{
    collections::HashSet,
    ffi::OsStr,
    fs::File,
    io::{self, BufRead, BufReader, Read},
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use pelham_iso20022::MAX_MESSAGE_BYTES;
use pelham_payments::{
    PaymentTotals, Settler, Terms, find_duplicates,
    message::PreparedMessage,
    payment_file::FileError,
    payment_file::{CheckOptions, PaymentFile},
};
use pelham_types::{IdElements, TransferId};

use crate::{exit::Exit, files::check_writable, output::start_spinner, session::Session};

/// A checked file.
pub struct Input {
    pub path: PathBuf,
    /// The outcomes file or the pacs.002.
    pub output_path: PathBuf,
    pub content: Content,
}

pub enum Content {
    Table(PaymentFile),
    /// A malformed message is answered with a pacs.002, like any other rejection.
    Message(PreparedMessage),
}

impl Input {
    pub async fn read(
        session: &Session,
        path: &Path,
        output_directory: Option<&Path>,
        options: &CheckOptions<'_>,
    ) -> anyhow::Result<Self> {
        let _spinner = start_spinner(format!("checking {}", path.display()));
        let mut reader = BufReader::new(File::open(path)?);
        let (content, extension) = if is_xml(path, reader.fill_buf()?) {
            let mut bytes = Vec::new();
            reader.take(MAX_MESSAGE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
            let message = PreparedMessage::new(options.routing, options.signer, &bytes.into());
            let is_receipt = message.build_local_report().is_receipt();
            (Content::Message(message), if is_receipt { "camt025.xml" } else { "pacs002.xml" })
        } else {
            let file = match PaymentFile::check(reader, options) {
                Err(error) if session.require_configuration().is_ok() => {
                    recover_file(session, error).await?
                }
                result => result?,
            };
            (Content::Table(file), "outcomes.csv")
        };
        // A pipe such as /dev/stdin has no directory of its own to write to.
        let directory = output_directory.or(path.parent().filter(|_| path.is_file()));
        // A suffix with digits, as in `payments.001`, is what tells two inputs apart.
        let is_type =
            |suffix: &OsStr| suffix.as_encoded_bytes().iter().all(u8::is_ascii_alphabetic);
        let name = Path::new(path.file_name().unwrap_or_default());
        let name = match name.extension().is_none_or(is_type) {
            true => name.with_extension(extension),
            false => name.with_added_extension(extension),
        };
        let output_path = directory.unwrap_or(Path::new("")).join(name);
        Ok(Self { path: path.into(), output_path, content })
    }

    pub fn compute_totals(&self) -> anyhow::Result<PaymentTotals> {
        Ok(match &self.content {
            Content::Table(file) => file.compute_totals()?,
            Content::Message(message) => message.compute_totals(),
        })
    }

    pub fn is_message(&self) -> bool {
        matches!(self.content, Content::Message(_))
    }

    fn get_credit_transfer_type(&self) -> Option<&'static str> {
        let Content::Message(message) = &self.content else { return None };
        message.get_credit_transfer_type()
    }

    /// Returns the id of each payment that would be sent, and its line in a CSV file. `elements` is the
    /// member's registration.
    fn iter_ids(&self, elements: IdElements) -> IdIterator<'_> {
        match &self.content {
            Content::Table(file) => Box::new(file.iter_ids().map(add_line)),
            Content::Message(message) => {
                let element =
                    self.get_credit_transfer_type().and_then(|name| elements.get_element(name));
                Box::new(message.derive_ids(element).into_iter().map(|id| Ok((id, None))))
            }
        }
    }
}

/// Returns the file with `error`, if an earlier run has sent each of its invalid rows.
async fn recover_file(session: &Session, error: FileError) -> anyhow::Result<PaymentFile> {
    let settler = session.build_settler(session.options.read_timeout);
    let terms = Terms { wait: Some(false), ..Terms::default() };
    let result = error.recover_retried_file(|| settler.begin_submission().with_terms(terms)).await;
    result.map_err(|error| match error {
        FileError::UnconfirmedRows(_) => Exit::Unknown.wrap_error(error),
        error => error.into(),
    })
}

type IdIterator<'a> = Box<dyn Iterator<Item = io::Result<(TransferId, Option<u64>)>> + 'a>;

/// The first id that two inputs share, and the number of all such ids.
struct Repeat {
    id: TransferId,
    first_location: String,
    location: String,
    count: u64,
}

fn add_line(item: io::Result<(TransferId, u64)>) -> io::Result<(TransferId, Option<u64>)> {
    item.map(|(id, line)| (id, Some(line)))
}

/// Refuses a payment that two inputs share, which the ledger would settle once. Returns false if the
/// ledger did not tell the member's registered elements.
pub async fn check_unique_ids(settler: &Settler, inputs: &[Input]) -> anyhow::Result<bool> {
    if inputs.len() < 2 {
        return Ok(true);
    }
    let mut elements = IdElements::default();
    if inputs.iter().any(|input| input.get_credit_transfer_type().is_some()) {
        let Ok(registered) = settler.begin_submission().fetch_elements().await else {
            return Ok(false);
        };
        elements = registered;
    }
    let repeat = find_repeat(inputs, |input| input.iter_ids(elements))?;
    if let Some(Repeat { id, first_location, location, count }) = repeat {
        bail!(
            "{location} repeats the id {id} of {first_location} (repeated ids: {count}); give each \
             payment its own id, or remove the copy"
        );
    }
    Ok(true)
}

fn find_repeat(
    inputs: &[Input],
    iter_ids: impl Fn(&Input) -> IdIterator<'_>,
) -> io::Result<Option<Repeat>> {
    let list_ids = || {
        inputs.iter().enumerate().flat_map(|(index, input)| {
            iter_ids(input).map(move |item| item.map(|(id, line)| (id, (index, line))))
        })
    };
    let format_location = |(index, line): (usize, Option<u64>)| {
        let line = line.map(|line| format!(" line {line}"));
        format!("{}{}", inputs[index].path.display(), line.unwrap_or_default())
    };
    let mut repeat = None;
    find_duplicates(list_ids().count() as u64, list_ids, |id, first, second| {
        let build_repeat = || Repeat {
            id,
            first_location: format_location(first),
            location: format_location(second),
            count: 0,
        };
        repeat.get_or_insert_with(build_repeat).count += 1;
    })?;
    Ok(repeat)
}

/// Checks that each output file has a path of its own and can be written.
pub fn prepare_outputs(inputs: &[Input]) -> anyhow::Result<()> {
    let mut used_paths: HashSet<_> =
        inputs.iter().filter_map(|input| input.path.canonicalize().ok()).collect();
    for Input { output_path, .. } in inputs {
        let name = output_path.display();
        let directory = Path::new(".").join(output_path.parent().unwrap_or(Path::new("")));
        let directory = (pelham_config::create_directories(&directory, 0o777)
            .and_then(|()| directory.canonicalize()))
        .with_context(|| format!("cannot create the directory of {name}"))
        .and_then(|directory| check_writable(output_path).map(|()| directory))
        .context("pass another --output-directory")?;
        let is_unused =
            used_paths.insert(directory.join(output_path.file_name().unwrap_or_default()));
        ensure!(is_unused, "{name} would be overwritten; rename an input");
    }
    Ok(())
}

fn is_xml(path: &Path, start: &[u8]) -> bool {
    let text = start.strip_prefix("\u{feff}".as_bytes()).unwrap_or(start);
    text.trim_ascii_start().starts_with(b"<")
        || path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("xml"))
}
