//! Compares designs of a train's link on emulated radios, in virtual time.
//!
//! Only the datagrams' lengths are real, and no budget limits them. Replicas are a model: they decide
//! a fixed time after the third correct one has a request. Two of the first 5 are silent, and so is
//! one of the 2 relays.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use vumara_link_model::{Address, Direction, Emulator, Event, LinkId, LinkProfile, Micros, Source};

const MILLISECOND: Micros = 1_000;
const PERIOD: Micros = 2_000 * MILLISECOND;
const DEADLINE: Micros = 1_000 * MILLISECOND;
const REQUESTS_PER_TRAIN: usize = 1_500;
const TRAIN_COUNT: usize = 200;
const RECEIPT_LENGTH: usize = 21;

#[derive(Clone, Copy)]
struct Design {
    name: &'static str,
    /// UDP payloads of a request and an answer.
    lengths: [usize; 2],
    /// The peers that get a first transmission, that answer it, and that confirm its arrival.
    first_masks: [u8; 3],
    all_mask: u8,
    silent_mask: u8,
    /// Of the peers that must have the request, and whose answers the train needs.
    quorum: u32,
    /// The first timeout, beyond the link's own time. Later ones double from a round trip.
    timeout_margin_ms: u64,
}

const DIRECT: Design = Design {
    name: "5 asked",
    lengths: [51, 99],
    first_masks: [0b1_1111, 0b1_1111, 0],
    all_mask: 0b111_1111,
    silent_mask: 0b110,
    quorum: 3,
    timeout_margin_ms: 550,
};

/// A request has 7 tags of 8 bytes, and an answer 3 signatures of a common tree with 16 leaves.
const RELAYS: Design = Design {
    name: "2 relays",
    lengths: [51 + 56, 99 + 2 * 64 + 4 * 32],
    first_masks: [0b11, 0b11, 0],
    all_mask: 0b11,
    silent_mask: 0b1,
    quorum: 1,
    timeout_margin_ms: 550,
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Request,
    Decide,
    CheckReceipts,
    AskSpares,
    Resend { timeout: Micros },
}

#[derive(Clone, Copy, Default)]
struct Exchange {
    sent_at: Micros,
    /// It or a later request of its train has a certificate.
    is_answered: bool,
    is_superseded: bool,
    is_decided: bool,
    received_mask: u8,
    asked_mask: u8,
    receipt_mask: u8,
    voted_mask: u8,
}

struct Run {
    design: Design,
    profile: LinkProfile,
    ordering_time: Micros,
    /// Its keys are an exchange's index and a peer.
    emulator: Emulator<(usize, u8)>,
    /// By request, and then by train.
    exchanges: Vec<Exchange>,
    addresses: Vec<Address>,
    timers: BinaryHeap<Reverse<(Micros, usize, Timer)>>,
    waits: Vec<Micros>,
}

fn iter_peers(mask: u8) -> impl Iterator<Item = u8> {
    (0..7).filter(move |peer| mask >> peer & 1 == 1)
}

impl Run {
    fn get_transmission_time(&self, direction: Direction) -> Micros {
        let packet_count = self.design.first_masks[direction as usize].count_ones();
        let bit_count = 8 * (self.design.lengths[direction as usize] as u64 + 28);
        u64::from(packet_count) * bit_count * 1_000_000 / self.profile.rate_bit_s
    }

    fn send_request(&mut self, now: Micros, index: usize, [peers, answers, receipts]: [u8; 3]) {
        for peer in iter_peers(peers & !self.exchanges[index].voted_mask) {
            let mut payload = vec![0; self.design.lengths[0]];
            payload[..2].copy_from_slice(&[answers >> peer & 1, receipts >> peer & 1]);
            let link = LinkId(index % TRAIN_COUNT);
            (self.emulator).send_datagram_up(now, link, (index, peer), payload);
        }
    }

    fn send_down(&mut self, now: Micros, index: usize, peer: u8, length: usize) {
        let destination = (
            LinkId(index % TRAIN_COUNT),
            self.addresses[index % TRAIN_COUNT],
        );
        let source = ((index, peer), Source(peer.into()));
        (self.emulator).send_datagram_down(now, destination, source, vec![0; length]);
    }

