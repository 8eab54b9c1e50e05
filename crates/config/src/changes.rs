//! The file of published changes, and the configuration that they make of a cluster file.

use std::fs;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use vumara_change::{AddedRoles, Chain, ChainError, PublishedChange};
use vumara_layout::{Layout, LayoutChange, LayoutError};
use vumara_migration::{add_released_successions, decode_released_difference};
use vumara_protocol::{Digest, HashDomain};

use crate::ChangeHistory;
use crate::{ClusterConfig, ConfigError, Visibility, replace_file};

/// The magic and the format version. A Borsh list follows, with two byte strings per change: its
/// encoded link, and its layout's difference with its [`AddedRoles`], if those are known. So a
/// reader can skip the latter.
const PREAMBLE: &[u8] = b"VUMARACH\x02\0\0\0";
const RELEASED_PREAMBLE: &[u8] = b"VUMARACH\x01\0\0\0";

const DIFFERENCE_DOMAIN: HashDomain = HashDomain::new("vumara layout difference");

/// Prepends a checksum, because a link's `layout_digest` does not cover the successions.
fn encode_difference(change: &PublishedChange) -> io::Result<Vec<u8>> {
    let Some(mut bytes) = change.layout.as_ref().map(borsh::to_vec).transpose()? else {
        return Ok(Vec::new());
    };
    if let Some(roles) = &change.roles {
        borsh::to_writer(&mut bytes, roles)?;
    }
    Ok([&DIFFERENCE_DOMAIN.hash_bytes(&bytes).0[..], &bytes].concat())
}

fn decode_difference(bytes: &[u8]) -> io::Result<(Option<LayoutChange>, Option<AddedRoles>)> {
    if bytes.is_empty() {
        return Ok((None, None));
    }
    let (_, mut bytes) = (bytes.split_first_chunk())
        .filter(|(checksum, bytes)| Digest(**checksum) == DIFFERENCE_DOMAIN.hash_bytes(bytes))
        .ok_or_else(|| {
            io::Error::other(
                "the layout's difference is damaged; delete the file and run `vumara change sync`",
            )
        })?;
    let difference = borsh::BorshDeserialize::deserialize(&mut bytes)?;
    let roles = (!bytes.is_empty()).then(|| borsh::from_slice(bytes));
    Ok((Some(difference), roles.transpose()?))
}

/// Returns the differences of a cluster's `changes`, up to the first that is missing. Unlike
/// [`PublishedChange::layout`], those from a file of version 1 have their successions too.
pub fn list_differences<'a>(
    initial_layout: &Layout,
    changes: impl IntoIterator<Item = &'a PublishedChange>,
) -> Result<Vec<LayoutChange>, LayoutError> {
    let mut differences = Vec::from_iter(changes.into_iter().map_while(|it| it.layout.clone()));
    add_released_successions(initial_layout, &mut differences)?;
    Ok(differences)
}

/// Reads a file of changes without verifying them. A missing file has none.
pub fn read_published_changes(path: &Path) -> Result<Vec<PublishedChange>, ConfigError> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result.map_err(|error| ConfigError::new(path, error))?,
    };
    let (decode_layout, body): (fn(&[u8]) -> _, _) = match bytes.split_at_checked(PREAMBLE.len()) {
        Some((PREAMBLE, body)) => (decode_difference, body),
        Some((RELEASED_PREAMBLE, body)) => (
            |it| Ok((decode_released_difference(it)?, Some(AddedRoles::default()))),
            body,
        ),
        _ => {
            let message = "expected a file of changes in format version 1 or 2";
            return Err(ConfigError::new(path, message));
        }
    };
    let decode_change = |(number, (link, layout)): (u32, (Vec<u8>, Vec<u8>))| {
        let (layout, roles) = decode_layout(&layout)
            .map_err(|error| io::Error::other(format!("configuration_number={number}: {error}")))?;
        Ok(PublishedChange {
            signed_link: borsh::from_slice(&link)?,
            layout,
            roles,
        })
    };
    (borsh::from_slice::<Vec<_>>(body))
        .and_then(|entries| (1..).zip(entries).map(decode_change).collect())
        .map_err(|error| ConfigError::new(path, error))
}

impl ClusterConfig {
    /// The configuration in the cluster file. Execution starts from it, and holds the changes itself.
    pub fn initial(&self) -> &Self {
        self.history
            .as_ref()
            .map_or(self, |history| &history.initial)
    }

