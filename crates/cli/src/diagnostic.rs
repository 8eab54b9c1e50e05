//! Warnings and errors on standard error.

/// Like `eprintln!`, but a write error is ignored, because a panic would abandon the command.
macro_rules! print_diagnostic {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        _ = writeln!(std::io::stderr(), $($argument)*);
    }};
}
