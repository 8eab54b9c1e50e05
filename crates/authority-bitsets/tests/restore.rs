//! A restore and queries at the highest quota of restrictions.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use vumara_authority::{
    BlockId, Command, CommandHeader, Configuration, Creation, DispatcherId, Layout, Parameters,
    Restriction, RestrictionId, RestrictionRecord, Serial, Snapshot,
};

fn create_overlapping_restrictions() -> (Configuration, Snapshot) {
    let restriction_count = 65_536;
    let configuration = Configuration {
        layout: Arc::new(Layout::straight_line(64 * 64)),
        parameters: Parameters {
            max_restrictions_per_dispatcher: restriction_count,
            ..Parameters::default()
        },
        train_count: 0,
        dispatcher_count: 1,
        guest_dispatchers: Vec::new(),
        controls_switches: false,
        controllers: Default::default(),
    };
    let create_serial = |number: u32| Serial {
        epoch: 0,
        number: number.into(),
    };
    let create_record = |id| RestrictionRecord {
        id: RestrictionId(id),
        owner: DispatcherId(0),
        restriction: Restriction::SpeedLimit {
            blocks: (0..64).map(|word| BlockId(64 * word + id % 64)).collect(),
            speed_kmh: 80,
        },
        creation: Creation {
            serial: create_serial(id),
            ..Creation::default()
        },
    };
    let snapshot = Snapshot {
        restrictions: (0..restriction_count).map(create_record).collect(),
        next_serial: create_serial(restriction_count),
        ..Snapshot::genesis(&configuration)
    };
    (configuration, snapshot)
}

/// Scanning the restrictions for each query would take 137 billion reads.
#[test]
fn a_block_is_shown_without_scanning_its_restrictions() {
    let (configuration, snapshot) = create_overlapping_restrictions();
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || {
        let mut authority = vumara_authority_bitsets::restore(&configuration, &snapshot);
        let header = CommandHeader::new(DispatcherId(0), 0);
        for block in (0..512).flat_map(|_| configuration.layout.blocks()) {
            authority.apply_command(&header, &Command::ShowBlock { block });
        }
        sender.send(())
    });
    assert_eq!(receiver.recv_timeout(Duration::from_secs(120)), Ok(()));
}

/// A linear restore makes 4 million insertions, and a quadratic one 137 billion reads.
#[test]
fn overlapping_restrictions_are_restored_in_linear_time() {
    let (configuration, snapshot) = create_overlapping_restrictions();
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || {
        let authority = vumara_authority_bitsets::restore(&configuration, &snapshot);
        sender.send(authority.export_snapshot() == snapshot)
    });
    assert_eq!(receiver.recv_timeout(Duration::from_secs(120)), Ok(true));
}
