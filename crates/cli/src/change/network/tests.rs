//! The steps of `change confirm` in two areas, interleaved in one thread.

#[path = "../../../../client/tests/support/replicas.rs"]
mod replicas;

use std::fs;
use std::path::Path;

use serde_json::json;
use vumara_authority::{BlockId, Parameters};

use self::replicas::LocalCluster;
use super::*;
use crate::change::confirm_change;
use crate::console::Status;

/// Returns a layout with one unconnected block for each of `numbers`, which sets its name and position.
fn create_layout(directory: &Path, numbers: &[u32]) -> Layout {
    let boundaries = numbers.iter().flat_map(|number| {
        [0, 100]
            .map(|x_m| json!({"name": format!("n{number}-{x_m}"), "x_m": x_m, "y_m": 100 * number}))
    });
    let blocks = numbers.iter().map(|number| {
        let link = [0, 100].map(|x_m| format!("n{number}-{x_m}"));
        json!({"name": format!("B{number}"), "length_m": 100, "links": [link]})
    });
    let (boundaries, blocks) = (Vec::from_iter(boundaries), Vec::from_iter(blocks));
    let layout = json!({"format": "vumara-layout", "version": 1, "boundaries": boundaries, "blocks": blocks});
    let file = directory.join("layout.json");
    fs::write(&file, layout.to_string()).unwrap();
    Layout::load(&file).unwrap()
}

/// What happens to a console after its confirmation.
#[derive(Clone, Copy, PartialEq)]
enum Failure {
    Death,
    Download,
}

/// Two areas add block B2 at once. Returns how many of the two copies no stop covers.
fn count_usable_copies(failure: Option<Failure>) -> usize {
    let directory = tempfile::tempdir().unwrap();
    let parameters = Parameters {
        confirmation_window_ms: 3_600_000,
        ..Parameters::default()
    };
    let mut listing = "format_version = 1\n".to_owned();
    let areas = [0, 1].map(|number| {
        let [layout, next_layout] =
            [&[number][..], &[number, 2]].map(|it| create_layout(directory.path(), it));
        let mut cluster = LocalCluster::create(layout.clone(), 1, parameters);
        cluster.start_replicas();
        listing += &format!(
            "[[areas]]\nname = 'area-{number}'\ncluster_id = '{}'\ncluster_file = '{}'\n",
            cluster.config.cluster_id,
            cluster.directory.0.display()
        );
        let change = cluster
            .config
            .prepare_change(&layout, &next_layout)
            .unwrap();
        (cluster, change)
    });
    let network_file = directory.path().join("network.toml");
    fs::write(&network_file, listing).unwrap();
    let arguments = Arguments {
        network: Some(network_file),
        neighbour_layout: Vec::new(),
    };

    let mut usable_count = 0;
    for dispatcher in 0..2 {
        let console_arguments = ConsoleArguments {
            dispatcher: Some(dispatcher),
            keys: None,
            timeout_s: 120,
        };
        // Both consoles finish their checks before either uploads its change.
        let accepted = Vec::from_iter(areas.iter().filter(|(cluster, change)| {
            (arguments.update_other_areas(&cluster.config, change, &console_arguments)).unwrap();
            arguments.check_change(&cluster.config, change).is_ok()
        }));
        for (cluster, change) in accepted {
            let mut config = cluster.config.clone();
            let mut console = console_arguments.connect(&mut config).unwrap();
            let checks = ChangeChecks {
                first_stop_id: arguments.choose_stop_id(&config, change).unwrap(),
                ..ChangeChecks::default()
            };
            let status = confirm_change(&mut console, &mut config, change, checks);
            if status.unwrap() != Status::Applied {
                continue;
            }
            let is_downloaded = failure != Some(Failure::Download);
            let config = if is_downloaded {
                &config
            } else {
                &cluster.config
            };
            let result = (failure != Some(Failure::Death)).then(|| {
                arguments.check_applied_change(
                    &mut console,
                    config,
                    change,
                    checks,
                    &console_arguments,
                )
            });
            let query = Command::ShowBlock { block: BlockId(1) };
            let reply = console
                .client
                .send_command_once(&query, console.timeout)
                .unwrap()
                .reply;
            let is_stopped = matches!(
                reply,
                CommandReply::Block {
                    is_stopped: true,
                    ..
                }
            );
            usable_count += usize::from(!is_stopped);
            if let Some(result) = &result {
                assert_eq!(result.is_err(), is_stopped, "{result:?}");
            }
            if let Some(Err(error)) = result {
                let text = format!("{error:#}");
                let expected = match is_downloaded {
                    true => r#"block "B2" is in areas"#,
                    false => "is not downloaded",
                };
                assert!(text.contains(expected), "{text}");
            }
        }
    }
    usable_count
}

#[test]
fn two_areas_that_confirm_the_same_track_at_once_can_use_only_one_copy() {
    assert_eq!(count_usable_copies(None), 1);
}

#[test]
fn two_areas_can_use_only_one_copy_if_a_console_dies_after_its_confirmation() {
    assert_eq!(count_usable_copies(Some(Failure::Death)), 0);
}

#[test]
fn a_console_that_cannot_download_its_change_fails_and_leaves_the_track_stopped() {
    assert_eq!(count_usable_copies(Some(Failure::Download)), 0);
}
