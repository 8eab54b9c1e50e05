//! Validation errors. They quote files, so they are displayed with invisible characters escaped.

use crate::escape_invisible;
use crate::text::is_invisible;

/// An invalid value in a layout.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{}", escape_invisible(&format!("{field}={value}: {reason}")))]
pub struct LayoutError {
    /// The field, as in the JSON form, for example `blocks[3].length_m`.
    pub field: String,
    /// The rejected value.
    pub value: String,
    /// The violated rule.
    pub reason: String,
}

impl LayoutError {
    /// Creates an error. `value` is escaped and truncated, because it comes from a file.
    pub fn new(
        field: impl Into<String>,
        value: impl std::fmt::Debug,
        reason: impl Into<String>,
    ) -> Self {
        Self {
            field: field.into(),
            value: format!("{value:?}").chars().take(160).collect(),
            reason: reason.into(),
        }
    }

    /// Makes the field a member of `parent`.
    pub(crate) fn prefix_field(mut self, parent: std::fmt::Arguments) -> Self {
        self.field = format!("{parent}.{}", self.field);
        self
    }
}

/// Bytes that are not a valid layout.
#[derive(Debug, thiserror::Error)]
pub enum FormatError {
    /// The bytes cannot be parsed. The text names the cause and its location.
    #[error("{}", escape_invisible(.0))]
    Malformed(String),
    /// A parsed value is invalid.
    #[error(transparent)]
    Invalid(#[from] LayoutError),
    /// The file cannot be read or written.
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// A failure to read or write a layout file.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", escape_invisible(&path.to_string_lossy()))]
pub struct FileError {
    /// The file.
    pub path: std::path::PathBuf,
    /// The failure.
    pub cause: FormatError,
}

impl FileError {
    /// Attaches `path` to `cause`.
    pub fn new(path: &std::path::Path, cause: impl Into<FormatError>) -> Self {
        Self {
            path: path.to_owned(),
            cause: cause.into(),
        }
    }
}

/// Refuses a `name` with an [invisible](is_invisible) character. `create_field` names it in the error.
pub(crate) fn check_visible(
    name: &str,
    create_field: impl FnOnce() -> String,
) -> Result<(), LayoutError> {
    let Some(character) = name.chars().find(|&character| is_invisible(character)) else {
        return Ok(());
    };
    let reason = format!(
        "contains the invisible or direction-changing character U+{:04X}",
        u32::from(character)
    );
    Err(LayoutError::new(create_field(), name, reason))
}
