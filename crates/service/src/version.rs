//! The version that this program reports.

use std::sync::LazyLock;

/// Returns the workspace's version. `scripts/build-release` appends the commit, after a `+`.
pub fn get_version() -> &'static str {
    static VERSION: LazyLock<String> = LazyLock::new(|| match option_env!("VUMARA_COMMIT") {
        Some(commit) => format!("{}+{commit}", env!("CARGO_PKG_VERSION")),
        None => env!("CARGO_PKG_VERSION").to_owned(),
    });
    &VERSION
}
