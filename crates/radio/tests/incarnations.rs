//! Explores every interleaving of two processes of one train in two areas.
//!
//! The network delays, drops and replays any `Start` that was ever sent, so each area can reach
//! either process, both or none. The clocks are arbitrary. A dead predecessor has left any numbers,
//! and its last `Start` is still in the network.

use std::collections::HashSet;
use std::num::NonZeroU64;
use vumara_radio::incarnation::{
    AreaSession, Fence, Incarnation, InputStamp, Process, StartVerdict, judge_start,
};

const NUMBER_ORIGIN_UNIX_S: u64 = 1_577_836_800;
/// The search stops at higher numbers. The fair runs from each state have no such bound.
const MAX_EXPLORED_NUMBER: u32 = 4;
const MAX_FAIR_ROUND_COUNT: usize = 6;
const PREDECESSOR_TAG: u64 = 2;
const TAGS: [u64; 2] = [1, 3];
const AREAS: [usize; 2] = [0, 1];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Area {
    holder: Incarnation,
    is_confirmed: bool,
}

impl Area {
    /// Returns the area's session if `sender` is fenced.
    fn execute_start(&mut self, sender: Incarnation, is_confirmed: bool) -> Option<Area> {
        let was_confirmed = match judge_start(self.holder, sender) {
            StartVerdict::Fenced => return Some(*self),
            StartVerdict::Continues => self.is_confirmed,
            StartVerdict::TakesOver => false,
        };
        self.holder = sender;
        self.is_confirmed = was_confirmed || is_confirmed;
        None
    }
}

