//! Layouts that 0.1.0 accepted, and that break the rules for new blocks.

mod support;

use std::fs;
use std::process::Output;

use serde_json::{Value, json};
use support::{LocalCluster, assert_refused, run_vumara};
use vumara_config::read_change_file;
use vumara_layout::{BlockDefinition, BlockId, BlockLabels, Layout, LayoutChange};

/// The name and link count of block 2, and the error that refuses it in a new layout.
const INHERITED_BLOCKS: [(&str, usize, &str); 2] = [
    ("Platform\u{a0}1", 1, "blocks[2].name"),
    ("Yard", 1_025, "blocks[2].links.length"),
];

fn create_cluster(name: &str, link_count: usize) -> LocalCluster {
    let change = LayoutChange {
        added_boundaries_dm: vec![[15_000, 0]],
        added_blocks: vec![BlockDefinition {
            name: name.into(),
            length_m: 500,
            links: vec![(2, 3); link_count],
            labels: BlockLabels::default(),
        }],
        ..LayoutChange::default()
    };
    let layout = Layout::straight_line(2).apply_changes([&change]).unwrap();
    let cluster = LocalCluster::create_with_layout(layout, 2);
    for file in ["exported.json", "exported.bin"] {
        let line = format!("change export-layout --cluster=. --output={file}");
        assert!(run_line(&cluster, &line).status.success());
    }
    cluster
}

fn run_line(cluster: &LocalCluster, line: &str) -> Output {
    run_vumara(&cluster.directory.0, line.split(' '))
}

fn prepare_change(cluster: &LocalCluster, file: &str) -> Output {
    let line = format!("change prepare --cluster=. --layout={file} --output={file}.change");
    run_line(cluster, &line)
}

/// Writes the export with another length of `block_index` in both forms, and returns their names.
fn write_edited_layouts(cluster: &LocalCluster, block_index: usize) -> [&'static str; 2] {
    let directory = &cluster.directory.0;
    let bytes = fs::read(directory.join("exported.json")).unwrap();
    let mut document: Value = serde_json::from_slice(&bytes).unwrap();
    document["blocks"][block_index]["length_m"] = json!(400);
    fs::write(directory.join("edited.json"), document.to_string()).unwrap();
    let output = run_line(cluster, "layout import edited.json --output=edited.bin");
    assert!(output.status.success(), "{output:?}");
    ["edited.json", "edited.bin"]
}

#[test]
fn an_export_has_the_digest_of_the_cluster() {
    for (name, link_count, _) in INHERITED_BLOCKS {
        let cluster = create_cluster(name, link_count);
        for file in ["exported.json", "exported.bin"] {
            let layout = Layout::load(cluster.directory.0.join(file)).unwrap();
            assert_eq!(layout.digest(), cluster.config.layout_digest.0);
            assert_refused(&prepare_change(&cluster, file), &["nothing differs"]);
        }
    }
}

#[test]
fn the_rules_for_new_blocks_apply_only_to_those_that_a_change_adds() {
    for (name, link_count, expected) in INHERITED_BLOCKS {
        let cluster = create_cluster(name, link_count);
        for file in write_edited_layouts(&cluster, 2) {
            assert_refused(&prepare_change(&cluster, file), &[file, expected]);
        }
        for file in write_edited_layouts(&cluster, 0) {
            let output = prepare_change(&cluster, file);
            assert!(output.status.success(), "{output:?}");
            let path = cluster.directory.0.join(format!("{file}.change"));
            let change = read_change_file(&path).unwrap();
            assert_eq!(change.layout.retired_blocks, [BlockId(0)].into());
        }
    }
}

#[test]
fn a_new_cluster_inherits_no_block() {
    for (name, link_count, expected) in INHERITED_BLOCKS {
        let cluster = create_cluster(name, link_count);
        for file in ["exported.json", "exported.bin"] {
            for command in [
                "layout check",
                "init --output=new --layout",
                "dev --data-dir=new --duration-s=1 --layout",
            ] {
                let output = run_line(&cluster, &format!("{command} {file}"));
                assert_refused(&output, &[expected]);
            }
        }
    }
}
