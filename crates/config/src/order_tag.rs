//! Marks the restrictions that are parts of one order for several areas.
//!
//! Areas share no state, so none knows whether the others have their parts. The reason of each part
//! therefore ends with a tag such as `[areas 0x5] [order 1f2e3d4c]`. The first number has a bit for
//! each area that the order needs, by its index in the network file. The second is a hash of the order,
//! so that a repetition, also by another area's dispatcher, has the same one. Tags of 0.5.0 have only the hash.

use std::collections::{BTreeMap, BTreeSet};

use vumara_authority::{MAX_REASON_BYTE_COUNT, RestrictionId};
use vumara_protocol::HashDomain;

const DOMAIN: HashDomain = HashDomain::new("vumara order tag");
const AREAS_PREFIX: &str = "[areas 0x";
const HASH_PREFIX: &str = "[order ";
const HASH_DIGIT_COUNT: usize = 8;
const ELLIPSIS: &str = "...";

/// The tag of one part of an order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OrderTag {
    hash: String,
    /// The indexes of the areas that the order needs, each below 256.
    pub areas: BTreeSet<usize>,
}

/// If `text` ends with `prefix`, hexadecimal digits and a bracket, returns what precedes that, and the digits.
fn split_field<'a>(text: &'a str, prefix: &str) -> Option<(&'a str, &'a str)> {
    let (head, digits) = text.strip_suffix(']')?.rsplit_once(prefix)?;
    (digits.bytes().all(|it| it.is_ascii_hexdigit()))
        .then(|| (head.strip_suffix(' ').unwrap_or(head), digits))
}

impl OrderTag {
    /// `description` must differ between orders with the first identifier `id`.
    pub fn new(id: RestrictionId, description: &[u8], areas: BTreeSet<usize>) -> Self {
        let mut hash =
            (DOMAIN.hash_bytes(&[&id.0.to_le_bytes(), description].concat())).to_string();
        hash.truncate(HASH_DIGIT_COUNT);
        Self { hash, areas }
    }

    /// Returns the dispatcher's text in `reason`, and its tag.
    pub fn split_reason(reason: &str) -> (&str, Option<Self>) {
        let Some((head, hash)) =
            split_field(reason, HASH_PREFIX).filter(|it| it.1.len() == HASH_DIGIT_COUNT)
        else {
            return (reason, None);
        };
        let (text, mask) = split_field(head, AREAS_PREFIX).unwrap_or((head, ""));
        let digits = Vec::from_iter(mask.chars().rev().filter_map(|it| it.to_digit(16)));
        let areas = (0..4 * digits.len()).filter(|area| digits[area / 4] >> (area % 4) & 1 == 1);
        let (hash, areas) = (hash.to_owned(), areas.collect());
        (text, Some(Self { hash, areas }))
    }

    /// Returns `text` with this tag. It shortens a `text` that is valid only without the tag.
    pub fn format_reason(&self, text: &str) -> String {
        let mut digits = vec![0; self.areas.last().map_or(1, |area| area / 4 + 1)];
        (self.areas.iter()).for_each(|area| digits[area / 4] |= 1 << (area % 4));
        let mask = String::from_iter(digits.iter().rev().map(|it| format!("{it:x}")));
        let tag = format!("{AREAS_PREFIX}{mask}] {HASH_PREFIX}{}]", self.hash);
        let max_length = MAX_REASON_BYTE_COUNT - tag.len() - 1;
        match text.len() {
            0 => tag,
            length if length <= max_length || length > MAX_REASON_BYTE_COUNT => {
                format!("{text} {tag}")
            }
            _ => {
                let length = text.floor_char_boundary(max_length - ELLIPSIS.len());
                format!("{}{ELLIPSIS} {tag}", &text[..length])
            }
        }
    }

    /// Returns what the parts of one order share, besides the text of their reason.
    pub fn get_hash(&self) -> &str {
        &self.hash
    }
}

/// The tagged restrictions that are known in a network.
#[derive(Default)]
pub struct OrderIndex {
    /// By hash and text: the areas that any part needs, and those that have a part.
    orders: BTreeMap<(String, String), (BTreeSet<usize>, BTreeSet<usize>)>,
}

impl OrderIndex {
    /// Records that `area` has a restriction with `reason`.
    pub fn add_part(&mut self, area: usize, reason: &str) {
        if let (text, Some(tag)) = OrderTag::split_reason(reason) {
            let (needed, present) = self.orders.entry((tag.hash, text.to_owned())).or_default();
            needed.extend(tag.areas);
            present.insert(area);
        }
    }

    /// Returns the areas that the order of a restriction with `reason` needs, and in which it has no
    /// recorded part.
    pub fn list_absent_areas(&self, reason: &str) -> Vec<usize> {
        let (text, tag) = OrderTag::split_reason(reason);
        let order = tag.and_then(|it| self.orders.get(&(it.hash, text.to_owned())));
        order.map_or_else(Vec::new, |(needed, present)| {
            needed.difference(present).copied().collect()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_tag(id: u32, areas: &[usize]) -> OrderTag {
        OrderTag::new(RestrictionId(id), b"order", areas.iter().copied().collect())
    }

    #[test]
    fn reason_keeps_its_text_and_areas() {
        for areas in [&[0, 2][..], &[4], &[1, 255]] {
            for text in ["", "Flood", "See [order 12] "] {
                let tag = create_tag(7, areas);
                assert_eq!(
                    OrderTag::split_reason(&tag.format_reason(text)),
                    (text, Some(tag))
                );
            }
        }
        // As in the Python client's test: `StopAll` in the areas 0 and 1.
        let description = [2, 0, 0, 0, 0, 0, 0, 0, 3, 1, 0, 0, 0, 3];
        let tag = OrderTag::new(RestrictionId(7), &description, [0, 1].into());
        assert_eq!(tag.format_reason(""), "[areas 0x3] [order c8e7c82e]");
        assert_ne!(create_tag(7, &[0]).hash, create_tag(8, &[0]).hash);
        assert_eq!(OrderTag::split_reason("See [order 12]").1, None);
        let (text, released_tag) = OrderTag::split_reason("Flood [order 1f2e3d4c]");
        assert_eq!((text, released_tag.unwrap().areas.len()), ("Flood", 0));
    }

    #[test]
    fn long_reason_keeps_its_tag() {
        let tag = create_tag(7, &[0, 255]);
        let reason = tag.format_reason(&"ö".repeat(MAX_REASON_BYTE_COUNT / 2));
        assert!(reason.len() <= MAX_REASON_BYTE_COUNT, "reason={reason:?}");
        let (text, parsed_tag) = OrderTag::split_reason(&reason);
        assert!(text.ends_with("ö...") && parsed_tag == Some(tag));
    }

    #[test]
    fn order_needs_the_areas_of_all_its_parts() {
        let mut index = OrderIndex::default();
        let reason = create_tag(7, &[0, 1]).format_reason("Flood");
        index.add_part(0, &reason);
        index.add_part(1, &create_tag(8, &[0, 1]).format_reason("Flood"));
        index.add_part(1, &create_tag(7, &[0, 1]).format_reason("Another gang"));
        assert_eq!(index.list_absent_areas(&reason), [1]);
        index.add_part(1, &create_tag(7, &[1, 2]).format_reason("Flood"));
        assert_eq!(index.list_absent_areas(&reason), [2]);
        assert_eq!(index.list_absent_areas("Flood"), [0; 0]);
    }
}
