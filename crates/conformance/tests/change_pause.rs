//! Execution pauses during a change, so its cost must not be a product of two large counts.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use vumara_authority::{
    BlockId, Configuration, Creation, DispatcherId, Layout, Parameters, Restriction, RestrictionId,
    RestrictionRecord, Serial, Snapshot,
};
use vumara_layout::{BlockDefinition, LayoutChange, Succession};

const BLOCK_COUNT: u32 = 60_000;
const RESTRICTION_COUNT: u32 = 600_000;

/// Comparing each restriction with each succession would take 18 billion steps.
#[test]
fn a_restriction_is_compared_only_with_its_own_successions() {
    let layout = Layout::straight_line(BLOCK_COUNT);
    let mut change = LayoutChange::default();
    for (retired, successor) in layout.blocks().step_by(2).zip(BLOCK_COUNT..) {
        change.retired_blocks.insert(retired);
        change.added_blocks.push(BlockDefinition {
            name: format!("added-{retired}"),
            length_m: layout.block_length_m(retired),
            links: layout.block_links(retired).collect(),
            labels: Default::default(),
        });
        let successors = vec![BlockId(successor)];
        change.successions.push(Succession {
            retired,
            successors,
            is_complete: true,
        });
    }
    let next = Configuration {
        layout: Arc::new(layout.apply_checked_change(&change).unwrap()),
        parameters: Parameters {
            max_restrictions_per_dispatcher: BLOCK_COUNT,
            ..Parameters::default()
        },
        train_count: 1,
        guest_dispatchers: Default::default(),
        dispatcher_count: RESTRICTION_COUNT / BLOCK_COUNT,
        controls_switches: false,
        controllers: Default::default(),
    };
    let current = Configuration {
        layout: Arc::new(layout),
        ..next.clone()
    };
    let create_serial = |number: u32| Serial {
        epoch: 0,
        number: number.into(),
    };
    let create_closure = |index| RestrictionRecord {
        id: RestrictionId(index),
        owner: DispatcherId(index / BLOCK_COUNT),
        restriction: Restriction::Closure {
            blocks: vec![BlockId(index % BLOCK_COUNT)],
        },
        creation: Creation {
            serial: create_serial(index),
            ..Creation::default()
        },
    };
    let snapshot = Snapshot {
        restrictions: (0..RESTRICTION_COUNT).map(create_closure).collect(),
        next_serial: create_serial(RESTRICTION_COUNT),
        ..Snapshot::genesis(&current)
    };
    for restore in [
        vumara_authority_bitsets::restore,
        vumara_authority_records::restore,
        vumara_authority_relations::restore,
        vumara_authority_tables::restore,
    ] {
        let (mut authority, (sender, receiver)) = (restore(&current, &snapshot), mpsc::channel());
        let (next, successions) = (next.clone(), change.successions.clone());
        std::thread::spawn(move || {
            authority.apply_change(&next, &successions).unwrap();
            _ = sender.send(authority);
        });
        let authority = receiver.recv_timeout(Duration::from_secs(30)).unwrap();
        let blocks = vec![BlockId(BLOCK_COUNT + 1)];
        assert_eq!(
            authority.export_snapshot().restrictions[2].restriction,
            Restriction::Closure { blocks }
        );
    }
}
