//! The service thread: everything that is off the voting path shares one asynchronous runtime.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::net::TcpListener;
use vumara_service::accept_connections;

use crate::follower::FollowerService;
use crate::http::{MAX_HTTP_CONNECTION_COUNT, serve_http};
use crate::lifecycle::Shutdown;
use crate::status::StatusBoard;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct ServiceThread {
    pub http_listener: mio::net::TcpListener,
    pub follower_listener: mio::net::TcpListener,
    pub followers: Arc<FollowerService>,
    pub status: Arc<StatusBoard>,
}

impl ServiceThread {
    pub fn run(self, shutdown: &Shutdown) -> Result<()> {
        let Self {
            http_listener,
            follower_listener,
            followers,
            status,
        } = self;
        tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?
            .block_on(async {
                let (board, metrics) = (Arc::clone(&status), Arc::clone(&followers.metrics));
                tokio::spawn(accept_connections(
                    TcpListener::from_std(http_listener.into())?,
                    MAX_HTTP_CONNECTION_COUNT,
                    move |stream| serve_http(stream, Arc::clone(&board), Arc::clone(&metrics)),
                ));
                tokio::spawn(
                    followers.accept_followers(TcpListener::from_std(follower_listener.into())?),
                );
                let mut previous = status.get_status();
                while !shutdown.is_requested() {
                    tokio::time::sleep(POLL_INTERVAL).await;
                    let current = status.get_status();
                    current.log_changes(&previous);
                    previous = current;
                }
                Ok(())
            })
    }
}
