//! Replicas that serve a scripted chain, and an observer that follows them.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use vumara_consensus::message::{Request, Response};
use vumara_observer::{ObserverOptions, run_observer};
use vumara_protocol::{Batch, CheckpointVote, SnapshotImage, Statement};
use vumara_service::Shutdown;
use vumara_service::follower::{Admission, FollowerMessage, Greeting, encode_frame};

use crate::chain::{Chain, LAST_HEIGHT, UNLIMITED, find_implementation};

const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Behaviour {
    Correct,
    Closes,
    Hangs,
    /// Replaces the first batch of each run, and keeps the true finalization.
    ForgesAncestor,
    /// Sends its own batch, with 4 signatures.
    ForgesFinalization,
    /// Sends its own batch, which is notarized but not final.
    SendsNotarization,
    /// Claims to have pruned every batch, and signs and serves a false snapshot.
    ForgesSnapshot,
    /// Has pruned every batch.
    KeepsNoArchive,
    /// Has a finalization only at every tenth height, so its other responses have none.
    SendsParts,
    /// Like `Correct`, but takes 3 s for each response with batches at height 1.
    StartsSlowly,
}

pub struct Script {
    pub chain: Chain,
    pub retained_height: u64,
    pub checkpoint_height: u64,
    pub final_height: u64,
    /// Whether the checkpoint's snapshot is deleted between its votes and the request for it.
    pub is_snapshot_pruned: bool,
    pub has_refused_manifest: AtomicBool,
    pub has_served_chunk: AtomicBool,
    /// The requests for batches.
    pub request_count: AtomicUsize,
}

impl Script {
    fn serve_request(&self, index: usize, behaviour: Behaviour, request: Request) -> Response {
        let chain = &self.chain;
        let mut image = chain.images[&self.checkpoint_height].clone();
        if behaviour == Behaviour::ForgesSnapshot {
            image = SnapshotImage::new(
                chain.images[&LAST_HEIGHT].checkpoint.batch,
                image.bytes[1..].to_vec(),
            );
        }
        let is_pruned = |root| {
            behaviour == Behaviour::Correct
                && (self.is_snapshot_pruned || root != image.checkpoint.root)
        };
        match request {
            Request::Manifest(checkpoint) if is_pruned(checkpoint.root) => {
                self.has_refused_manifest.store(true, Ordering::Relaxed);
                Response::Manifest {
                    root: checkpoint.root,
                    chunk_digests: Vec::new(),
                }
            }
            Request::Chunk { root, index } if is_pruned(root) => Response::Chunk {
                root,
                index,
                bytes: Vec::new(),
            },
            Request::FinalBatches { first_height } => self.list_batches(behaviour, first_height),
            Request::Checkpoints => Response::Checkpoints(vec![CheckpointVote::sign(
                &chain.identities[index],
                image.checkpoint,
            )]),
            Request::Manifest(checkpoint) => Response::Manifest {
                root: checkpoint.root,
                chunk_digests: image.chunk_digests,
            },
            Request::Chunk { root, index } => {
                self.has_served_chunk.store(true, Ordering::Relaxed);
                Response::Chunk {
                    root,
                    index,
                    bytes: image.bytes,
                }
            }
            _ => panic!("unexpected request={request:?}"),
        }
    }

    fn list_batches(&self, behaviour: Behaviour, first_height: u64) -> Response {
        self.request_count.fetch_add(1, Ordering::Relaxed);
        let retained_height = match behaviour {
            Behaviour::ForgesSnapshot | Behaviour::KeepsNoArchive => u64::MAX,
            _ => self.retained_height,
        };
        if !(retained_height..=self.final_height).contains(&first_height) {
            return Response::FinalBatches {
                retained_height,
                batches: Vec::new(),
                finalization: None,
            };
        }
        let mut run = self
            .chain
            .create_run(first_height..=self.final_height.min(first_height + 1));
        let forged = Arc::new(Batch::new(
            run.batches[0].parent(),
            first_height,
            0,
            Vec::new(),
            Default::default(),
        ));
        match behaviour {
            Behaviour::StartsSlowly if first_height == 1 => thread::sleep(Duration::from_secs(3)),
            Behaviour::ForgesAncestor => run.batches[0] = forged,
            Behaviour::ForgesFinalization => {
                run.finalization = self
                    .chain
                    .sign_statement(Statement::Finalize(forged.id()), 4);
                run.batches = vec![forged];
            }
            Behaviour::SendsNotarization => {
                run.finalization = self
                    .chain
                    .sign_statement(Statement::Notarize(forged.id()), 5);
                run.batches = vec![forged];
            }
            _ => {}
        }
        let last_height = run.batches.last().unwrap().id().height;
        let is_part = behaviour == Behaviour::SendsParts && !last_height.is_multiple_of(10);
        Response::FinalBatches {
            retained_height,
            batches: run.batches,
            finalization: (!is_part).then_some(run.finalization),
        }
    }
}

