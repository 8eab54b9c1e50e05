//! Valid and unique names from a source's identifiers.

use std::collections::{HashMap, HashSet};

use vumara_layout::sanitize_name;

#[derive(Default)]
pub(crate) struct NameAllocator {
    used_names: HashSet<String>,
    last_suffixes: HashMap<String, u32>,
}

impl NameAllocator {
    /// Appends a running number only if the name is empty or in use.
    pub fn allocate_name(&mut self, identifier: &str) -> String {
        let name = sanitize_name(identifier);
        if !name.is_empty() && self.used_names.insert(name.clone()) {
            return name;
        }
        self.allocate_numbered_name(identifier)
    }

    pub fn allocate_numbered_name(&mut self, identifier: &str) -> String {
        let base = sanitize_name(identifier);
        let suffix = self.last_suffixes.entry(base.clone()).or_default();
        loop {
            *suffix += 1;
            let name = format!("{base}/{suffix}");
            if self.used_names.insert(name.clone()) {
                return name;
            }
        }
    }
}
