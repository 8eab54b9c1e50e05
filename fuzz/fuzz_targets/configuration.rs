//! Cluster, replica and key files, and the JSON and times that `vumara status` and `audit` read.

#![no_main]

use std::sync::LazyLock;
use vumara_config::{ClusterConfig, ProvisioningKeys, ReplicaKeys, read_device_keys};
use vumara_fuzz::fixture::{self, CLUSTER};
use vumara_fuzz::{create_directory, write_file};
use vumara_observer::audit::describe_answer;
use vumara_observer::{format_time, parse_time};
use vumara_protocol::{AnswerCertificate, Claim, EquivocationProof, ReplicaId, TickStatement};
use vumara_server::{ReplicaConfig, ReplicaStatus, initialize_cluster};

static CONFIG: LazyLock<ClusterConfig> = LazyLock::new(|| {
    initialize_cluster(create_directory().path(), &fixture::create_init_options()).unwrap()
});

fn run_input(data: &[u8]) {
    let directory = create_directory();
    let path = write_file(directory.path(), "file", data);
    if let Ok(config) = ClusterConfig::load(&path) {
        config.to_cluster();
    }
    let _ = ReplicaConfig::load(&path);
    let _ = ReplicaKeys::load(&path);
    let _ = ProvisioningKeys::load(&path, CLUSTER.id);
    let _ = read_device_keys(&path, CLUSTER.id);
    let _ = serde_json::from_slice::<ReplicaStatus>(data);
    if let Ok(proof) = serde_json::from_slice::<EquivocationProof>(data) {
        let _ = proof.verify(&CLUSTER);
    }
    if let Ok(certificate) = serde_json::from_slice::<AnswerCertificate>(data) {
        let _ = certificate.verify(&CLUSTER);
        let _ = describe_answer(&CONFIG, &certificate.answer);
    }
    if let Ok(time_ms) = parse_time(&String::from_utf8_lossy(data)) {
        assert_eq!(parse_time(&format_time(time_ms)).unwrap(), time_ms);
    }
}

fn list_seeds() -> Vec<Vec<u8>> {
    let directory = create_directory();
    let config = initialize_cluster(directory.path(), &fixture::create_init_options()).unwrap();
    let read_text = |name| {
        let text = std::fs::read_to_string(directory.path().join(name)).unwrap();
        text.replace(&config.cluster_id.to_string(), &CLUSTER.id.to_string())
    };
    let names = [
        "cluster.toml",
        "provisioning.key",
        "replica-0/replica.key",
        "devices/trains.keys",
    ];
    let settings = "[consensus]\nmin_hop_bound_us = 5000\n[devices]\nthread_count = 2\n[dial_addresses]\n3 = \"127.0.0.1:1\"\n";
    let identity = fixture::create_identity(ReplicaId::new(2).unwrap());
    let [first, second] = [None, Some(Default::default())]
        .map(|digest| TickStatement::sign(&identity, 1, Claim::from_digests([digest; _])));
    let signature = first.signature;
    let proof = serde_json::to_string(&EquivocationProof { first, second }).unwrap();
    let (_, executed, _) = fixture::execute_rounds().remove(2);
    let certificates = executed.iter_answers().map(|(_, answer)| {
        let proof = serde_json::json!({"replica": 2, "signature": signature, "path": []});
        let json = serde_json::json!({"answer": answer, "proofs": vec![proof; 3]});
        serde_json::to_string(&serde_json::from_value::<AnswerCertificate>(json).unwrap()).unwrap()
    });
    let texts = names
        .map(read_text)
        .into_iter()
        .chain([
            read_text("replica-0/replica.toml") + settings,
            proof,
            format_time(1 << 40),
        ])
        .chain(certificates);
    texts.map(String::into_bytes).collect()
}

libfuzzer_sys::fuzz_target!(
    init: vumara_fuzz::write_seeds("configuration", list_seeds()),
    |data: &[u8]| run_input(data)
);
