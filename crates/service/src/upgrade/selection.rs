//! Decides which program a replica or an observer runs. No other module does.
//!
//! The selected program is the pinned one if the pin applies, otherwise that of the recorded upgrade,
//! otherwise the installed one. A machine that has missed steps of the cluster corrects its record
//! and its pin from a [`ClusterRelease`].

use anyhow::Result;
use parking_lot::Mutex;
use vumara_config::ClusterConfig;
use vumara_protocol::{AGREEMENT_QUORUM, Digest, UpgradeCertificate, UpgradeStatement};

use super::cluster_release::has_link;
use super::{
    ClusterRelease, CreateSuccessor, Installation, Pin, Predecessor, Role, UpgradeRecord,
    execute_program, is_running_program,
};

/// Whether the selected program can do its work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProgramState {
    /// Nothing shows otherwise.
    Usable,
    /// It is missing, or cannot read the data.
    Unusable,
}

impl Installation {
    fn read_statement(&self) -> Result<Option<UpgradeStatement>> {
        Ok(self.read_record()?.map(|it| it.0.certificate.statement))
    }

    fn create_pin(&self, upgrade_number: u32, program_digest: Digest) -> Pin {
        Pin {
            epoch: self.epoch,
            upgrade_number,
            program_digest,
        }
    }

    /// Makes every start run the staged program `digest`, until an upgrade that follows both the
    /// recorded one and `upgrade_number`, or a recovery.
    pub fn pin_program(&self, digest: Digest, upgrade_number: u32) -> Result<()> {
        let number = get_number(self.read_statement()?.as_ref()).max(upgrade_number);
        self.programs.write_pin(self.create_pin(number, digest))
    }

    /// Returns the program to run after the upgrade `statement`, or before the epoch's first one.
    /// `None` is the installed program.
    pub fn select_program(&self, statement: Option<&UpgradeStatement>) -> Result<Option<Digest>> {
        let pin = self.programs.read_pin()?;
        let pin = pin.filter(|it| it.is_applicable(self.epoch, get_number(statement)));
        Ok((pin.map(|it| it.program_digest)).or(statement.map(|it| it.release.program_digest)))
    }

    fn find_outdated_pin(&self, upgrade_number: u32) -> Result<Option<Pin>> {
        let pin = self.programs.read_pin()?;
        Ok(pin.filter(|it| (it.epoch, it.upgrade_number) < (self.epoch, upgrade_number)))
    }

    /// Call it once the release after the upgrade `upgrade_number` works. Until then, an earlier pin
    /// may be the remedy for that release, on a machine that had missed its certificate.
    pub fn delete_outdated_pin(&self, upgrade_number: u32) -> Result<()> {
        match self.find_outdated_pin(upgrade_number)? {
            None => Ok(()),
            outdated => self.programs.exchange_pin(outdated, None),
        }
    }

    fn is_available(&self, digest: Digest) -> Result<bool> {
        Ok(is_running_program(digest)? || self.programs.find_program(digest).is_some())
    }

    /// Returns the staged program that must replace this process, if any, and whether the selected
    /// program is available. An observer signs nothing, so it continues without that.
    pub fn find_successor(&self) -> Result<(Option<Digest>, ProgramState)> {
        let statement = self.read_statement()?;
        let Some(selected) = self.select_program(statement.as_ref())? else {
            return Ok((None, ProgramState::Usable));
        };
        if !self.is_available(selected)? {
            report_missing_program(selected);
            return Ok((None, ProgramState::Unusable));
        }
        let successor = (!is_running_program(selected)?).then_some(selected);
        Ok((successor, ProgramState::Usable))
    }

    /// Executes the selected program, unless this process runs it or it is missing. `load_cluster`
    /// returns the cluster with the stored links, and is called only if the replicas must be asked.
    pub fn run_selected_program(
        &self,
        load_cluster: &dyn Fn() -> Result<ClusterConfig>,
        create_successor: &CreateSuccessor,
    ) -> Result<ProgramState> {
        // Devices wait for the successor of an upgrade, so only the installed program asks.
        if Predecessor::read_environment().is_some() {
            // Linux has named the process after the staged file, which is a digest.
            _ = std::fs::write("/proc/self/comm", "vumara");
        } else if self.programs.read_pin()?.is_some()
            && (self.find_outdated_pin(get_number(self.read_statement()?.as_ref()))?).is_some()
        {
            self.follow_cluster(load_cluster, ProgramState::Usable);
        }
        let (successor, state) = self.find_successor()?;
        let Some((digest, program)) =
            successor.and_then(|it| Some((it, self.programs.find_program(it)?)))
        else {
            return Ok(successor.map_or(state, |_| ProgramState::Unusable));
        };
        crate::write_last_line(format!(
            "running {} instead of the installed program, as the last upgrade or \
             `vumara upgrade pin` has selected",
            program.display()
        ));
        let command = create_successor(&program);
        Err(execute_program(command, digest, Predecessor::Unadmitted))
    }

    /// Asks the replicas, and calls [`Self::follow_release`]. Any failure is only logged.
    pub fn follow_cluster(
        &self,
        load_cluster: &dyn Fn() -> Result<ClusterConfig>,
        state: ProgramState,
    ) -> bool {
        let follow = || {
            let mut cluster = load_cluster()?;
            match ClusterRelease::fetch(&mut cluster) {
                Some(release) => self.follow_release(&cluster, &release, state),
                None => Ok(false),
            }
        };
        follow()
            .inspect_err(|error| tracing::warn!("cannot follow the cluster's release: {error:#}"))
            .unwrap_or(false)
    }

