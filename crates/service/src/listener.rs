//! Accepts connections up to a limit.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Returns the next connection, and retries after a failure such as `EMFILE`.
pub async fn accept_connection(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(connection) => return connection,
            Err(_) => tokio::time::sleep(RETRY_DELAY).await,
        }
    }
}

/// Serves at most `max_count` connections at a time, and closes further ones at once.
pub async fn accept_connections<F>(
    listener: TcpListener,
    max_count: usize,
    serve: impl Fn(TcpStream) -> F,
) where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let permits = Arc::new(Semaphore::new(max_count));
    loop {
        let (stream, address) = accept_connection(&listener).await;
        if let Ok(permit) = Arc::clone(&permits).try_acquire_owned() {
            let connection = serve(stream);
            tokio::spawn(async move {
                if let Err(error) = connection.await {
                    tracing::debug!(%address, %error, "closing a service connection");
                }
                drop(permit);
            });
        }
    }
}