    /// How many changes this configuration reflects.
    pub fn number(&self) -> u32 {
        self.published_changes().len() as u32
    }

    /// Fails if this configuration lacks some of the changes that its epoch began with.
    pub fn check_inherited_changes(&self) -> Result<(), ConfigError> {
        let inherited_count = (self.inheritance.as_ref()).map_or(0, |it| it.link_digests.len());
        if self.number() as usize >= inherited_count {
            return Ok(());
        }
        let message = format!(
            "changes.bin has change_count={}, but epoch={} began with {inherited_count}: run `vumara change \
             sync`, or copy it from the output of `vumara recover`",
            self.number(),
            self.epoch
        );
        Err(ConfigError::new(&self.path, message))
    }

    /// The changes that this configuration reflects, from number 1.
    pub fn published_changes(&self) -> &[Arc<PublishedChange>] {
        self.history
            .as_ref()
            .map_or(&[], |history| &history.changes)
    }

    /// Returns the verified chain from the cluster file to this configuration.
    pub fn to_chain(&self) -> Chain {
        match &self.history {
            Some(history) => history.chain.clone(),
            None => Chain::new(self.to_cluster()),
        }
    }

    /// Verifies and applies `change` if it is the next one. Of a known change, it takes the
    /// layout's difference and the roles if those were missing.
    pub fn add_change(&mut self, mut change: PublishedChange) -> Result<(), ChainError> {
        let mut chain = self.to_chain();
        if let Err(error) = change.signed_link.check_inheritance(chain.current()) {
            change.signed_link =
                (change.signed_link.find_inherited_form(chain.current())).ok_or(error)?;
        }
        let amendment = change.signed_link.decode_link()?.amendment;
        let index = (amendment.number as usize).wrapping_sub(1);
        if let Some(known) = (self.history.as_mut()).and_then(|it| it.changes.get_mut(index)) {
            if known.signed_link.decode_link()?.amendment != amendment {
                return Err(ChainError::InvalidAmendment);
            }
            let known = Arc::make_mut(known);
            known.layout = known.layout.take().or(change.layout);
            if known.roles.is_none() {
                known.roles.clone_from(&change.roles);
                self.add_roles(&amendment, change.roles.as_ref());
            }
            return Ok(());
        }
        chain.publish_link(change.signed_link.clone())?;
        let mut history = self.history.take().unwrap_or_else(|| ChangeHistory {
            initial: Arc::new(self.clone()),
            chain: chain.clone(),
            changes: Vec::new(),
        });
        let mut layout = change.layout;
        if amendment.layout_digest == self.layout_digest {
            layout = Some(Default::default());
        }
        let [.., dispatcher_count] = amendment.device_counts;
        // Only the start of control adds no identifier, and it needs a controller.
        let may_start_control = !self.controls_switches
            && (!self.controller_blocks.is_empty()
                || (history.changes.iter()).any(|it| {
                    (it.roles.as_ref()).is_none_or(|it| !it.controller_blocks.is_empty())
                }));
        let has_no_roles = dispatcher_count == self.roster.dispatcher_count && !may_start_control;
        let roles = change.roles.or(has_no_roles.then(AddedRoles::default));
        self.apply_amendment(&amendment, chain.current().roster);
        self.add_roles(&amendment, roles.as_ref());
        history.chain = chain;
        history.changes.push(Arc::new(PublishedChange {
            layout,
            roles,
            ..change
        }));
        self.history = Some(history);
        Ok(())
    }

    /// Applies the `roles` of the change with `amendment` to `guest_dispatchers` and `controls_switches`.
    fn add_roles(&mut self, amendment: &vumara_change::Amendment, roles: Option<&AddedRoles>) {
        let Some(roles) = roles else {
            return;
        };
        self.controls_switches |= roles.starts_switch_control;
        let guests = &mut self.guest_dispatchers;
        guests.extend(roles.iter_guests(amendment.device_counts[2]));
        guests.sort_unstable();
        guests.dedup();
        self.rules_digest = self.compute_rules_digest();
    }

