//! Starts and stops a replica's threads. When one ends, for any reason, all do.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};

/// A thread can be stuck in a disk or in a defective implementation, and the process must still end.
const STOP_TIMEOUT: Duration = Duration::from_secs(20);

/// Asks a replica to stop. Every thread checks it at least every 100 ms.
#[derive(Clone, Debug, Default)]
pub struct Shutdown {
    flag: Arc<AtomicBool>,
    parent: Option<Arc<Self>>,
}

impl Shutdown {
    /// Creates a handle that SIGTERM and SIGINT trigger.
    pub fn on_signals() -> Result<Self> {
        let shutdown = Self::default();
        for signal in [signal_hook::consts::SIGTERM, signal_hook::consts::SIGINT] {
            signal_hook::flag::register(signal, Arc::clone(&shutdown.flag))
                .context("cannot install a signal handler")?;
        }
        Ok(shutdown)
    }

    /// Creates a handle that this one triggers, and that does not trigger this one.
    pub fn create_child(&self) -> Self {
        Self {
            flag: Arc::default(),
            parent: Some(Arc::new(self.clone())),
        }
    }

    /// Triggers the shutdown.
    pub fn request(&self) {
        self.flag.store(true, Ordering::Relaxed);
    }

    /// Returns whether the shutdown was triggered.
    pub fn is_requested(&self) -> bool {
        self.flag.load(Ordering::Relaxed)
            || (self.parent.as_ref()).is_some_and(|it| it.is_requested())
    }
}

/// Triggers the shutdown when dropped, also by a panic.
struct ShutdownGuard(Shutdown);

impl Drop for ShutdownGuard {
    fn drop(&mut self) {
        self.0.request();
    }
}

/// Threads that all stop when one of them ends.
pub struct ThreadGroup {
    guard: ShutdownGuard,
    threads: Vec<(String, JoinHandle<Result<()>>)>,
}

impl ThreadGroup {
    /// Creates an empty group. Dropping it triggers `shutdown`.
    pub fn new(shutdown: Shutdown) -> Self {
        Self {
            guard: ShutdownGuard(shutdown),
            threads: Vec::new(),
        }
    }

    /// Starts a thread whose end triggers the shutdown.
    pub fn spawn_thread(
        &mut self,
        name: &str,
        run: impl FnOnce(&Shutdown) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let guard = ShutdownGuard(self.guard.0.clone());
        let thread = thread::Builder::new().name(name.to_owned()).spawn(move || {
            let guard = guard;
            run(&guard.0)
        });
        self.threads.push((
            name.to_owned(),
            thread.with_context(|| format!("cannot start the {name} thread"))?,
        ));
        Ok(())
    }

    /// Waits for the shutdown and then for all threads, and returns the first failure.
    pub fn join_threads(self) -> Result<()> {
        while !self.guard.0.is_requested() {
            thread::sleep(Duration::from_millis(50));
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        while Instant::now() < deadline
            && self.threads.iter().any(|(_, thread)| !thread.is_finished())
        {
            thread::sleep(Duration::from_millis(5));
        }
        let (finished, blocked): (Vec<_>, Vec<_>) = self
            .threads
            .into_iter()
            .partition(|(_, thread)| thread.is_finished());
        for (name, thread) in finished {
            thread
                .join()
                .unwrap_or_else(|_| Err(anyhow!("panicked")))
                .with_context(|| format!("the {name} thread failed"))?;
        }
        blocked.first().map_or(Ok(()), |(name, _)| {
            Err(anyhow!(
                "the {name} thread did not stop within {STOP_TIMEOUT:?}"
            ))
        })
    }
}