fn serve_connection(
    mut stream: TcpStream,
    script: &RwLock<Script>,
    index: usize,
    behaviour: Behaviour,
) -> io::Result<()> {
    let config = script.read().chain.config.clone();
    let mut frame = encode_frame(&Greeting::new(&config.to_cluster(), [0; 16]));
    let mut admission = Some(Admission::Accepted);
    loop {
        stream.write_all(&frame)?;
        if behaviour == Behaviour::Hangs {
            return io::copy(&mut stream, &mut io::sink()).map(drop);
        }
        let mut prefix = [0; 4];
        stream.read_exact(&mut prefix)?;
        // The same port receives the observer's HTTP requests for `/status`.
        if behaviour == Behaviour::Closes || &prefix == b"GET " {
            return Ok(());
        }
        let mut bytes = vec![0; u32::from_le_bytes(prefix) as usize];
        stream.read_exact(&mut bytes)?;
        let script = script.read();
        if script.chain.config.epoch != config.epoch {
            return Ok(());
        }
        frame = match admission.take() {
            Some(admission) => encode_frame(&admission),
            None => match borsh::from_slice(&bytes)? {
                FollowerMessage::Request(request) => {
                    encode_frame(&script.serve_request(index, behaviour, request))
                }
                FollowerMessage::Finalization(_) => Vec::new(),
            },
        };
    }
}

/// The replicas listen until the test process ends.
pub fn start_replicas(behaviours: [Behaviour; 7]) -> Arc<RwLock<Script>> {
    let listeners = [(); 7].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let script = Arc::new(RwLock::new(Script {
        chain: Chain::create_at(
            listeners
                .each_ref()
                .map(|listener| listener.local_addr().unwrap()),
        ),
        retained_height: 1,
        checkpoint_height: 10,
        final_height: LAST_HEIGHT,
        is_snapshot_pruned: false,
        has_refused_manifest: AtomicBool::new(false),
        has_served_chunk: AtomicBool::new(false),
        request_count: AtomicUsize::new(0),
    }));
    for (index, listener) in listeners.into_iter().enumerate() {
        let script = Arc::downgrade(&script);
        thread::spawn(move || {
            while let (Ok((stream, _)), Some(script)) = (listener.accept(), script.upgrade()) {
                thread::spawn(move || serve_connection(stream, &script, index, behaviours[index]));
            }
        });
    }
    script
}

pub struct Observer {
    address: SocketAddr,
    shutdown: Shutdown,
    thread: JoinHandle<anyhow::Result<()>>,
}

impl Observer {
    pub fn start(script: &RwLock<Script>) -> Self {
        let chain = &script.read().chain;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, shutdown) = (listener.local_addr().unwrap(), Shutdown::default());
        let options = ObserverOptions {
            keys: vumara_config::ObserverKeys::load(
                &chain.config.path.with_file_name("observer.key"),
                chain.config.cluster_id,
            )
            .unwrap(),
            log_directory: chain.log_directory.clone(),
            retention: UNLIMITED,
            implementation: find_implementation(),
            allowed_hosts: vec!["control.example".into()],
        };
        let (config, stop) = (
            vumara_config::ClusterConfig::load(&chain.config.path).unwrap(),
            shutdown.clone(),
        );
        let thread = thread::spawn(move || run_observer(config, &options, &listener, &stop));
        Self {
            address,
            shutdown,
            thread,
        }
    }

    /// Returns the whole response to `request_line` with this `Host` header.
    pub fn send_request(&self, request_line: &str, host: &str) -> String {
        let mut stream = TcpStream::connect(self.address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let request = format!("{request_line} HTTP/1.1\r\nHost: {host}\r\n\r\n");
        let mut response = String::new();
        // A restart in a new epoch closes connections, which yields an empty response.
        _ = stream
            .write_all(request.as_bytes())
            .and_then(|()| stream.read_to_string(&mut response));
        response
    }

    pub fn fetch_json(&self, path: &str) -> serde_json::Value {
        let response = self.send_request(&format!("GET {path}"), "localhost");
        (response.split_once("\r\n\r\n"))
            .and_then(|(_, body)| serde_json::from_str(body).ok())
            .unwrap_or_default()
    }

    #[track_caller]
    pub fn wait_for_state(
        &self,
        is_done: impl Fn(&serde_json::Value) -> bool,
    ) -> serde_json::Value {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let state = self.fetch_json("/api/state");
            if is_done(&state) {
                return state;
            }
            assert!(Instant::now() < deadline, "timeout with state={state}");
            thread::sleep(Duration::from_millis(50));
        }
    }

    #[track_caller]
    pub fn wait_for_height(&self, height: u64) -> serde_json::Value {
        self.wait_for_state(|state| state["railway"]["height"] == height)
    }

    pub fn stop(self) {
        self.shutdown.request();
        self.thread.join().unwrap().unwrap();
    }
}
