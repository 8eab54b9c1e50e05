//! Brings a console's files up to the configuration that the replicas execute, published or not.

use std::mem;
use std::sync::Arc;

use anyhow::{Result, ensure};
use vumara_change::{Link, PublishedChange};
use vumara_config::{ClusterConfig, ClusterDirectory, ConfigError};
use vumara_layout::{Layout, LayoutChange, Succession};
use vumara_protocol::{AnswerCertificate, DeviceClass};

use super::action::{Action, DeviceArgument};
use super::shown_serials::ShownSerials;
use crate::console::{Console, is_complete};
use crate::diagnostic::DeferredWarnings;

pub struct KnownConfiguration {
    config: ClusterConfig,
    /// The changes in the file beside the cluster file.
    saved_changes: Vec<Arc<PublishedChange>>,
    /// A change that is applied, and whose link has no certificate yet.
    unpublished_link: Option<Link>,
    /// The unpublished difference that `layout` includes.
    unpublished_difference: Option<LayoutChange>,
    /// Whether [`Self::update_links`] has succeeded.
    has_all_links: bool,
    layout: Option<Arc<Layout>>,
    /// Those from before the first command, if the action can name a serial.
    pub shown_serials: ShownSerials,
    warnings: DeferredWarnings,
}

impl KnownConfiguration {
    /// Adds the saved changes to the initial `config`. An order to stop a train or everything must not
    /// wait for a layout of any size, so the layout is loaded only if `action` needs it. A stop goes
    /// out despite a damaged file of changes, with what that file proves.
    pub fn load(mut config: ClusterConfig, action: &Action) -> Result<Self> {
        let mut warnings = DeferredWarnings::default();
        let mut tolerate_error = |error: ConfigError| match action.is_stop() {
            true => {
                warnings.add_warning(error.to_string());
                Ok(())
            }
            false => Err(error),
        };
        let path = config.path.with_file_name(ClusterDirectory::CHANGES_FILE);
        config.read_changes(&path).or_else(&mut tolerate_error)?;
        let load_layout = || {
            config.load_known_layout().or_else(|error| {
                tolerate_error(error)?;
                // Only the links are signed. `update_layout` downloads the differences again.
                let chain = config.to_chain();
                config = config.initial().clone();
                config.follow_chain(&chain)?;
                anyhow::Ok(config.initial().load_layout()?)
            })
        };
        Ok(Self {
            layout: action.needs_layout().then(load_layout).transpose()?,
            saved_changes: config.published_changes().to_vec(),
            unpublished_link: None,
            unpublished_difference: None,
            has_all_links: false,
            shown_serials: match action.can_name_serial() {
                true => ShownSerials::load(&config),
                false => ShownSerials::default(),
            },
            config,
            warnings,
        })
    }

    /// Starts again if the session of `console` is in a later epoch, and returns whether it is.
    pub fn adopt_epoch(&mut self, console: &mut Console, action: &Action) -> Result<bool> {
        let Some(config) = console.later_config.take() else {
            return Ok(false);
        };
        let shown_serials = mem::take(&mut self.shown_serials);
        *self = Self::load(config.initial().clone(), action)?;
        self.shown_serials = shown_serials;
        Ok(true)
    }

    /// A controller has a dispatcher's identifier, so the replicas would revoke it as one.
    pub fn check_action(&self, action: &Action) -> Result<()> {
        if let &Action::RevokeKeys(DeviceArgument::Dispatcher { index }) = action
            && let Some(device) = (self.config.roster).get_device_id(DeviceClass::Dispatcher(index))
        {
            ensure!(
                self.config.find_controller_block(device).is_none(),
                "dispatcher={index} is a switch controller, so no command was sent: use `revoke-keys controller BLOCK`"
            );
        }
        Ok(())
    }

    pub fn get_config(&self) -> &ClusterConfig {
        &self.config
    }

    pub fn get_layout(&self) -> Option<&Layout> {
        self.layout.as_deref()
    }

    pub fn clone_layout(&self) -> Option<Arc<Layout>> {
        self.layout.clone()
    }

    /// Returns the successions of all changes, oldest first.
    pub fn list_successions(&self) -> Result<Vec<Succession>> {
        let differences = (self.config.load_differences()?.into_iter())
            .chain(self.unpublished_difference.clone());
        Ok(differences.flat_map(|it| it.successions).collect())
    }

    /// Passes each layout that the cluster has had to `visit_layout`.
    pub fn visit_layouts(&self, mut visit_layout: impl FnMut(&Layout)) -> Result<()> {
        let mut layout = self.config.initial().load_layout()?;
        visit_layout(&layout);
        for difference in self.iter_differences() {
            layout = layout.apply_changes([difference])?.into();
            visit_layout(&layout);
        }
        Ok(())
    }

    /// [`Self::update_layout`] must have downloaded them.
    fn iter_differences(&self) -> impl Iterator<Item = &LayoutChange> {
        (self.config.published_changes().iter())
            .filter_map(|change| change.layout.as_ref())
            .chain(&self.unpublished_difference)
    }

