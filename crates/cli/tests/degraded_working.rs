//! Runs the procedures of docs/dispatching.md against 7 replica processes.

mod support;

use support::{LocalCluster, TIMEOUT, run_vumara, wait_until};
use vumara_authority::{BlockId, Layout, Parameters, Request, SegmentId, SensorState};
use vumara_client::{SensorClient, TrainClient};
use vumara_config::read_device_keys;

const AWAITING_CONFIRMATION: Option<i32> = Some(4);

/// Runs the `sh` block that follows `title`, and returns its output. A second dispatcher repeats
/// each command with the comment `# 2`.
fn run_procedure(cluster: &LocalCluster, title: &str) -> String {
    let (_, rest) = include_str!("../../../docs/dispatching.md")
        .split_once(&format!("**{title}"))
        .unwrap();
    let script = rest
        .split("```")
        .nth(1)
        .unwrap()
        .strip_prefix("sh\n")
        .unwrap();
    let run_line = |line: &str, dispatcher: &str| {
        let mut arguments = shlex::split(line.strip_prefix("vumara ").unwrap()).unwrap();
        let options = ["--cluster=.", "--timeout-s=60", "--dispatcher", dispatcher];
        arguments.extend(options.map(str::to_owned));
        let output = run_vumara(&cluster.directory.0, arguments);
        (
            output.status.code(),
            String::from_utf8(output.stdout).unwrap(),
        )
    };
    let mut transcript = String::new();
    for line in script.lines() {
        let mut result = Default::default();
        wait_until("the removal wait is over", || {
            result = run_line(line, "0");
            !result.1.contains("remaining_wait_ms")
        });
        if line.contains("# 2") {
            assert_eq!(result.0, AWAITING_CONFIRMATION, "{line}: {}", result.1);
            let (_, listing) = run_line("vumara dispatch list-proposals", "1");
            let proposal = listing
                .lines()
                .next()
                .unwrap()
                .strip_prefix("By dispatcher 0: ");
            result = run_line(&format!("vumara dispatch {}", proposal.unwrap()), "1");
        }
        assert_eq!(result.0, Some(0), "{line}: {}", result.1);
        transcript += &result.1;
    }
    transcript
}

/// Registers on `blocks` or asks for them, and returns each held block with its speed limit.
fn request_blocks(
    train: &mut TrainClient,
    blocks: std::ops::Range<u32>,
) -> Vec<(u32, Option<u16>)> {
    let path = blocks.map(|block| SegmentId(2 * block)).collect();
    let request = match train.get_reply().unwrap().authority.is_empty() {
        true => Request::Register { path },
        false => Request::Move {
            path,
            marks: u64::MAX,
        },
    };
    let authority = train
        .send_request(&request, TIMEOUT)
        .unwrap()
        .reply
        .authority;
    (authority
        .iter()
        .map(|held| (held.segment.0 / 2, held.speed_limit_kmh)))
    .collect()
}

#[test]
fn documented_procedures_pass_rescue_split_join_and_list() {
    let parameters = Parameters {
        permission_lifetime_ms: 1,
        removal_wait_ms: 1_001,
        ..Parameters::default()
    };
    let layout = Layout::straight_line(8);
    let mut cluster = LocalCluster::create_with_parameters(layout.clone(), 2, parameters);
    cluster.start_replicas(0..vumara_protocol::REPLICA_COUNT);
    cluster.grant_path();
    let (service, directory) = (cluster.create_service_config(), &cluster.directory);
    let read_keys =
        |path: std::path::PathBuf| read_device_keys(&path, cluster.config.cluster_id).unwrap();
    let mut sensors =
        SensorClient::new(&service, read_keys(directory.get_sensor_key_file())).unwrap();
    sensors
        .set_state(BlockId(3), SensorState::Occupied)
        .unwrap();
    sensors
        .set_state(BlockId(5), SensorState::Disturbed)
        .unwrap();
    sensors.wait_until_acknowledged(TIMEOUT).unwrap();
    let keys = read_keys(directory.get_train_key_file()).remove(1);
    let second = &mut TrainClient::connect(&service, &layout, keys, TIMEOUT).unwrap();
    let first = &mut cluster.connect_train();

    assert_eq!(request_blocks(first, 2..4), [(2, None)]);
    run_procedure(&cluster, "Pass a stuck sensor");
    assert_eq!(request_blocks(first, 2..4), [(2, None), (3, Some(20))]);

    assert_eq!(request_blocks(second, 5..6), []);
    run_procedure(&cluster, "Register on a failed sensor");
    assert_eq!(request_blocks(second, 5..6), [(5, Some(20))]);

    run_procedure(&cluster, "Enter a closure");
    assert_eq!(request_blocks(first, 3..6), [(3, Some(20)), (4, Some(30))]);

    let coupled = [(4, Some(30)), (5, Some(10))];
    run_procedure(&cluster, "Rescue");
    assert_eq!(request_blocks(first, 4..6), coupled);

    run_procedure(&cluster, "Split");
    request_blocks(first, 4..5);
    let second = &mut TrainClient::connect(
        &service,
        &layout,
        read_keys(directory.get_train_key_file()).remove(1),
        TIMEOUT,
    )
    .unwrap();
    assert_eq!(request_blocks(second, 5..6), [(5, Some(10))]);

    run_procedure(&cluster, "Join");
    assert_eq!(request_blocks(first, 4..6), coupled[..1]);
    request_blocks(second, 0..0);
    assert_eq!(request_blocks(first, 4..6), coupled);

    let transcript = run_procedure(&cluster, "Hand over a shift");
    for expected in [
        "0 \"IC 204\": active, passages: 2, holds B4 B5\n1: active, not registered\n",
        "Reason: \"Rail replacement\"",
        "B4: on sight at up to 30 km/h, despite closure 40\n",
        "There are no proposals.",
    ] {
        assert!(
            transcript.contains(expected),
            "expected {expected:?} in {transcript}"
        );
    }
}