    /// Corrects the record and the pin. Returns whether that may have changed the selected program.
    pub fn follow_release(
        &self,
        cluster: &ClusterConfig,
        release: &ClusterRelease,
        state: ProgramState,
    ) -> Result<bool> {
        if cluster.epoch != self.epoch {
            return Ok(false);
        }
        let recorded = self.read_statement()?;
        // An observer's record may be of an earlier epoch, which may have lost that upgrade.
        let current = (recorded.as_ref()).filter(|it| match self.role {
            Role::Replica => true,
            Role::Observer => has_link(cluster, it),
        });
        match &release.certificate {
            Some(certificate) if Some(&certificate.statement) == recorded.as_ref() => {
                self.renew_pin(release, &certificate.statement)
            }
            _ if get_number(current) > release.get_upgrade_number() => Ok(false),
            Some(certificate) => {
                let superseded = recorded.as_ref().filter(|_| current.is_none());
                self.record_upgrade(release, certificate, superseded, state)
            }
            None => self.pin_epoch_program(release, recorded.as_ref(), state),
        }
    }

    /// An outdated pin continues if the replicas run its program after the upgrade `statement`.
    fn renew_pin(&self, release: &ClusterRelease, statement: &UpgradeStatement) -> Result<bool> {
        let Some(pin) = self.find_outdated_pin(statement.number)? else {
            return Ok(false);
        };
        let runs_program = |digest| release.running_digests.contains(&digest);
        if release.is_published && runs_program(statement.release.program_digest) {
            self.programs.exchange_pin(Some(pin), None)?;
        } else if runs_program(pin.program_digest) && self.is_available(pin.program_digest)? {
            let renewed = self.create_pin(statement.number, pin.program_digest);
            self.programs.exchange_pin(Some(pin), Some(renewed))?;
            return Ok(true);
        }
        Ok(false)
    }

    /// `superseded` is the recorded statement, if it is of an earlier epoch.
    fn record_upgrade(
        &self,
        release: &ClusterRelease,
        certificate: &UpgradeCertificate,
        superseded: Option<&UpgradeStatement>,
        state: ProgramState,
    ) -> Result<bool> {
        let is_permitted = match self.role {
            // A replica that can run follows with its vote history. Otherwise it discards that,
            // and must not be one of 3 that do.
            Role::Replica => {
                state == ProgramState::Unusable && release.replica_count >= AGREEMENT_QUORUM
            }
            Role::Observer => release.is_published,
        };
        if !is_permitted {
            return Ok(false);
        }
        let (statement, pin) = (&certificate.statement, self.programs.read_pin()?);
        // Such a pin has the superseded number, which may exceed that of `statement`.
        if let Some(pin) =
            pin.filter(|it| Some(it.upgrade_number) == superseded.map(|it| it.number))
        {
            let outdated = Pin {
                upgrade_number: 0,
                ..pin
            };
            self.programs.exchange_pin(Some(pin), Some(outdated))?;
        }
        self.renew_pin(release, statement)?;
        let digest = (self.select_program(Some(statement))?).expect("a statement names a program");
        if !self.is_available(digest)? {
            report_missing_program(digest);
            return Ok(false);
        }
        tracing::info!(version = statement.release.version, program_digest = %digest, "following an upgrade");
        match self.role {
            Role::Replica => self.write_record(&UpgradeRecord {
                is_history_lost: true,
                ..UpgradeRecord::from_certificate(certificate)
            }),
            Role::Observer => Ok(self.complete_upgrade(certificate)?),
        }?;
        Ok(true)
    }

    /// No certificate names the program of a recovery, so the machine takes one that the replicas run.
    fn pin_epoch_program(
        &self,
        release: &ClusterRelease,
        recorded: Option<&UpgradeStatement>,
        state: ProgramState,
    ) -> Result<bool> {
        let (pin, number) = (self.programs.read_pin()?, get_number(recorded));
        let is_recovered_observer = self.role == Role::Observer && self.epoch > 0;
        if pin.is_some_and(|it| it.is_applicable(self.epoch, number))
            || (state == ProgramState::Usable && !is_recovered_observer)
        {
            return Ok(false);
        }
        for &digest in &release.running_digests {
            // Without a pin, an operator can still replace the installed program.
            if (recorded, pin) == (None, None) && is_running_program(digest)? {
                return Ok(false);
            }
        }
        for &digest in &release.running_digests {
            if self.is_available(digest)? {
                tracing::info!(epoch = self.epoch, program_digest = %digest, "following the replicas' program");
                let next = self.create_pin(number, digest);
                return (self.programs.exchange_pin(pin, Some(next))).map(|()| true);
            }
        }
        if let Some(&digest) = release.running_digests.first() {
            report_missing_program(digest);
        }
        Ok(false)
    }
}

fn get_number(statement: Option<&UpgradeStatement>) -> u32 {
    statement.map_or(0, |it| it.number)
}

/// Logs which program an operator must stage, unless this process has already done so.
pub fn report_missing_program(program_digest: Digest) {
    /// A machine can lack both its selected program and the cluster's.
    static REPORTED: Mutex<[Option<Digest>; 2]> = Mutex::new([None; 2]);
    let mut reported = REPORTED.lock();
    if !reported.contains(&Some(program_digest)) {
        *reported = [reported[1], Some(program_digest)];
        tracing::error!(%program_digest, "waiting for the cluster's program: run `vumara upgrade stage`");
    }
}
