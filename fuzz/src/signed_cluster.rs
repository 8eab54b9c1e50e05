//! The fixture's cluster with Ed25519 keys, for the code that reads a cluster file.

use std::path::Path;
use std::sync::{Arc, LazyLock};

use vumara_change::{Link, SignedLink};
use vumara_config::ClusterConfig;
use vumara_protocol::{
    AnswerProof, Certificate, Checkpoint, CheckpointVote, Identity, ReplicaId, SignatureDomain,
    SigningKey, Statement, Vote,
};
use vumara_server::initialize_cluster;

use crate::{create_directory, fixture, write_file};

/// The configuration of `init`, with fixed keys.
pub static CONFIG: LazyLock<ClusterConfig> = LazyLock::new(|| {
    let mut config =
        initialize_cluster(create_directory().path(), &fixture::create_init_options()).unwrap();
    config.cluster_id = fixture::CLUSTER.id;
    for entry in &mut config.replicas {
        entry.public_key = create_key(entry.index).public_key();
    }
    config
});

fn create_key(replica: ReplicaId) -> SigningKey {
    SigningKey::from_seed([replica.index() as u8; 32])
}

fn iter_quorum() -> impl Iterator<Item = Identity> {
    ReplicaId::all().take(5).map(|replica| Identity {
        cluster: CONFIG.to_cluster(),
        replica,
        signer: Arc::new(create_key(replica)),
    })
}

pub fn sign_statement(statement: Statement) -> Certificate {
    let votes = iter_quorum().map(|identity| Vote::sign(&identity, statement));
    Certificate {
        statement,
        signatures: votes.map(|vote| (vote.signer, vote.signature)).collect(),
    }
}

pub fn sign_checkpoint(checkpoint: Checkpoint) -> Vec<CheckpointVote> {
    iter_quorum()
        .map(|identity| CheckpointVote::sign(&identity, checkpoint))
        .collect()
}

pub fn sign_link(link: Link) -> SignedLink {
    let mut signed_link = SignedLink::create_unsigned(link, CONFIG.epoch, 9);
    let root = signed_link.certificate.answer.compute_leaf();
    let proofs = iter_quorum().take(3).map(|identity| AnswerProof {
        replica: identity.replica,
        signature: identity.sign_payload(SignatureDomain::AnswerRoot, &root),
        path: Vec::new(),
    });
    signed_link.certificate.proofs = proofs.collect();
    signed_link
}

/// Writes the layout and the genesis into `directory`, and returns a configuration that uses them.
pub fn write_public_files(directory: &Path) -> ClusterConfig {
    let layout = fixture::CONFIGURATION.layout.to_bytes();
    write_file(directory, "layout.bin", &layout);
    write_file(directory, "genesis.snapshot", &fixture::GENESIS.bytes);
    ClusterConfig {
        path: directory.join("cluster.toml"),
        ..CONFIG.clone()
    }
}
