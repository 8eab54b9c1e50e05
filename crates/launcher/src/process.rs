//! Child processes that cannot outlive their parent.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, ChildStdout, Command, ExitStatus};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

/// A child process that is killed on drop.
#[derive(Debug)]
pub struct ChildProcess {
    child: Child,
    log_file: PathBuf,
}

impl ChildProcess {
    /// Starts `command`, appending its standard error to `log_file`. A non-empty `cores` restricts
    /// it to those CPUs. On Linux the child is killed when the calling *thread* ends.
    pub fn spawn(mut command: Command, log_file: &Path, cores: &[usize]) -> Result<Self> {
        let log = OpenOptions::new()
            .create(true)
            .append(true)
            .open(log_file)
            .with_context(|| format!("cannot open log_file={}", log_file.display()))?;
        supervise_command(&mut command, cores);
        let child = command
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot start program={:?}", command.get_program()))?;
        Ok(Self {
            child,
            log_file: log_file.to_owned(),
        })
    }

    /// Returns the process identifier.
    pub fn get_id(&self) -> u32 {
        self.child.id()
    }

    /// Takes the pipes, if the command requested both.
    pub fn take_pipes(&mut self) -> Option<(ChildStdin, ChildStdout)> {
        self.child.stdin.take().zip(self.child.stdout.take())
    }

    /// Sends `signal`, and returns whether the process was alive to receive it.
    pub fn send_signal(&mut self, signal: Signal) -> bool {
        self.poll_exit().is_none() && kill_process(Pid::from_child(&self.child), signal).is_ok()
    }

    /// Returns the exit status if the process has ended.
    pub fn poll_exit(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// Returns the last lines of the log, which explain an exit.
    pub fn read_log_tail(&self) -> String {
        const LINE_COUNT: usize = 4;
        let bytes = fs::read(&self.log_file).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<&str> = text.lines().filter(|line| !line.is_empty()).collect();
        lines[lines.len().saturating_sub(LINE_COUNT)..].join("\n")
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        // Both calls fail only if the process has already been reaped.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Makes the child of `command` die with the thread that starts it, and restricts it to `cores`
/// unless that is empty. It gets its own process group, so that Ctrl-C reaches only the parent,
/// which then cleans up.
pub fn supervise_command(command: &mut Command, cores: &[usize]) {
    command.process_group(0);
    #[cfg(target_os = "linux")]
    {
        use rustix::process::{getpid, getppid, set_parent_process_death_signal};
        use rustix::thread::{CpuSet, sched_setaffinity};

        let parent = getpid();
        let affinity = (!cores.is_empty()).then(|| {
            let mut set = CpuSet::new();
            cores.iter().for_each(|&core| set.set(core));
            set
        });
        let prepare_child = move || {
            set_parent_process_death_signal(Some(Signal::KILL))?;
            if getppid() != Some(parent) {
                return Err(io::ErrorKind::Interrupted.into());
            }
            affinity.map_or(Ok(()), |set| Ok(sched_setaffinity(None, &set)?))
        };
        // SAFETY: the closure makes only async-signal-safe system calls and does not allocate.
        #[allow(unsafe_code)]
        unsafe {
            command.pre_exec(prepare_child);
        }
    }
    #[cfg(not(target_os = "linux"))]
    let _ = cores;
}

#[allow(unsafe_code)]
fn is_signal_ignored(signal: i32) -> bool {
    // SAFETY: zero bytes are a valid `sigaction`, and without a new action the call only fills `action`.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}

/// Records SIGINT, SIGTERM and SIGHUP, so that the process can clean up before it exits.
#[derive(Clone, Debug)]
pub struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    /// Installs the signal handlers. SIGHUP stays ignored under `nohup`.
    pub fn install() -> io::Result<Self> {
        let flag = Arc::new(AtomicBool::new(false));
        let hangup = (!is_signal_ignored(SIGHUP)).then_some(SIGHUP);
        for signal in [SIGINT, SIGTERM].into_iter().chain(hangup) {
            signal_hook::flag::register(signal, Arc::clone(&flag))?;
        }
        Ok(Self(flag))
    }

    /// Returns whether a signal has arrived.
    pub fn is_raised(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    /// Fails if a signal has arrived.
    pub fn check(&self) -> Result<()> {
        if self.is_raised() {
            bail!("interrupted by a signal");
        }
        Ok(())
    }
}