    /// Returns the longest `permission_lifetime_ms` that the cluster has had, since a train without
    /// contact may have missed a change. Returns `None` if the replicas do not tell their links.
    pub fn fetch_max_lifetime_ms(&mut self, console: &mut Console) -> Option<u64> {
        let (published_number, unpublished_link) = match self.has_all_links {
            true => (self.config.number(), self.unpublished_link.clone()),
            false => console.client.show_configuration(console.timeout).ok()?,
        };
        if published_number < self.config.number() {
            return None;
        }
        let mut missed_lifetimes_ms = Vec::new();
        for number in self.config.number() + 1..=published_number {
            let Some(lifetime_ms) = console.client.find_permission_lifetime_ms(number) else {
                self.update_links(console).ok()?;
                break;
            };
            missed_lifetimes_ms.push(lifetime_ms);
        }
        let chain = self.config.to_chain();
        (chain.iter_links().chain(&unpublished_link))
            .map(|link| &link.amendment.parameters)
            .chain([&self.config.initial().parameters])
            .map(|parameters| parameters.permission_lifetime_ms)
            .chain(missed_lifetimes_ms)
            .max()
    }

    /// Saves the links that the console has missed, unless one needs a layout's difference.
    pub fn save_missed_links(&mut self, console: &mut Console) {
        let is_download_needed = console.client.get_link().is_some_and(|link| {
            link.amendment.number > self.config.number()
                && link.amendment.layout_digest == self.config.layout_digest
        });
        if !is_download_needed || self.update_links(console).is_ok() {
            self.save_changes();
        }
    }

    /// Saves the links that `certificate` needs, so that it verifies offline on this machine.
    pub fn save_links(&mut self, console: &mut Console, certificate: &AnswerCertificate) {
        let mut update_changes = || {
            if console.client.get_configuration_number() > self.config.number()
                || (self.config.to_chain().verify_certificate(certificate)).is_err()
            {
                self.update_links(console)?;
            }
            if !self.has_all_differences() {
                self.update_layout(console)?;
            }
            anyhow::Ok(())
        };
        if let Err(error) = update_changes() {
            self.warnings.add_warning(format!(
                "run `vumara change sync` to verify the certificates: {error:#}"
            ));
        }
        self.save_changes();
    }

    /// Downloads what the layout lacks. Returns whether the layout may have changed.
    pub fn update_layout(&mut self, console: &mut Console) -> Result<bool> {
        self.update_links(console)?;
        let expected_digest = (self.unpublished_link.as_ref())
            .map_or(self.config.layout_digest, |link| {
                link.amendment.layout_digest
            });
        if self.get_layout().map(Layout::digest) == Some(expected_digest.0)
            && self.has_all_differences()
        {
            self.save_changes();
            return Ok(false);
        }
        for number in 1..=self.config.number() {
            let change = &self.config.published_changes()[number as usize - 1];
            if !is_complete(change) {
                let change = console.client.fetch_change(number, console.timeout)?;
                self.config.add_change(change)?;
            }
        }
        let mut layout = self.config.load_layout()?;
        self.save_changes();
        self.unpublished_difference = None;
        if let Some(link) = &self.unpublished_link
            && layout.digest() != expected_digest.0
        {
            let number = link.amendment.number;
            let change = (console.client).fetch_applied_change(number, console.timeout)?;
            layout = layout.apply_changes([&change.layout])?.into();
            self.unpublished_difference = Some(change.layout.clone());
        }
        ensure!(
            layout.digest() == expected_digest.0,
            "the changes do not lead to layout_digest={expected_digest}"
        );
        self.layout = Some(layout);
        Ok(true)
    }

    /// Takes one round trip, and one per missing link. It waits for no key's activation.
    fn update_links(&mut self, console: &mut Console) -> Result<()> {
        let (published_number, unpublished_link) =
            console.client.show_configuration(console.timeout)?;
        for number in self.config.number() + 1..=published_number {
            let signed_link = console.client.fetch_link(number, console.timeout)?;
            self.config.add_change(signed_link.into())?;
        }
        ensure!(
            self.config.number() == published_number,
            "{} has configuration_number={}, but the cluster has only {published_number}",
            ClusterDirectory::CHANGES_FILE,
            self.config.number()
        );
        (self.unpublished_link, self.has_all_links) = (unpublished_link, true);
        Ok(())
    }

    fn has_all_differences(&self) -> bool {
        (self.config.published_changes().iter()).all(|change| is_complete(change))
    }

    /// Spares the next invocation the download. Other tools need every layout's difference in the file.
    fn save_changes(&mut self) {
        let changes = self.config.published_changes();
        if changes == self.saved_changes || !self.has_all_differences() {
            return;
        }
        self.saved_changes = changes.to_vec();
        let path = (self.config.path).with_file_name(ClusterDirectory::CHANGES_FILE);
        if let Err(error) = self.config.write_changes(&path) {
            self.warnings.add_warning(format!(
                "the next command downloads the changes again: {error}"
            ));
        }
    }
}
