//! One cache line per device, which a checkpoint reads without pausing execution.
//!
//! The execution thread is the only writer. While a [`Capture`] is open, the writer saves a session
//! in the capture's undo log before it first overwrites it. The snapshot thread reads a chunk of
//! the live table, possibly torn, and then corrects it from the log. The writer holds the logs' lock
//! while it writes, so whatever the reader saw changed is in the log when the reader gets the lock.

use super::session::Session;
use parking_lot::{Mutex, MutexGuard};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use vumara_protocol::prefetch::{iter_prefetched, prefetch_item};
use vumara_protocol::{DeviceId, InputHeader, InputKind};

/// The devices that a capture reads between two acquisitions of the lock.
const CHUNK_DEVICE_COUNT: usize = 1 << 15;

/// An input header without its device.
#[derive(Default)]
pub(crate) struct HeaderCell([AtomicU32; 5]);

impl HeaderCell {
    #[inline]
    pub(crate) fn load(&self, device: DeviceId) -> InputHeader {
        let [fields, session, sequence, low, high] = &self.0;
        let fields = fields.load(Relaxed);
        InputHeader {
            device,
            generation: fields as u16,
            kind: InputKind::from_low_bits((fields >> 16) as u8),
            value: (fields >> 24) as u8,
            session: session.load(Relaxed),
            sequence: sequence.load(Relaxed),
            reference_height: u64::from(high.load(Relaxed)) << 32 | u64::from(low.load(Relaxed)),
        }
    }

    #[inline]
    pub(crate) fn store(&self, header: &InputHeader) {
        let [fields, session, sequence, low, high] = &self.0;
        let upper_fields = (header.kind as u32) << 16 | u32::from(header.value) << 24;
        fields.store(u32::from(header.generation) | upper_fields, Relaxed);
        session.store(header.session, Relaxed);
        sequence.store(header.sequence, Relaxed);
        low.store(header.reference_height as u32, Relaxed);
        high.store((header.reference_height >> 32) as u32, Relaxed);
    }
}

/// A device's session, which is replicated, and its newest route, which is not. They share a cache
/// line because an input's arrival and its execution need both.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct Record {
    last_input: HeaderCell,
    height: AtomicU64,
    batch_time_ms: AtomicU64,
    pub(crate) route_input: HeaderCell,
    pub(crate) route_connection: AtomicU64,
}

const _: () = assert!(size_of::<Record>() == 64);

impl Record {
    #[inline]
    pub(crate) fn load_session(&self, device: DeviceId) -> Session {
        Session {
            last_input: self.last_input.load(device),
            height: self.height.load(Relaxed),
            batch_time_ms: self.batch_time_ms.load(Relaxed),
        }
    }
}

/// The sessions that were overwritten since a capture began. It holds at most one per device.
struct UndoLog {
    /// The capture is gone when this is the only reference.
    owner: Arc<()>,
    /// One bit per device: the session is saved or already read.
    saved_bits: Vec<u64>,
    chunks: Vec<Vec<Session>>,
}

/// The records of all devices, by identifier.
pub(crate) struct DeviceTable {
    records: Box<[Record]>,
    undo_logs: Mutex<Vec<UndoLog>>,
}

impl DeviceTable {
    pub(crate) fn new(device_count: u32) -> Arc<Self> {
        Arc::new(Self {
            records: (0..device_count).map(|_| Record::default()).collect(),
            undo_logs: Mutex::default(),
        })
    }

    /// Returns a table of `device_count` records that starts with these sessions. It is this one if the count
    /// is the same. Otherwise this one must not be written again, and its captures stay valid.
    pub(crate) fn resize(self: &Arc<Self>, device_count: u32) -> Arc<Self> {
        if self.device_count() == device_count {
            return self.clone();
        }
        let table = Self::new(device_count);
        let mut writer = table.begin_writes();
        for device in (0..device_count.min(self.device_count())).map(DeviceId) {
            writer.store_session(&self.load_session(device));
        }
        drop(writer);
        table
    }

    #[inline]
    pub(crate) fn device_count(&self) -> u32 {
        self.records.len() as u32
    }

    /// Panics if `device` is outside the roster.
    #[inline]
    pub(crate) fn get_record(&self, device: DeviceId) -> &Record {
        &self.records[device.0 as usize]
    }

