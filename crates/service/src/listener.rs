//! Accepts connections up to a limit.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

const RETRY_DELAY: Duration = Duration::from_millis(100);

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
        let Ok((stream, address)) = listener.accept().await else {
            tokio::time::sleep(RETRY_DELAY).await;
            continue;
        };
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
