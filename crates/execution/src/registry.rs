//! The implementations of the movement-authority logic, by name.

use std::{fmt, sync::Arc};
use vumara_authority::{Authority, Configuration, Constructor, Snapshot};

const CONSTRUCTORS: &[(&str, Constructor)] = &[
    ("tables", vumara_authority_tables::restore),
    ("records", vumara_authority_records::restore),
    ("bitsets", vumara_authority_bitsets::restore),
    ("relations", vumara_authority_relations::restore),
];

/// A name that is not in the registry.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("implementation={0:?} must be one of {names:?}", names = Implementation::list_all())]
pub struct UnknownImplementation(pub String);

type Wrapper = Arc<dyn Fn(Box<dyn Authority>, &Configuration) -> Box<dyn Authority> + Send + Sync>;

/// A named constructor of an [`Authority`].
#[derive(Clone)]
pub struct Implementation {
    name: &'static str,
    constructor: Constructor,
    wrappers: Vec<Wrapper>,
}

impl Implementation {
    /// Returns the registered implementation with `name`.
    pub fn find(name: &str) -> Result<Self, UnknownImplementation> {
        (Self::list_all().into_iter())
            .find(|implementation| implementation.name == name)
            .ok_or_else(|| UnknownImplementation(name.into()))
    }

    /// Returns all registered implementations.
    pub fn list_all() -> Vec<Self> {
        let create = |&(name, constructor): &(_, Constructor)| Self {
            name,
            constructor,
            wrappers: Vec::new(),
        };
        CONSTRUCTORS.iter().map(create).collect()
    }

    /// The registered name.
    pub fn name(&self) -> &'static str {
        self.name
    }

    /// Passes every restored instance through `wrapper`.
    pub fn wrap(
        mut self,
        wrapper: impl Fn(Box<dyn Authority>, &Configuration) -> Box<dyn Authority>
        + Send
        + Sync
        + 'static,
    ) -> Self {
        self.wrappers.push(Arc::new(wrapper));
        self
    }

    /// Returns the implementation `name` with these wrappers, unless it is this one or unknown.
    pub(crate) fn switch_to(&self, name: &str) -> Option<Self> {
        let other = Self::find(name)
            .ok()
            .filter(|other| other.name != self.name)?;
        Some(Self {
            wrappers: self.wrappers.clone(),
            ..other
        })
    }

    /// Builds an instance from a `snapshot` that passed [`Snapshot::validate`].
    pub fn restore(
        &self,
        configuration: &Configuration,
        snapshot: &Snapshot,
    ) -> Box<dyn Authority> {
        let authority = (self.constructor)(configuration, snapshot);
        (self.wrappers.iter()).fold(authority, |inner, wrapper| wrapper(inner, configuration))
    }
}

impl fmt::Debug for Implementation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name)
    }
}
