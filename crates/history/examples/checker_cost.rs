//! Times the recorder and the checker, on a history of the simulated railway and one state machine.
//!
//! Usage: `benchmark [LOAD_FACTOR [DURATION_S]]`. A load factor of 1 is 4,000 trains and 60,000
//! sensors. Every 100th answer is lost.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};
use vumara_authority::{BlockId, Configuration, Encoding, Request, TrainReply};
use vumara_execution::{Implementation, StateMachine, create_genesis};
use vumara_history::{CheckOptions, Header, History, Recorder, check_history};
use vumara_layout::{GeneratorConfig, generate_layout};
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{
    AnswerCertificate, AnswerProof, AnswerTree, Batch, ClusterId, DeviceId, DeviceRoster, Input,
    InputHeader, InputKind, InputRef, ReplicaId, SignatureDomain, Signer, SigningKey,
};
use vumara_railway::{Plan, Railway};

const BATCH_INTERVAL_US: u64 = 4_000;
const BATCHES_PER_PERIOD: u32 = 500;
const BATCHES_PER_TICK: u32 = 25;
const STREAM_COUNT: u32 = 8;

/// The input of `device` in a period: an open, a report or a registration, and then moves.
fn create_input(
    railway: &Railway,
    roster: &DeviceRoster,
    device: u32,
    period: u32,
    time_ms: u64,
) -> Input {
    let mut header = InputHeader {
        device: DeviceId(device),
        session: period.min(1),
        sequence: period,
        reference_height: time_ms,
        ..InputHeader::default()
    };
    let mut payload = Vec::new();
    match device.checked_sub(roster.sensor_count) {
        _ if period == 0 => {}
        None => {
            header.kind = InputKind::Report;
            header.value = railway.is_occupied(BlockId(device)).into();
        }
        Some(train) => {
            header.kind = InputKind::Request;
            let (path, marks): (_, Vec<_>) = railway.requested_path(train).unzip();
            let marks = marks.iter().rfold(0, |bits, it| bits << 1 | u64::from(*it));
            payload = match period {
                ..=2 => Request::Register {
                    path: railway.occupied_segments(train).collect(),
                },
                _ => Request::Move { path, marks },
            }
            .encode();
        }
    }
    Input::new(header, &payload)
}

