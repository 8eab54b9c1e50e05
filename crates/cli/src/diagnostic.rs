//! The standard streams. Both escape control characters, since any line can quote a file or a peer.

use std::io::{self, Write};
use std::sync::OnceLock;

use vumara_layout::EscapingWriter;

static OUTPUT_ERROR: OnceLock<io::Error> = OnceLock::new();

pub type StandardOutput = EscapingWriter<InfallibleOutput>;

/// Standard output whose writes never fail, so that `?` on one skips no later step of a command.
/// It stores the first error for [`get_output_error`], and discards all later output.
pub struct InfallibleOutput(pub io::Stdout);

impl InfallibleOutput {
    fn store_error(&mut self, write: impl FnOnce(&mut io::Stdout) -> io::Result<()>) {
        if get_output_error().is_none()
            && let Err(error) = write(&mut self.0)
        {
            _ = OUTPUT_ERROR.set(error);
        }
    }
}

impl Write for InfallibleOutput {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.store_error(|stdout| stdout.write_all(bytes));
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.store_error(io::Stdout::flush);
        Ok(())
    }
}

pub fn get_stdout() -> StandardOutput {
    EscapingWriter(InfallibleOutput(get_fallible_stdout().0))
}

/// Only for a command that does nothing but stream data, and must end when its reader does.
#[expect(clippy::disallowed_methods)]
pub fn get_fallible_stdout() -> EscapingWriter<io::Stdout> {
    EscapingWriter(io::stdout())
}

/// Returns the first error of a write to [`get_stdout`].
pub fn get_output_error() -> Option<&'static io::Error> {
    OUTPUT_ERROR.get()
}

#[expect(clippy::disallowed_methods)]
pub fn get_stderr() -> EscapingWriter<io::Stderr> {
    EscapingWriter(io::stderr())
}

/// Like `eprintln!`, but a write error is ignored, because a panic would abandon the command.
macro_rules! print_diagnostic {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        _ = writeln!($crate::diagnostic::get_stderr(), $($argument)*);
    }};
}

/// Prints its warnings when it is dropped, so that a blocked standard error delays no command.
#[derive(Default)]
pub struct DeferredWarnings(Vec<String>);

impl DeferredWarnings {
    pub fn add_warning(&mut self, warning: String) {
        self.0.push(warning);
    }
}

impl Drop for DeferredWarnings {
    fn drop(&mut self) {
        for warning in &self.0 {
            print_diagnostic!("warning: {warning}");
        }
    }
}