    fn send_answers(&mut self, now: Micros, index: usize) {
        if self.exchanges[index].is_decided {
            for peer in iter_peers(std::mem::take(&mut self.exchanges[index].asked_mask)) {
                self.send_down(now, index, peer, self.design.lengths[1]);
            }
        }
    }

    fn handle_timer(&mut self, now: Micros, index: usize, timer: Timer) {
        let (exchange, design) = (self.exchanges[index], self.design);
        let [_, answers, receipts] = design.first_masks;
        let link_time =
            self.profile.round_trip_ms * MILLISECOND + self.get_transmission_time(Direction::Up);
        let receipt_timeout = link_time + 40 * MILLISECOND;
        match timer {
            Timer::Request => {
                self.exchanges[index].sent_at = now;
                if let Some(previous) = index.checked_sub(TRAIN_COUNT) {
                    self.exchanges[previous].is_superseded = true;
                }
                self.send_request(now, index, design.first_masks);
                let timeout = link_time
                    + self.get_transmission_time(Direction::Down)
                    + design.timeout_margin_ms * MILLISECOND;
                self.timers.push(Reverse((
                    now + timeout,
                    index,
                    Timer::Resend {
                        timeout: receipt_timeout,
                    },
                )));
                self.timers.push(Reverse((
                    now + receipt_timeout,
                    index,
                    Timer::CheckReceipts,
                )));
                if index + TRAIN_COUNT < self.exchanges.len() {
                    self.timers
                        .push(Reverse((now + PERIOD, index + TRAIN_COUNT, timer)));
                }
            }
            Timer::Decide => {
                self.exchanges[index].is_decided = true;
                self.send_answers(now, index);
            }
            _ if exchange.is_answered || exchange.is_superseded => {}
            Timer::CheckReceipts if exchange.receipt_mask & receipts == receipts => {}
            Timer::CheckReceipts | Timer::AskSpares => {
                let masks = match timer {
                    Timer::CheckReceipts => [design.all_mask, answers, receipts],
                    _ => [design.all_mask, design.all_mask, 0],
                };
                self.send_request(now, index, masks);
                self.timers
                    .push(Reverse((now + receipt_timeout, index, timer)));
            }
            Timer::Resend { timeout } => {
                self.send_request(now, index, [design.all_mask, design.all_mask, 0]);
                self.timers.push(Reverse((
                    now + timeout,
                    index,
                    Timer::Resend {
                        timeout: 2 * timeout,
                    },
                )));
            }
        }
    }

    fn receive_request(&mut self, now: Micros, index: usize, peer: u8, payload: &[u8]) {
        let exchange = &mut self.exchanges[index];
        let previous_count = exchange.received_mask.count_ones();
        exchange.received_mask |= 1 << peer;
        exchange.asked_mask |= payload[0] << peer;
        if (previous_count + 1..=exchange.received_mask.count_ones()).contains(&self.design.quorum)
        {
            self.timers
                .push(Reverse((now + self.ordering_time, index, Timer::Decide)));
        }
        if payload[1] == 1 {
            self.send_down(now, index, peer, RECEIPT_LENGTH);
        }
        self.send_answers(now, index);
    }

    fn receive_answer(&mut self, now: Micros, index: usize, peer: u8) {
        let exchange = &mut self.exchanges[index];
        let is_first = exchange.voted_mask == 0;
        exchange.voted_mask |= 1 << peer;
        if exchange.voted_mask.count_ones() >= self.design.quorum {
            let earlier = self.exchanges[..=index]
                .iter_mut()
                .rev()
                .step_by(TRAIN_COUNT);
            for exchange in earlier.take_while(|it| !it.is_answered) {
                exchange.is_answered = true;
                let silence = (self.emulator)
                    .measure_silence(LinkId(index % TRAIN_COUNT), exchange.sent_at..now);
                self.waits.push(now - exchange.sent_at - silence);
            }
        } else if is_first {
            let delay = self.profile.round_trip_ms * MILLISECOND / 2
                + self.get_transmission_time(Direction::Down);
            self.timers
                .push(Reverse((now + delay, index, Timer::AskSpares)));
        }
    }