    #[inline]
    pub(crate) fn load_session(&self, device: DeviceId) -> Session {
        self.get_record(device).load_session(device)
    }

    #[inline]
    pub(crate) fn prefetch_record(&self, device: DeviceId) {
        prefetch_item(&self.records, device.0 as usize);
    }

    /// Iterates over `items`, with the record of each item's device prefetched.
    #[inline]
    pub(crate) fn iter_prefetched<I: Iterator + Clone>(
        &self,
        items: I,
        get_device: impl Fn(I::Item) -> DeviceId,
    ) -> impl Iterator<Item = I::Item> {
        iter_prefetched(items, move |item| self.prefetch_record(get_device(item)))
    }

    pub(crate) fn begin_writes(&self) -> TableWriter<'_> {
        let mut undo_logs = self.undo_logs.lock();
        undo_logs.retain(|log| Arc::strong_count(&log.owner) > 1);
        TableWriter {
            table: self,
            undo_logs,
        }
    }

    /// Freezes the current sessions for another thread to read.
    pub(crate) fn begin_capture(self: &Arc<Self>) -> Capture {
        let owner = Arc::new(());
        self.undo_logs.lock().push(UndoLog {
            owner: owner.clone(),
            saved_bits: vec![0; self.records.len().div_ceil(64)],
            chunks: vec![Vec::new(); self.records.len().div_ceil(CHUNK_DEVICE_COUNT)],
        });
        Capture {
            table: self.clone(),
            owner,
        }
    }
}

/// The only way to change a session.
pub(crate) struct TableWriter<'a> {
    table: &'a DeviceTable,
    undo_logs: MutexGuard<'a, Vec<UndoLog>>,
}

impl TableWriter<'_> {
    #[inline(always)]
    pub(crate) fn store_session(&mut self, session: &Session) {
        let device = session.last_input.device;
        let record = self.table.get_record(device);
        if !self.undo_logs.is_empty() {
            self.save_session(device);
        }
        record.last_input.store(&session.last_input);
        record.height.store(session.height, Relaxed);
        record.batch_time_ms.store(session.batch_time_ms, Relaxed);
    }

    /// Adds the session of `device` to each undo log that lacks it.
    #[inline(never)]
    fn save_session(&mut self, device: DeviceId) {
        let (record, index) = (self.table.get_record(device), device.0 as usize);
        for log in self.undo_logs.iter_mut() {
            let (word, bit) = (&mut log.saved_bits[index / 64], 1 << (index % 64));
            if *word & bit == 0 {
                *word |= bit;
                log.chunks[index / CHUNK_DEVICE_COUNT].push(record.load_session(device));
            }
        }
    }
}

/// The sessions as they were at [`DeviceTable::begin_capture`].
pub(crate) struct Capture {
    table: Arc<DeviceTable>,
    owner: Arc<()>,
}

impl Capture {
    /// Calls `visit` for every session, in device order.
    pub(crate) fn read_sessions(self, mut visit: impl FnMut(&Session)) {
        let mut sessions = Vec::new();
        for (chunk_index, records) in self.table.records.chunks(CHUNK_DEVICE_COUNT).enumerate() {
            let first_index = chunk_index * CHUNK_DEVICE_COUNT;
            let devices = (first_index as u32..).map(DeviceId);
            sessions.clear();
            sessions.extend(
                (records.iter().zip(devices)).map(|(record, device)| record.load_session(device)),
            );
            for session in self.take_overwritten(chunk_index) {
                sessions[session.last_input.device.0 as usize - first_index] = session;
            }
            sessions.iter().for_each(&mut visit);
        }
    }

    /// Ends the logging for a chunk, and returns its log.
    fn take_overwritten(&self, chunk_index: usize) -> Vec<Session> {
        let mut undo_logs = self.table.undo_logs.lock();
        let log = (undo_logs.iter_mut())
            .find(|log| Arc::ptr_eq(&log.owner, &self.owner))
            .expect("an undo log is removed only after its capture is dropped");
        let mut chunk_bits = log.saved_bits.chunks_mut(CHUNK_DEVICE_COUNT / 64);
        (chunk_bits.nth(chunk_index).unwrap_or_default()).fill(u64::MAX);
        std::mem::take(&mut log.chunks[chunk_index])
    }
}
