//! Batch times as text.

use anyhow::{Context, Result};
use jiff::Timestamp;

/// Formats Unix milliseconds as RFC 3339 in UTC, or as a number if the year exceeds 9999.
pub fn format_time(time_ms: u64) -> String {
    (i64::try_from(time_ms).ok())
        .and_then(|time_ms| Timestamp::from_millisecond(time_ms).ok())
        .map_or_else(|| time_ms.to_string(), |time| format!("{time:.3}"))
}

/// Parses Unix milliseconds, or an RFC 3339 time with its offset.
pub fn parse_time(text: &str) -> Result<u64> {
    let text = text.trim();
    let parse_date = || u64::try_from(text.parse::<Timestamp>().ok()?.as_millisecond()).ok();
    text.parse().ok().or_else(parse_date).with_context(|| {
        format!(
            "time={text:?} must be Unix milliseconds, or RFC 3339 with an offset such as 2027-01-07T16:30:00Z"
        )
    })
}

pub(crate) fn read_unix_time_ms() -> u64 {
    Timestamp::now().as_millisecond().try_into().unwrap_or(0)
}
