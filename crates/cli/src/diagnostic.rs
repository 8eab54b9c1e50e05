//! Warnings and errors on standard error.

/// Like `eprintln!`, but a write error is ignored, because a panic would abandon the command.
macro_rules! print_diagnostic {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        _ = writeln!(std::io::stderr(), $($argument)*);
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
