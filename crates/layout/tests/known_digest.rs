//! Loading a file whose digest the cluster file states.

use std::fs;

use vumara_layout::Layout;

const SAMPLE: &str = include_str!("data/junction.json");

fn load_known(bytes: &[u8], known_digest: [u8; 32]) -> Option<Layout> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(file.path(), bytes).unwrap();
    Layout::load_known(file.path(), known_digest).ok()
}

#[test]
fn known_file_gives_the_same_layout_unless_any_byte_differs() {
    let with_details = Layout::from_bytes(SAMPLE.as_bytes()).unwrap();
    for layout in [with_details, Layout::straight_line(3)] {
        let bytes = layout.to_bytes();
        let loaded = load_known(&bytes, layout.digest()).unwrap();
        assert_eq!(loaded.to_bytes(), bytes);
        for index in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[index] ^= 1;
            let loaded = load_known(&damaged, layout.digest());
            assert!(loaded.is_none(), "index={index}");
        }
    }
}

#[test]
fn only_a_known_file_skips_the_index_of_names() {
    let layout = Layout::straight_line(2);
    let mut bytes = layout.to_bytes();
    bytes.truncate(bytes.len() - 32);
    let index = bytes.windows(2).position(|name| name == b"B1").unwrap();
    bytes[index + 1] = b'0';
    let digest = *blake3::hash(&bytes).as_bytes();
    bytes.extend(digest);
    assert!(load_known(&bytes, layout.digest()).is_none());
    assert!(load_known(&bytes, digest).is_some());
}
