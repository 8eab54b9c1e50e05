//! A recovery of one area. `vumara-crossing` tests one at every step of a crossing.

use std::fs;

use vumara_layout::AreaId;

use crate::changes::run_command;
use crate::network::{RunningNetwork, create_line};
use crate::support::{copy_directory, install_epoch, wait_until};
use crate::train::{Train, run_to_ends};

#[test]
fn train_that_has_left_an_area_repeats_the_release_that_its_recovery_has_lost() {
    let mut network = RunningNetwork::start(&create_line(&[0, 0, 1, 1]), 1);
    let mut train = Train::register(&network, 0, 1, 0..=4, u64::MAX);
    train.wait_for_permission_end(Some(4));
    let root = &network.directories[0].0.clone();
    network.kill_area(0);
    for index in 0..3 {
        let data = root.join(format!("replica-{index}/data"));
        copy_directory(&data, &root.join(format!("old-{index}")));
    }
    network.start_area(0);
    run_to_ends(&network, std::slice::from_mut(&mut train));
    train.wait_for_holdings(&network, &[0, 1]);
    wait_until("the train has disconnected", || {
        train.run_cycle();
        !train.client.get_planner().needs_area(AreaId(0))
    });

    network.kill_area(0);
    let line = "recover --cluster area-0 --accept-data-loss --output area-0/epoch-1";
    let output = run_command(
        &network,
        &format!("{line} area-0/old-0 area-0/old-1 area-0/old-2"),
    );
    assert!(fs::exists(root.join("epoch-1")).unwrap(), "{output}");
    install_epoch(root, "epoch-1");
    network.start_area(0);
    assert_eq!(network.count_held_blocks(0), [2, 1]);
    train.wait_for_holdings(&network, &[0, 1]);
    assert_eq!(train.client.get_epoch(AreaId(0)), 1);
    // The hold of the recovered area does not reach a train that had left it.
    train.wait_for_permission_end(Some(4));
}