    fn handle_event(&mut self, now: Micros, event: Event<(usize, u8)>) {
        let Event::Datagram {
            key: (index, peer),
            direction,
            link,
            address,
            payload,
        } = event
        else {
            unreachable!("there are no streams");
        };
        match direction {
            _ if self.design.silent_mask >> peer & 1 == 1 => {}
            Direction::Up => {
                self.addresses[link.0] = address;
                self.receive_request(now, index, peer, &payload);
            }
            _ if payload.len() == RECEIPT_LENGTH => self.exchanges[index].receipt_mask |= 1 << peer,
            _ => self.receive_answer(now, index, peer),
        }
    }
}

fn measure_design(design: Design, profile: LinkProfile, ordering_ms: u64) -> String {
    let request_count = REQUESTS_PER_TRAIN * TRAIN_COUNT;
    let mut run = Run {
        design,
        profile,
        ordering_time: ordering_ms * MILLISECOND,
        emulator: Emulator::new(1),
        exchanges: vec![Exchange::default(); request_count],
        addresses: vec![Address(0); TRAIN_COUNT],
        timers: BinaryHeap::new(),
        waits: Vec::new(),
    };
    let class = run.emulator.add_class(profile);
    for index in 0..TRAIN_COUNT {
        run.emulator.add_link(class);
        run.timers.push(Reverse((
            index as u64 * 1_236_068 % PERIOD,
            index,
            Timer::Request,
        )));
    }
    while let Some(&Reverse((time, index, timer))) = run.timers.peek() {
        if let Some(now) = run.emulator.next_deadline().filter(|now| *now < time) {
            while let Some(event) = run.emulator.poll_event(now) {
                run.handle_event(now, event);
            }
        } else {
            run.timers.pop();
            run.handle_timer(time, index, timer);
        }
    }
    assert_eq!(run.waits.len(), request_count);
    run.waits.sort_unstable();
    let [median, p99, max] = [
        request_count / 2,
        request_count * 99 / 100,
        request_count - 1,
    ]
    .map(|it| run.waits[it] / MILLISECOND);
    let late_count = run.waits.iter().filter(|wait| **wait > DEADLINE).count();
    let [up, down] = run
        .emulator
        .take_traffic(class)
        .map(|it| it.byte_count / request_count as u64);
    format!("{median}; {p99}; {max} | {late_count} | {up}; {down}")
}

fn main() {
    let [five, seven, ends] = [0b1_1111, 0b111_1111, 0b100_0001];
    let designs = [
        DIRECT,
        Design {
            name: "5 asked, none silent",
            silent_mask: 0,
            ..DIRECT
        },
        Design {
            name: "5 asked, early resends",
            timeout_margin_ms: 150,
            ..DIRECT
        },
        Design {
            name: "7 asked, 5 answer",
            first_masks: [seven, five, 0],
            ..DIRECT
        },
        Design {
            name: "7 asked, 5 answer, 2 receipts",
            first_masks: [seven, five, ends],
            ..DIRECT
        },
        Design {
            name: "7 answer, 2 receipts",
            first_masks: [seven, seven, ends],
            ..DIRECT
        },
        RELAYS,
        Design {
            name: "2 relays, receipts",
            first_masks: [0b11, 0b11, 0b10],
            ..RELAYS
        },
    ];
    println!(
        "| Radio | Ordering, ms | Design | Median; 99%; longest, ms | Over 1 s | Bytes up; down |"
    );
    for (radio, profile) in [("GSM-R", LinkProfile::GSM_R), ("FRMCS", LinkProfile::FRMCS)] {
        for ordering_ms in [100, 500] {
            for design in designs {
                let figures = measure_design(design, profile, ordering_ms);
                println!("| {radio} | {ordering_ms} | {} | {figures} |", design.name);
            }
        }
    }
}
