//! A TCP relay that hides the end of a connection from its client, as a power loss of the server does.

use std::io;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

/// Its threads run until the test's process ends.
pub struct Relay {
    pub address: SocketAddr,
}

impl Relay {
    pub fn start(target: SocketAddr) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        thread::spawn(move || {
            for client in listener.incoming().flatten().map(Arc::new) {
                let Ok(server) = TcpStream::connect(target).map(Arc::new) else {
                    continue;
                };
                let (reader, writer) = (server.clone(), client.clone());
                thread::spawn(move || io::copy(&mut &*reader, &mut &*writer));
                thread::spawn(move || {
                    _ = io::copy(&mut &*client, &mut &*server);
                    io::copy(&mut &*client, &mut io::sink())
                });
            }
        });
        Self { address }
    }
}
