//! The standard streams. Both escape control characters, since any line can quote a file or a peer.

use std::io;

use vumara_layout::EscapingWriter;

pub type StandardOutput = EscapingWriter<io::Stdout>;

#[expect(clippy::disallowed_methods)]
pub fn get_stdout() -> StandardOutput {
    EscapingWriter(io::stdout())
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
