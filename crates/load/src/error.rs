/// Why a load generator cannot start or continue.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum LoadError {
    #[error("{field}={value} must be {requirement}")]
    InvalidField {
        field: &'static str,
        value: String,
        requirement: String,
    },
    #[error(
        "socket_count={socket_count} exceeds open_file_limit={open_file_limit}; raise the limit, \
         or put more devices on each connection"
    )]
    TooManySockets {
        socket_count: u64,
        open_file_limit: u64,
    },
    #[error("the load generator stopped: {0}")]
    Stopped(String),
    #[error(transparent)]
    Config(#[from] vumara_config::ConfigError),
    #[error(transparent)]
    Railway(#[from] vumara_railway::RailwayError),
    #[error(transparent)]
    History(#[from] vumara_history::HistoryError),
    #[error(transparent)]
    Usage(#[from] vumara_client::UsageError),
    #[error(transparent)]
    Network(#[from] vumara_client::NetworkClientError),
    #[error(transparent)]
    Layout(#[from] vumara_layout::LayoutError),
    #[error("load generator I/O failed: {0}")]
    Io(#[from] std::io::Error),
    #[error("link.{0}")]
    InvalidLink(#[from] vumara_link_model::ProfileError),
}
