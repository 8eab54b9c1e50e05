//! Lets other threads query the `Node` on the ordering thread.

use std::sync::Arc;
use std::sync::mpsc::Sender;

use mio::Waker;
use tokio::sync::oneshot;
use vumara_consensus::message::{Request, Response};

pub(crate) struct FollowerRequest {
    pub request: Request,
    pub responder: oneshot::Sender<Response>,
}

/// Passes requests to the ordering thread.
#[derive(Clone)]
pub(crate) struct NodeRequester {
    pub requests: Sender<FollowerRequest>,
    pub ordering_waker: Arc<Waker>,
}

impl NodeRequester {
    /// The receiver fails if the replica is stopping.
    pub fn send_request(&self, request: Request) -> oneshot::Receiver<Response> {
        let (responder, response) = oneshot::channel();
        if self
            .requests
            .send(FollowerRequest { request, responder })
            .is_ok()
        {
            // The ordering thread's own timer also wakes it.
            _ = self.ordering_waker.wake();
        }
        response
    }
}
