//! The links of the chain of configurations: from a replica, in `changes.bin`, and with valid signatures.

#![no_main]

use vumara_change::{Link, PublishedChange, SignedLink};
use vumara_fuzz::changes::list_changes;
use vumara_fuzz::signed_cluster::{CONFIG, sign_link};
use vumara_fuzz::{
    create_directory, decode_canonical, encode_step, encode_value, iter_steps, write_file,
};

const SIGNED_LINK_SELECTOR: u8 = 0;
const FILE_SELECTOR: u8 = 1;
/// A step with at least this selector is a link that 3 replicas of the cluster file sign.
const FIRST_LINK_SELECTOR: u8 = 2;

fn run_input(data: &[u8]) {
    let (directory, mut config) = (create_directory(), CONFIG.clone());
    for (selector, bytes) in iter_steps(data).take(8) {
        let signed_link = match selector {
            SIGNED_LINK_SELECTOR => decode_canonical::<SignedLink>(bytes),
            FILE_SELECTOR => {
                let _ = config.read_changes(&write_file(directory.path(), "input.bin", bytes));
                None
            }
            _ => decode_canonical::<Link>(bytes).map(sign_link),
        };
        let number = config.number();
        if signed_link.is_some_and(|link| config.add_change(link.into()).is_err()) {
            assert_eq!(config.number(), number);
        }
    }
    // Every accepted chain survives its file.
    let (path, mut reread) = (directory.path().join("changes.bin"), CONFIG.clone());
    config.write_changes(&path).unwrap();
    reread.read_changes(&path).unwrap();
    assert_eq!(reread.published_changes(), config.published_changes());
}

fn list_seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for change in list_changes() {
        let link = Link {
            amendment: change.amendment,
            epoch: 0,
            height: 5,
            first_tick: 9,
        };
        let (signed_link, layout) = (sign_link(link.clone()), Some(change.layout));
        seeds.push(encode_step(FIRST_LINK_SELECTOR, &encode_value(&link)));
        seeds.push(encode_step(
            SIGNED_LINK_SELECTOR,
            &encode_value(&signed_link),
        ));
        let (directory, mut config) = (create_directory(), CONFIG.clone());
        let path = directory.path().join("changes.bin");
        config
            .add_change(PublishedChange {
                signed_link,
                layout,
                roles: Some(Default::default()),
            })
            .unwrap();
        config.write_changes(&path).unwrap();
        seeds.push(encode_step(FILE_SELECTOR, &std::fs::read(path).unwrap()));
    }
    seeds
}

libfuzzer_sys::fuzz_target!(
    init: vumara_fuzz::write_seeds("change_links", list_seeds()),
    |data: &[u8]| run_input(data)
);
