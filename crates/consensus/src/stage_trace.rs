//! The times at which ticks pass their stages, for `RUST_LOG=vumara_consensus::stage_trace=trace`.

/// Tracing all ticks would slow a replica. This is coprime to the ticks of a period.
const SAMPLING_INTERVAL_TICKS: u64 = 7;

/// Logs that this replica has completed `stage` of `tick`. All replicas sample the same ticks.
pub fn trace_stage(tick: u64, stage: &'static str) {
    if tick.is_multiple_of(SAMPLING_INTERVAL_TICKS) {
        tracing::trace!(tick, stage);
    }
}