    /// Sets the fields that `amendment` changes, without verifying anything.
    pub(crate) fn apply_amendment(
        &mut self,
        amendment: &vumara_change::Amendment,
        roster: vumara_protocol::DeviceRoster,
    ) {
        (self.roster, self.parameters) = (roster, amendment.parameters);
        self.layout_digest = amendment.layout_digest;
        self.rules_digest = self.compute_rules_digest();
        if let Some(replica) = amendment.replica.clone() {
            let entry = &mut self.replicas[replica.index.index()];
            entry.public_key = replica.public_key.unwrap_or(entry.public_key);
            entry.addresses = replica.addresses.unwrap_or(entry.addresses);
            if let Some(implementation) = replica.implementation {
                entry.implementation = implementation;
            }
        }
    }

    /// Adds the published links of `chain` that this configuration lacks. Returns whether there
    /// were any.
    pub fn follow_chain(&mut self, chain: &Chain) -> Result<bool, ChainError> {
        let number = self.number();
        while let Some(signed_link) = chain.get_signed_link(self.number() + 1).cloned() {
            self.add_change(signed_link.into())?;
        }
        Ok(self.number() > number)
    }

    /// Adds the changes in the file at `path`, if it exists, up to one that a recovery has lost, or
    /// that is valid only in a later epoch.
    pub fn read_changes(&mut self, path: &Path) -> Result<(), ConfigError> {
        for (number, change) in (1u32..).zip(read_published_changes(path)?) {
            let link = &change.signed_link;
            let is_of_later_epoch = self.recovery_keys.is_some()
                && (link.epoch > self.epoch || link.certificate.proofs.is_empty());
            match self.add_change(change) {
                Err(ChainError::NotInherited { .. }) => break,
                Err(_) if is_of_later_epoch => break,
                result => result.map_err(|error| {
                    ConfigError::new(path, format!("configuration_number={number}: {error}"))
                })?,
            }
        }
        Ok(())
    }

    /// Creates or atomically replaces the file of changes at `path`, and syncs it.
    pub fn write_changes(&self, path: &Path) -> Result<(), ConfigError> {
        replace_file(path, Visibility::Public, |writer| {
            writer.write_all(PREAMBLE)?;
            let entries = (self.published_changes().iter())
                .map(|it| Ok((borsh::to_vec(&it.signed_link)?, encode_difference(it)?)));
            borsh::to_writer(writer, &entries.collect::<io::Result<Vec<_>>>()?)
        })
    }

    /// Returns [`list_differences`] of this configuration's changes.
    pub fn load_differences(&self) -> Result<Vec<LayoutChange>, ConfigError> {
        let changes = self.published_changes().iter().map(|it| &**it);
        list_differences(&*self.initial().load_layout()?, changes)
            .map_err(|error| ConfigError::new(&self.path, error))
    }

    /// Like [`Self::load_layout`], but stops before the first change whose difference is missing.
    pub fn load_known_layout(&self) -> Result<Arc<Layout>, ConfigError> {
        let mut known = self.initial().clone();
        for change in (self.published_changes().iter()).take_while(|change| change.layout.is_some())
        {
            (known.add_change(PublishedChange::clone(change)))
                .map_err(|error| ConfigError::new(&self.path, error))?;
        }
        known.load_layout()
    }

    /// Returns the initial configuration of the movement-authority logic, which execution starts from.
    pub fn load_initial_configuration(
        &self,
    ) -> Result<vumara_authority::Configuration, ConfigError> {
        let initial = self.initial();
        Ok(initial.to_authority_configuration(initial.load_layout()?))
    }

    /// Applies every change to `initial_layout`.
    pub(crate) fn change_layout(
        &self,
        initial_layout: Arc<Layout>,
    ) -> Result<Arc<Layout>, ConfigError> {
        if self.layout_digest == self.initial().layout_digest {
            return Ok(initial_layout);
        }
        let refuse = |cause: String| {
            let path = self
                .path
                .with_file_name(crate::ClusterDirectory::CHANGES_FILE);
            ConfigError::new(
                &path,
                format!("{cause}; delete the file and run `vumara change sync`"),
            )
        };
        let changes: Option<Vec<_>> =
            (self.published_changes().iter().map(|it| it.layout.as_ref())).collect();
        let changes = changes.ok_or_else(|| refuse("a layout's difference is missing".into()))?;
        let layout =
            (initial_layout.apply_changes(changes)).map_err(|error| refuse(error.to_string()))?;
        if layout.digest() != self.layout_digest.0 {
            return Err(refuse(format!(
                "the changes do not lead to layout_digest={}",
                self.layout_digest
            )));
        }
        Ok(Arc::new(layout))
    }
}
