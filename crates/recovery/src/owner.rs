//! Lets root work in a service's directory with only the rights of the service's user.
//!
//! That user may be a faulty replica, which chooses every path in its `replica.toml`, and can replace
//! any of its files with a symbolic link at any time. So root opens none of them with its own rights.

use std::fs;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::{panic, thread};

use anyhow::{Context, Result, ensure};
use nix::unistd::User;
use rustix::fs::{Mode, OFlags};
use vumara_server::ReplicaConfig;

/// The user of `deploy/vumara-replica.service`.
const SERVICE_USER: &str = "vumara";

/// The user and group that run a service, if this process is root and they are not.
#[derive(Clone, Copy, Debug)]
pub struct ServiceOwner(Option<(u32, u32)>);

impl ServiceOwner {
    /// Takes the first user besides root who owns the directory of one of `paths`, or that path.
    pub fn find_for_paths(paths: &[&Path]) -> Self {
        if !rustix::process::geteuid().is_root() {
            return Self(None);
        }
        let metadata = (paths.iter())
            .flat_map(|path| {
                let directory = fs::metadata(path.with_file_name("."));
                [directory, fs::symlink_metadata(path), fs::metadata(path)]
            })
            .flatten()
            .find(|it| it.uid() != 0);
        // The group of a user's file may be root's.
        Self(metadata.map(|it| {
            get_identifiers(User::from_uid(it.uid().into())).unwrap_or((it.uid(), it.gid()))
        }))
    }

    /// Finds the user of the replica that `config_path` configures. That is `vumara` on a new machine
    /// whose directories all belong to root.
    pub fn find_for_replica(config_path: &Path) -> Result<Self> {
        let owner = Self::find_for_paths(&[config_path]);
        if owner.0.is_some() || !rustix::process::geteuid().is_root() {
            return Ok(owner);
        }
        // Only root has chosen these paths.
        let config = match config_path.exists() {
            true => ReplicaConfig::load(config_path)?,
            false => ReplicaConfig::new(vumara_protocol::ReplicaId::FIRST),
        }
        .resolve_paths(config_path);
        let paths = [
            &config.key_file,
            &config.data_directory,
            &config.cluster_file,
        ];
        let Self(owner) = Self::find_for_paths(&paths.map(PathBuf::as_path));
        let find_default = || get_identifiers(User::from_name(SERVICE_USER));
        Ok(Self(owner.or_else(|| {
            (!config.key_file.exists()).then(find_default)?
        })))
    }

    /// Fails if this process is root, and the service that has `path` is not.
    pub fn refuse_root(self, path: &Path) -> Result<()> {
        let user = self.0.map_or(0, |(user, _)| user);
        ensure!(
            user == 0,
            "the service of {} has uid={user}: run this command as that user, not as root",
            path.display()
        );
        Ok(())
    }

    /// Runs `access_files` with only this user's rights.
    pub(super) fn run_unprivileged<T: Send>(
        self,
        access_files: impl FnOnce() -> Result<T> + Send,
    ) -> Result<T> {
        let Some((user, group)) = self.0 else {
            return access_files();
        };
        let run_thread = || {
            switch_thread_user(user, group)
                .with_context(|| format!("cannot become uid={user}: run this as that user"))?;
            access_files().with_context(|| format!("as uid={user}"))
        };
        thread::scope(|scope| scope.spawn(run_thread).join())
            .unwrap_or_else(|payload| panic::resume_unwind(payload))
    }

    /// Gives this user the directory at `path` if root owns it, as it does a new mount point. A symbolic
    /// link there is not followed. No replica may control an earlier component of `path`.
    pub(super) fn take_directory(self, path: &Path) -> Result<()> {
        let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        if let Some((user, group)) = self.0
            && let Ok(directory) = rustix::fs::open(path, flags, Mode::empty())
            && rustix::fs::fstat(&directory)?.st_uid == 0
        {
            fchown(&directory, Some(user), Some(group))
                .with_context(|| format!("cannot give {} to uid={user}", path.display()))?;
        }
        Ok(())
    }
}

/// Irreversibly changes the credentials of the calling thread, and of the threads that it starts.
#[cfg(target_os = "linux")]
fn switch_thread_user(user: u32, group: u32) -> rustix::io::Result<()> {
    use rustix::thread::{Gid, Uid, set_thread_groups, set_thread_res_gid, set_thread_res_uid};
    let (user, group) = (Uid::from_raw(user), Gid::from_raw(group));
    set_thread_groups(&[])?;
    set_thread_res_gid(group, group, group)?;
    set_thread_res_uid(user, user, user)
}

#[cfg(not(target_os = "linux"))]
fn switch_thread_user(_: u32, _: u32) -> rustix::io::Result<()> {
    Err(rustix::io::Errno::NOSYS)
}

/// Returns the user and group of an `account` from the name service, which also knows those of LDAP.
fn get_identifiers(account: nix::Result<Option<User>>) -> Option<(u32, u32)> {
    account.ok()?.map(|it| (it.uid.as_raw(), it.gid.as_raw()))
}