type Answer = (InputStamp, Option<Area>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Client {
    process: Process,
    sessions: [AreaSession; 2],
    /// Per area, the answer that is on its way.
    answers: [Option<Answer>; 2],
    /// A bit for each number with which it may have sent a `Start`.
    used_numbers: u32,
}

impl Client {
    fn send_start(&self, area: &mut Area, area_index: usize) -> Answer {
        let is_confirmed = self.process.is_accepted_in(self.sessions[area_index]);
        let fence = area.execute_start(self.process.get_incarnation(), is_confirmed);
        (self.process.stamp_input(), fence)
    }

    fn receive_answer(&mut self, area_index: usize, (stamp, fence): Answer, is_idle: bool) {
        let has_other_holdings = matches!(self.sessions[1 - area_index], AreaSession::Accepted(_));
        let session = &mut self.sessions[area_index];
        match fence {
            None => self.process.handle_executed(session, stamp),
            Some(area) => {
                let fence = Fence {
                    holder: area.holder,
                    is_confirmed: area.is_confirmed,
                    is_idle,
                };
                self.process
                    .handle_fence(session, stamp, fence, has_other_holdings);
            }
        }
        self.used_numbers |= 1 << self.process.get_incarnation().number;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct World {
    areas: [Area; 2],
    clients: [Client; 2],
    predecessor: Incarnation,
}

impl World {
    fn new(clocks: [u32; 2], area_numbers: [u32; 2]) -> Self {
        let create_predecessor = |number| Incarnation {
            number,
            tag: PREDECESSOR_TAG,
        };
        Self {
            areas: area_numbers.map(|number| Area {
                holder: create_predecessor(number),
                is_confirmed: true,
            }),
            clients: [0, 1].map(|index| Client {
                process: Process::new(
                    NUMBER_ORIGIN_UNIX_S + u64::from(clocks[index]),
                    NonZeroU64::new(TAGS[index]).unwrap(),
                ),
                sessions: Default::default(),
                answers: [None; 2],
                used_numbers: 1 << clocks[index],
            }),
            predecessor: create_predecessor(area_numbers[0].max(area_numbers[1])),
        }
    }

    /// If `is_idleness_true`, only the predecessor's sessions are idle.
    fn list_successors(&self, is_idleness_true: bool) -> Vec<World> {
        let mut successors = Vec::new();
        let mut add_successor = |change: &dyn Fn(&mut World)| {
            let mut world = *self;
            change(&mut world);
            successors.push(world);
        };
        for area in AREAS {
            // It is a first `Start` only where no other input of the predecessor has executed.
            if self.areas[area].holder.tag != PREDECESSOR_TAG {
                add_successor(&|world| {
                    _ = world.areas[area].execute_start(self.predecessor, false)
                });
            }
            for (index, client) in self.clients.iter().enumerate() {
                for number in (1..32).filter(|number| client.used_numbers >> number & 1 == 1) {
                    let tag = TAGS[index];
                    let sender = Incarnation { number, tag };
                    add_successor(&|world| _ = world.areas[area].execute_start(sender, false));
                }
                if client.process.is_fenced() {
                    continue;
                }
                add_successor(&|world| {
                    let answer = client.send_start(&mut world.areas[area], area);
                    world.clients[index].answers[area] = Some(answer);
                });
                let Some(answer) = client.answers[area] else {
                    continue;
                };
                let is_dead = answer.1.is_some_and(|it| it.holder.tag == PREDECESSOR_TAG);
                for is_idle in [false, is_dead || !is_idleness_true] {
                    add_successor(&|world| {
                        world.clients[index].answers[area] = None;
                        world.clients[index].receive_answer(area, answer, is_idle);
                    });
                }
            }
        }
        successors
    }

    /// Lets the clients in `live_indexes` reach both areas in turn. All other holders are idle.
    fn run_fairly(mut self, live_indexes: &[usize]) -> World {
        for _ in 0..MAX_FAIR_ROUND_COUNT {
            for (&index, area) in live_indexes
                .iter()
                .flat_map(|it| AREAS.map(|area| (it, area)))
            {
                if self.clients[index].process.is_fenced() {
                    continue;
                }
                let answer = self.clients[index].send_start(&mut self.areas[area], area);
                let is_holder_live = live_indexes.iter().any(|other| {
                    TAGS[*other] == self.areas[area].holder.tag
                        && !self.clients[*other].process.is_fenced()
                });
                self.clients[index].receive_answer(area, answer, !is_holder_live);
            }
        }
        self
    }

    fn has_all_sessions(&self, index: usize) -> bool {
        let client = &self.clients[index];
        AREAS.into_iter().all(|area| {
            client.process.is_accepted_in(client.sessions[area])
                && self.areas[area].holder == client.process.get_incarnation()
        })
    }

    fn check_promises(&self) {
        for (client, area) in self
            .clients
            .iter()
            .flat_map(|it| AREAS.map(|area| (it, area)))
        {
            let (own, holder) = (client.process.get_incarnation(), self.areas[area].holder);
            let would_execute =
                client.process.is_accepted_in(client.sessions[area]) && own.number == holder.number;
            assert!(
                !would_execute || own == holder,
                "two processes share a session: {self:#?}"
            );
        }
        let end = self.run_fairly(&[0, 1]);
        assert!(
            end.has_all_sessions(0) || end.has_all_sessions(1),
            "the train is locked out: {self:#?}"
        );
        // Only a live process's takeover ends another for good.
        for index in [0, 1] {
            let other = &self.clients[1 - index];
            if other.sessions == [AreaSession::New; 2] {
                assert!(
                    self.run_fairly(&[index]).has_all_sessions(index),
                    "a clock or a replay locks process {index} out: {self:#?}"
                );
            }
        }
    }
}

fn explore_worlds(initial: World, is_idleness_true: bool, check: impl Fn(&World)) -> usize {
    let (mut visited, mut stack) = (HashSet::from([initial]), vec![initial]);
    while let Some(world) = stack.pop() {
        check(&world);
        let is_explored = |it: &Client| it.process.get_incarnation().number <= MAX_EXPLORED_NUMBER;
        if world.clients.iter().all(is_explored) {
            let successors = world.list_successors(is_idleness_true).into_iter();
            stack.extend(successors.filter(|successor| visited.insert(*successor)));
        }
    }
    visited.len()
}

#[test]
fn no_session_is_shared_and_no_tie_clock_or_replay_locks_the_train_out() {
    for clocks in [[2, 2], [2, 3], [3, 2]] {
        for area_numbers in [[0, 0], [0, 2], [0, 3], [3, 3]] {
            let world = World::new(clocks, area_numbers);
            let state_count = explore_worlds(world, false, World::check_promises);
            println!("clocks={clocks:?} area_numbers={area_numbers:?} state_count={state_count}");
        }
    }
}

#[test]
fn a_running_process_never_displaces_a_live_successor() {
    // The earlier process runs in area 0. The later one may reach area 1 first, or only.
    let mut world = World::new([2, 3], [0, 0]);
    let answer = world.clients[0].send_start(&mut world.areas[0], 0);
    world.clients[0].receive_answer(0, answer, false);
    explore_worlds(world, true, |world| {
        assert_eq!(world.clients[0].process.get_incarnation().number, 2);
        assert!(world.run_fairly(&[0, 1]).has_all_sessions(1), "{world:#?}");
    });
}

#[test]
fn a_process_with_a_successor_does_not_take_an_idle_area() {
    // Area 1 has the number of a wrong clock, and the successor has taken area 0.
    let mut world = World::new([1, 2], [0, 9]);
    for (index, area) in [(0, 0), (1, 0), (1, 0), (0, 1), (0, 0)] {
        let answer = world.clients[index].send_start(&mut world.areas[area], area);
        world.clients[index].receive_answer(area, answer, area == 1);
    }
    assert!(world.clients[0].process.is_fenced());
    assert_eq!(world.clients[0].process.get_incarnation().number, 1);
    assert!(world.run_fairly(&[0, 1]).has_all_sessions(1));
}

#[test]
fn any_clock_leaves_numbers_for_raises() {
    let get_number = |time_s| {
        Process::new(time_s, NonZeroU64::MIN)
            .get_incarnation()
            .number
    };
    assert_eq!([0, u64::MAX].map(get_number), [1, 1 << 31]);
}
