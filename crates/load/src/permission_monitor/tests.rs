use vumara_authority::{AuthorityEnd, HeldBlock, RestrictionId};
use vumara_layout::{AreaBlocks, Assignment, LayoutBuilder, Point};
use vumara_protocol::{DeviceId, InputHeader};

use super::*;

const LIFETIME_MS: u64 = 20_000;
const SENT_US: Micros = 100_000_000;
const EAST: AreaId = AreaId(1);

/// A line of four blocks, with a border in its middle.
struct Line {
    network: Network,
    path: Vec<NetworkSegment>,
    monitor: PermissionMonitor,
    sequence: u32,
}

impl Line {
    /// Both areas have granted their two blocks.
    fn new() -> Self {
        let mut builder = LayoutBuilder::default();
        for index in 0..=4 {
            let (x_m, y_m) = (f64::from(index) * 400.0, 0.0);
            builder.add_boundary(Point { x_m, y_m }).unwrap();
        }
        for (index, name) in (0..).zip(["west-0", "west-1", "east-0", "east-1"]) {
            builder.add_block(name, 400, &[(index, index + 1)]).unwrap();
        }
        let layout = builder.build().unwrap();
        let areas = ["west", "east"].map(|name| AreaBlocks {
            name: name.into(),
            blocks: vec![format!("{name}-*")],
        });
        let assignment = Assignment::from_lists(&layout, &areas).unwrap();
        let network = layout.partition(&assignment).unwrap().network;
        let first = NetworkSegment::from((AreaId(0), SegmentId(0)));
        let path = std::iter::successors(Some(first), |&it| network.successors(it).next());
        let mut line = Self {
            path: path.collect(),
            network,
            monitor: PermissionMonitor::new([LIFETIME_MS; 2]),
            sequence: 0,
        };
        assert_eq!(line.path.len(), 4);
        for area in [AreaId(0), EAST] {
            line.exchange(area, SENT_US, |_| {});
        }
        line
    }

    fn list_segments(&self, area: AreaId) -> Vec<SegmentId> {
        let segments = self.path.iter().filter(|it| it.area == area);
        segments.map(|it| it.segment).collect()
    }

    fn send_request(&mut self, area: AreaId, sent_us: Micros, path: Vec<SegmentId>) -> Digest {
        self.sequence += 1;
        let header = InputHeader {
            kind: InputKind::Request,
            sequence: self.sequence,
            ..InputHeader::default()
        };
        let input = Input::new(header, &Request::Enter { path, marks: 0 }.encode());
        self.monitor.record_input(sent_us, 0, area, &input);
        input.compute_digest()
    }

    fn answer(&mut self, area: AreaId, input_digest: Digest, edit: impl FnOnce(&mut TrainReply)) {
        let create_block = |segment| HeldBlock {
            segment,
            detection: Detection::Clear,
            speed_limit_kmh: None,
            is_stopped: false,
            is_on_sight: false,
        };
        let mut reply = TrainReply {
            outcome: Outcome::Accepted(AuthorityEnd::PathEnd),
            is_removed: false,
            stop_order: None,
            authority: Vec::from_iter(self.list_segments(area).into_iter().map(create_block)),
            unconfirmed_mask: 0,
        };
        edit(&mut reply);
        let answer = Answer {
            device: DeviceId(0),
            input_digest,
            outcome: vumara_protocol::Outcome::Executed,
            session: 1,
            height: 1,
            batch_time_ms: 0,
            decision: reply.encode(),
        };
        self.monitor.record_answer(0, area, &answer);
    }

    fn exchange(&mut self, area: AreaId, sent_us: Micros, edit: impl FnOnce(&mut TrainReply)) {
        let digest = self.send_request(area, sent_us, self.list_segments(area));
        self.answer(area, digest, edit);
    }

    /// Judges a permission for the blocks at `indexes`, of a train whose head is at `front_index`.
    fn find_defect(&self, until_us: Micros, front_index: usize, indexes: &[usize]) -> String {
        let permitted = Vec::from_iter(indexes.iter().map(|&index| self.path[index]));
        let front = self.path[front_index];
        (self
            .monitor
            .find_defect(&self.network, until_us, 0, front, &permitted))
        .unwrap_or_default()
    }
}

const WHOLE_LINE: &[usize] = &[0, 1, 2, 3];

#[test]
fn permission_must_be_connected_across_the_border() {
    let line = Line::new();
    assert_eq!(line.find_defect(SENT_US, 0, WHOLE_LINE), "");
    assert!((line.find_defect(SENT_US, 0, &[0, 1, 3])).contains("does not follow"));
}

#[test]
fn restrictions_of_the_newest_reply_apply() {
    type Edit = fn(&mut TrainReply);
    let cases: [(Edit, &str); 7] = [
        (|it| it.authority.truncate(1), "does not list"),
        (|it| it.authority.clear(), "has not answered"),
        (
            |it| it.authority[1].detection = Detection::Occupied,
            "not clear",
        ),
        (
            |it| it.authority[1].detection = Detection::Unknown,
            "not clear",
        ),
        (|it| it.authority[1].is_stopped = true, "a stop applies"),
        (
            |it| it.stop_order = Some(RestrictionId(1)),
            "a stop applies",
        ),
        (|it| it.is_removed = true, "removed"),
    ];
    for (edit, expected) in cases {
        let mut line = Line::new();
        line.exchange(EAST, SENT_US, edit);
        let defect = line.find_defect(SENT_US, 0, WHOLE_LINE);
        assert!(defect.contains(expected), "{defect:?} lacks {expected:?}");
    }
}

#[test]
fn answer_to_a_superseded_request_does_not_restore_a_released_block() {
    let mut line = Line::new();
    let superseded = line.send_request(EAST, SENT_US, line.list_segments(EAST));
    line.send_request(EAST, SENT_US, Vec::new());
    let newest = line.send_request(EAST, SENT_US, line.list_segments(EAST));
    line.answer(EAST, superseded, |_| {});
    assert!((line.find_defect(SENT_US, 0, WHOLE_LINE)).contains("released"));
    assert_eq!(line.find_defect(SENT_US, 0, &[0, 1]), "");
    line.answer(EAST, newest, |_| {});
    assert_eq!(line.find_defect(SENT_US, 0, WHOLE_LINE), "");
}

#[test]
fn only_an_area_that_the_train_has_left_may_lapse() {
    let (mut line, lapse_us) = (Line::new(), SENT_US + LIFETIME_MS * 1000);
    line.exchange(EAST, lapse_us, |_| {});
    assert_eq!(line.find_defect(lapse_us, 1, &[1, 2, 3]), "");
    assert!((line.find_defect(lapse_us + 1, 1, &[1, 2, 3])).contains("lifetime"));
    assert!((line.find_defect(lapse_us + 1, 2, &[1, 2, 3])).contains("lifetime"));
    assert_eq!(line.find_defect(lapse_us + 1, 2, &[2, 3]), "");
}