fn record_history(
    load_factor: u32,
    duration_s: u32,
    directory: &std::path::Path,
) -> Result<(), Box<dyn Error>> {
    let (train_count, sensor_count) = (4_000 * load_factor, 60_000 * load_factor);
    let layout = Arc::new(generate_layout(&GeneratorConfig {
        train_count,
        sensor_count,
        ..GeneratorConfig::default()
    })?);
    let plan = Arc::new(Plan::new(layout.clone(), train_count, 1)?);
    let mut railway = Railway::new(plan.clone(), &plan.split_regions(1)[0], 5.0)?;
    let keys: [_; 7] = std::array::from_fn(|index| SigningKey::from_seed([index as u8; 32]));
    let header = Header {
        cluster_id: ClusterId([1; 16]),
        epoch: 0,
        public_keys: keys.each_ref().map(SigningKey::public_key),
        roster: DeviceRoster {
            sensor_count,
            train_count,
            dispatcher_count: 2,
            ..DeviceRoster::EMPTY
        },
        parameters: Default::default(),
        layout: layout.clone(),
        controllers: Vec::new(),
        first_controlled_height: None,
        guest_dispatchers: Vec::new(),
        starts_at_genesis: true,
        unrecorded_devices: Vec::new(),
        changes: Vec::new(),
    };
    header.save(directory)?;
    let configuration = Configuration {
        layout,
        parameters: header.parameters,
        train_count,
        dispatcher_count: 2,
        guest_dispatchers: Vec::new(),
        controls_switches: false,
        controllers: Default::default(),
    };
    let genesis = create_genesis(&configuration);
    let verifier =
        vumara_protocol::Ed25519Verifier::new(&header.public_keys).expect("the keys are valid");
    let cluster = header.to_cluster(Arc::new(verifier));
    let mut machine = StateMachine::restore(
        &cluster,
        &configuration,
        &Implementation::list_all()[0],
        &genesis,
    )?;
    let mut recorders: Vec<_> = (0..STREAM_COUNT)
        .map(|index| Recorder::create(directory, &index.to_string()))
        .collect::<Result<_, _>>()?;
    let get_stream = |input: InputRef<'_>| (input.header.device.0 / 100 % STREAM_COUNT) as usize;
    let [
        mut input_time,
        mut acknowledgement_time,
        mut certificate_time,
    ] = [Duration::ZERO; 3];
    let [
        mut input_count,
        mut acknowledgement_count,
        mut certificate_count,
    ] = [0; 3];
    let mut now_us = 0;
    for index in 0..duration_s * BATCHES_PER_PERIOD / 2 {
        if index % BATCHES_PER_TICK == 0 {
            railway.advance(Duration::from_micros(BATCH_INTERVAL_US) * BATCHES_PER_TICK);
            railway.drain_sensor_changes().for_each(drop);
        }
        let (period, time_ms) = (index / BATCHES_PER_PERIOD, now_us / 1000);
        let inputs: Vec<_> = (index % BATCHES_PER_PERIOD..sensor_count + train_count)
            .step_by(BATCHES_PER_PERIOD as usize)
            .map(|device| create_input(&railway, &header.roster, device, period, time_ms))
            .collect();
        let start = Instant::now();
        for input in &inputs {
            recorders[get_stream(input.into())].record_input(input, now_us, now_us + 1);
        }
        (input_time, input_count) = (input_time + start.elapsed(), input_count + inputs.len());

        let inputs = EncodedInputs::encode(&inputs);
        let batch = Batch::new(
            machine.last_batch(),
            index.into(),
            time_ms + 1,
            Vec::new(),
            inputs,
        );
        let executed = machine.execute_batch(&batch)?;
        now_us += BATCH_INTERVAL_US;
        let is_received =
            |input: InputRef<'_>| !(input.header.device.0 + period).is_multiple_of(100);
        let start = Instant::now();
        for (input, acknowledgement) in executed
            .iter_acknowledgements()
            .filter(|it| is_received(it.0))
        {
            recorders[get_stream(input)].record_acknowledgement(
                &input.header,
                &acknowledgement,
                now_us,
            );
            acknowledgement_count += 1;
        }
        acknowledgement_time += start.elapsed();

        let leaves = executed
            .iter_answers()
            .map(|(_, answer)| answer.compute_leaf());
        let tree = AnswerTree::new(leaves.collect()).ok_or("a batch has no answer")?;
        let fields = (
            SignatureDomain::AnswerRoot as u8,
            header.cluster_id,
            header.epoch,
            tree.root(),
        );
        let message = borsh::to_vec(&fields)?;
        let signatures = keys.each_ref().map(|key| key.sign_message(&message));
        let answers = executed.iter_answers().enumerate();
        for (leaf_index, (input, answer)) in answers.filter(|(_, it)| is_received(it.0)) {
            let proofs =
                (ReplicaId::all().skip(leaf_index % 5).take(3)).map(|replica| AnswerProof {
                    replica,
                    signature: signatures[replica.index()],
                    path: tree.iter_path(leaf_index).copied().collect(),
                });
            let certificate = AnswerCertificate {
                answer: answer.clone(),
                proofs: proofs.collect(),
            };
            let start = Instant::now();
            recorders[get_stream(input)].record_certificate(&certificate, now_us);
            (certificate_time, certificate_count) =
                (certificate_time + start.elapsed(), certificate_count + 1);
            let authority = TrainReply::decode(&answer.decision)?.authority;
            let path: Vec<_> = authority.iter().map(|held| held.segment).collect();
            railway.set_permitted_path(answer.device.0 - sensor_count, &path);
        }
    }
    for recorder in recorders {
        recorder.finish(now_us)?;
    }
    for (name, time, count) in [
        ("input", input_time, input_count),
        (
            "acknowledgement",
            acknowledgement_time,
            acknowledgement_count,
        ),
        ("certificate", certificate_time, certificate_count),
    ] {
        println!(
            "record_{name}: count={count} mean_ns={}",
            time.as_nanos() / count.max(1) as u128
        );
    }
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let parse_argument = |index, default| {
        std::env::args()
            .nth(index)
            .map_or(Ok(default), |it| it.parse())
    };
    let directory = tempfile::tempdir()?;
    record_history(
        parse_argument(1, 1)?,
        parse_argument(2, 30)?,
        directory.path(),
    )?;
    let files = std::fs::read_dir(directory.path())?.flatten();
    let byte_count: u64 = files.flat_map(|it| it.metadata()).map(|it| it.len()).sum();
    println!("history: byte_count={byte_count}");
    let options = CheckOptions {
        deadline_us: None,
        ..CheckOptions::default()
    };
    for _ in 0..3 {
        let start = Instant::now();
        let report = check_history(&History::load(directory.path())?, &options)?;
        println!("load and check: elapsed={:.2?} {report:?}", start.elapsed());
        if report.violation_count > 0 {
            return Err("the history has violations".into());
        }
    }
    Ok(())
}
