//! The ledger thread, which forms the batches of large ticks, so that ordering votes meanwhile.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use anyhow::Result;
use mio::Waker;
use vumara_consensus::{FinishedLedgerJob, LedgerJob, Node};

/// Counting this many listings takes about 0.5 ms, which is worth two wake-ups.
const MIN_JOB_LISTING_COUNT: usize = 8_192;

/// The ordering thread's end. At most one job is useful at a time, and only a skip begins another.
pub(crate) struct LedgerQueue {
    jobs: Sender<LedgerJob>,
    results: Receiver<FinishedLedgerJob>,
}

impl LedgerQueue {
    /// Makes `node` use the queue, unless there is only one core. Also returns the body of the
    /// thread, which ends when the queue is dropped.
    pub fn open(
        node: &mut Node,
        ordering_waker: Arc<Waker>,
    ) -> (Self, impl FnOnce() -> Result<()> + use<>) {
        if std::thread::available_parallelism().is_ok_and(|count| count.get() > 1) {
            node.enable_ledger_jobs(MIN_JOB_LISTING_COUNT);
        }
        let (jobs, job_receiver) = mpsc::channel::<LedgerJob>();
        let (result_sender, results) = mpsc::channel();
        let run_jobs = move || {
            for job in job_receiver {
                // The receiver is gone only during a shutdown.
                drop(result_sender.send(job.run()));
                ordering_waker.wake()?;
            }
            Ok(())
        };
        (Self { jobs, results }, run_jobs)
    }

    /// Call it before each poll of `node`.
    pub fn deliver_results(&self, node: &mut Node) {
        (self.results.try_iter()).for_each(|job| node.finish_ledger_job(job));
    }

    /// Call it after each poll of `node`.
    pub fn start_job(&self, node: &mut Node) {
        if let Some(job) = node.take_ledger_job() {
            // If the thread has failed, the process exits.
            drop(self.jobs.send(job));
        }
    }
}
