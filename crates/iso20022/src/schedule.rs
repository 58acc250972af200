//! The period in which a transaction may settle.
//!
//! A transaction outside its period is refused.
//! A value without a UTC offset has that of `CreDtTm`, or else is in UTC. Only `CLSTm` has a time
//! zone of its own. A deadline depends only on the message, so one that has passed never reopens.
//! A date starts at its midnight, or at an earlier cut-over that opens the business day with that date.

use std::sync::LazyLock;

use jiff::{
    Timestamp,
    civil::{Date, Time},
    fmt::temporal::Pieces,
    tz::TimeZone,
};
use pelham_types::Configuration;

use crate::{
    Reason, Rejection, document::find_text, envelope::Envelope, reason::reject_malformed,
    tree::Node,
};

/// The elements that hold a start, in the group header or the transaction.
const START_PATHS: [&str; 3] = ["IntrBkSttlmDt", "SttlmDt", "SttlmTmReq/FrTm"];
/// The elements that hold a deadline, in the group header or the transaction.
const DEADLINE_PATHS: [&str; 5] = [
    "XpryDtTm",
    "AddtlDtTm/XpryDtTm",
    "SttlmTmReq/RjctTm",
    "SttlmTmReq/TillTm",
    "SttlmTmReq/CLSTm",
];
/// The zone of `CLSTm`, with summer time. The rule is explicit, so that all machines agree.
static CENTRAL_EUROPEAN_TIME: LazyLock<TimeZone> =
    LazyLock::new(|| TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").expect("the rule is valid"));

/// The dates and times that restrict a message or a transaction.
#[derive(Clone, Debug)]
pub(crate) struct Schedule {
    /// The zone of a value that has none. It is unknown if `CreDtTm` is malformed.
    default_zone: Result<TimeZone, Rejection>,
    /// `IntrBkSttlmDt`. Times of day refer to it, or else to the next two fields.
    settlement_date: Option<Date>,
    /// The date of `BizPrcgDt`.
    processing_date: Option<Date>,
    /// `CreDtTm`.
    created_at: Option<Timestamp>,
    starts: Vec<Limit>,
    deadlines: Vec<Limit>,
}

/// The starts and the earliest deadline of a transaction, each as Unix milliseconds and with
/// its element's name and text.
#[derive(Clone, Debug)]
pub(crate) struct Period {
    pub settlement_date: Option<Date>,
    starts: Vec<Start>,
    deadline: Option<(u64, String)>,
    /// The end of the time for an instant payment's answer.
    answer_deadline: Option<(u64, String)>,
}

#[derive(Clone, Debug)]
struct Start {
    time_ms: u64,
    description: String,
    /// The date in days since 1970-01-01, if the element states no time of day.
    date: Option<u32>,
}

/// An `xs:date`, `xs:time` or `xs:dateTime`.
#[derive(Clone, Debug)]
struct Limit {
    /// The element's name and text.
    description: String,
    date: Option<Date>,
    time: Time,
    /// Whether the time is `24:00:00`.
    is_end_of_day: bool,
    zone: Option<TimeZone>,
    /// Added to the stated time. Only the deadline for an answer has it.
    delay_ms: u64,
}

impl Schedule {
    /// Reads the restrictions of the group header and the application header.
    pub fn parse_group(envelope: &Envelope) -> Result<Self, Rejection> {
        let created_at = Limit::parse(envelope.group_header, "CreDtTm");
        let get_zone = |limit: Option<Limit>| limit.and_then(|it| it.zone).unwrap_or(TimeZone::UTC);
        let default_zone = created_at.clone().map(get_zone);
        let processing_time = (envelope.application_header)
            .map_or(Ok(None), |header| Limit::parse(header, "BizPrcgDt"))?;
        let processing_date = processing_time.as_ref().and_then(|limit| limit.date);
        // Only the date of `BizPrcgDt` is an instruction.
        let starts =
            Vec::from_iter(processing_time.map(|limit| Limit { time: Time::midnight(), ..limit }));
        let created_at = (created_at.ok().flatten())
            .and_then(|limit| Some(limit.to_timestamp(limit.date?, default_zone.as_ref().ok()?)));
        let (settlement_date, deadlines) = (None, Vec::new());
        Self { default_zone, settlement_date, processing_date, created_at, starts, deadlines }
            .add_limits(envelope.group_header)
    }

    pub fn get_creation_time_ms(&self) -> Option<i64> {
        self.created_at.map(Timestamp::as_millisecond)
    }

    /// Adds the restrictions in `element`, a group header or a transaction.
    pub fn add_limits(mut self, element: Node) -> Result<Self, Rejection> {
        let date = Limit::parse(element, "IntrBkSttlmDt")?.and_then(|limit| limit.date);
        if let Some((own, group)) = date.zip(self.settlement_date).filter(|(a, b)| a != b) {
            let detail = format!("IntrBkSttlmDt {own} contradicts {group} in the group header");
            return Err(Rejection::new(Reason::InvalidDate, detail));
        }
        self.settlement_date = self.settlement_date.or(date);
        for path in START_PATHS {
            self.starts.extend(Limit::parse(element, path)?);
        }
        for path in DEADLINE_PATHS {
            self.deadlines.extend(Limit::parse(element, path)?);
        }
        Ok(self)
    }

    /// Adds the deadline of an instant payment, which is `timeout_ms` after its `AccptncDtTm`.
    pub fn add_acceptance_limit(
        mut self,
        element: Node,
        timeout_ms: u64,
    ) -> Result<Self, Rejection> {
        for path in ["AccptncDtTm", "AddtlDtTm/AccptncDtTm"] {
            self.deadlines.extend(Limit::parse(element, path)?.map(|limit| Limit {
                description: format!("{} plus {timeout_ms} ms", limit.description),
                delay_ms: timeout_ms,
                ..limit
            }));
        }
        Ok(self)
    }

    /// Fails if a time of day has no date to refer to.
    pub fn into_period(self) -> Result<Period, Rejection> {
        let resolve = |limit: &Limit| -> Result<_, Rejection> {
            Ok((self.resolve_limit(limit)?, limit.description.clone()))
        };
        let resolve_start = |limit: &Limit| {
            let count_days =
                |date: Date| date.duration_since(Date::constant(1970, 1, 1)).as_hours() / 24;
            let date = limit.date.and_then(|date| count_days(date).try_into().ok());
            resolve(limit).map(|(time_ms, description)| Start { time_ms, description, date })
        };
        let resolve_deadline = |is_for_answer: bool| -> Result<_, Rejection> {
            let limits =
                self.deadlines.iter().filter(|limit| (limit.delay_ms > 0) == is_for_answer);
            Ok(limits.map(resolve).collect::<Result<Vec<_>, _>>()?.into_iter().min())
        };
        Ok(Period {
            settlement_date: self.settlement_date,
            starts: self.starts.iter().map(resolve_start).collect::<Result<_, _>>()?,
            deadline: resolve_deadline(false)?,
            answer_deadline: resolve_deadline(true)?,
        })
    }

    /// Returns Unix milliseconds, saturated to the range of `u64`.
    fn resolve_limit(&self, limit: &Limit) -> Result<u64, Rejection> {
        let is_date_only = limit.date.is_some() && limit.time == Time::midnight();
        let zone = match limit.zone.as_ref().map_or(self.default_zone.as_ref(), Ok) {
            Err(_) if is_date_only => TimeZone::UTC,
            zone => zone.map_err(Rejection::clone)?.clone(),
        };
        let creation_date = self.created_at.map(|time| zone.to_datetime(time).date());
        let date = limit.date.or(self.settlement_date).or(self.processing_date).or(creation_date);
        let date = date.ok_or_else(|| {
            let description = &limit.description;
            reject_malformed(format!("{description} has no date; add IntrBkSttlmDt or CreDtTm"))
        })?;
        Ok(limit.to_timestamp(date, &zone).as_millisecond().max(0) as u64 + limit.delay_ms)
    }
}

impl Period {
    /// Starts each stated date no later than the business day with that date.
    pub fn apply_cutovers(&mut self, configuration: &Configuration) {
        for start in self.starts.iter_mut().filter(|_| !configuration.cutovers.is_empty()) {
            if let Some(previous_date) = start.date.and_then(|date| date.checked_sub(1)) {
                start.time_ms = start.time_ms.min(configuration.get_day_end_ms(previous_date));
            }
        }
    }

    /// Returns whether there was a deadline for an answer.
    pub fn remove_answer_deadline(&mut self) -> bool {
        self.answer_deadline.take().is_some()
    }

    fn find_latest_start(&self) -> Option<&Start> {
        self.starts.iter().max_by_key(|start| (start.time_ms, &start.description))
    }

    /// Returns the start in Unix milliseconds, or 0 if there is none.
    pub fn get_start_ms(&self) -> u64 {
        self.find_latest_start().map_or(0, |start| start.time_ms)
    }

    /// Checks that `now_ms` is within the period, and returns its end in Unix milliseconds.
    pub fn check_time(&self, now_ms: u64) -> Result<Option<u64>, Rejection> {
        match (self.find_latest_start(), self.deadline.iter().chain(&self.answer_deadline).min()) {
            (Some(Start { time_ms, description, .. }), _) if *time_ms > now_ms => {
                let detail = format!("{description} is in the future; submit it again then");
                Err(Rejection::new(Reason::InvalidDate, detail))
            }
            (_, Some((deadline_ms, description))) if *deadline_ms < now_ms => {
                Err(Rejection::new(Reason::DeadlinePassed, format!("{description} has passed")))
            }
            (_, deadline) => Ok(deadline.map(|(deadline_ms, _)| *deadline_ms)),
        }
    }
}

impl Limit {
    /// Saturates at [`Timestamp::MAX`]. A time that a clock change skips or repeats is the earlier
    /// instant, which is the safe one for a deadline.
    fn to_timestamp(&self, date: Date, zone: &TimeZone) -> Timestamp {
        let date = if self.is_end_of_day { date.tomorrow().unwrap_or(Date::MAX) } else { date };
        zone.to_ambiguous_timestamp(date.to_datetime(self.time)).earlier().unwrap_or(Timestamp::MAX)
    }

    fn parse(element: Node, path: &str) -> Result<Option<Self>, Rejection> {
        let Some(text) = find_text(element, path) else { return Ok(None) };
        let description = format!("{path} {text}");
        let has_date = !path.starts_with("SttlmTmReq");
        let (date_time, example) = if path.ends_with("SttlmDt") {
            let (date, offset) = text.split_at_checked("2027-01-31".len()).unwrap_or_default();
            (format!("{date}T00:00:00{offset}"), "2027-01-31")
        } else if has_date {
            (text, "2027-01-31T17:00:00Z")
        } else {
            (format!("2000-01-01T{text}"), "17:00:00+01:00")
        };
        let is_end_of_day = date_time.contains("T24:00:00");
        let date_time = date_time.replace("T24:00:00", "T00:00:00");
        // XML has no annotation such as `[Europe/Berlin]`, which would be parsed and ignored.
        let pieces = Pieces::parse(&date_time).ok().filter(|_| !date_time.contains('['));
        let (time, pieces) =
            pieces.and_then(|pieces| Some((pieces.time()?, pieces))).ok_or_else(|| {
                reject_malformed(format!("{description} is malformed; write it like {example}"))
            })?;
        let zone = (pieces.to_numeric_offset().map(TimeZone::fixed))
            .or_else(|| path.ends_with("CLSTm").then(|| CENTRAL_EUROPEAN_TIME.clone()));
        let date = has_date.then(|| pieces.date());
        Ok(Some(Self { description, date, time, is_end_of_day, zone, delay_ms: 0 }))
    }
}
