//! Seeded violations in histories with a configuration change.

use crate::script::{CLEAR, EASTBOUND_TRAIN};
use crate::seeded_violations::assert_detected;
use vumara_authority::BlockId;
use vumara_change::{Amendment, Link};
use vumara_history::Promise;
use vumara_layout::LayoutChange;
use vumara_protocol::Digest;

#[test]
fn a_retirement_after_the_deadline_does_not_excuse_an_unanswered_report() {
    assert_detected(Promise::Deadline, "exceeds deadline_us", |script| {
        script.send_report(4, CLEAR);
        script.service.now_us += if script.is_faulty { 1_100_000 } else { 100_000 };
        script.execute_move(EASTBOUND_TRAIN, 1);
        script.service.now_us += 2_000_000;
        let difference = LayoutChange {
            retired_blocks: [BlockId(4)].into(),
            ..LayoutChange::default()
        };
        let header = &mut script.service.header;
        let amendment = Amendment {
            cluster_id: header.cluster_id,
            number: 1,
            layout_digest: Digest(header.layout.apply_changes([&difference]).unwrap().digest()),
            device_counts: header.roster.counts(),
            parameters: header.parameters,
            replica: None,
        };
        let link = Link {
            amendment,
            epoch: 0,
            height: script.service.machine.last_batch().height,
            first_tick: 0,
        };
        header.add_change(link, &difference).unwrap();
    });
}
