//! Serves the epoch's genesis, which an observer needs however late it adopts the epoch.

use std::sync::Arc;

use anyhow::Result;
use tokio::sync::OnceCell;
use vumara_config::ClusterConfig;
use vumara_consensus::message::{Request, Response};
use vumara_protocol::{CHUNK_BYTES, SnapshotImage};

pub(crate) struct GenesisSource {
    config: Arc<ClusterConfig>,
    /// Read for the first request.
    image: OnceCell<SnapshotImage>,
}

impl GenesisSource {
    pub fn new(config: ClusterConfig) -> Self {
        Self {
            config: Arc::new(config),
            image: OnceCell::new(),
        }
    }

    /// Returns `None` if `request` is for anything else.
    pub async fn fetch_response(&self, request: &Request) -> Result<Option<Response>> {
        let root = self.config.genesis.root;
        Ok(Some(match *request {
            Request::Manifest(checkpoint) if checkpoint.root == root => Response::Manifest {
                root,
                chunk_digests: self.load_image().await?.chunk_digests.clone(),
            },
            Request::Chunk { root: asked, index } if asked == root => {
                let mut chunks = self.load_image().await?.bytes.chunks(CHUNK_BYTES);
                let bytes = chunks.nth(index as usize).unwrap_or_default().to_vec();
                Response::Chunk { root, index, bytes }
            }
            _ => return Ok(None),
        }))
    }

    async fn load_image(&self) -> Result<&SnapshotImage> {
        let config = Arc::clone(&self.config);
        let load = async || Ok(tokio::task::spawn_blocking(move || config.load_genesis()).await??);
        self.image.get_or_try_init(load).await
    }
}
