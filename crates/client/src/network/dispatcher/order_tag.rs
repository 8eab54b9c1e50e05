//! Marks the restrictions that are parts of one order.
//!
//! Areas share no state, so two orders can have one identifier in different areas. The reason of each
//! part of an order for several areas therefore ends with a tag such as `[order 1f2e3d4c]`. It is a
//! hash of the whole order, so that a repetition completes the order with the same tag.

use vumara_authority::{MAX_REASON_BYTE_COUNT, RestrictionDetails};
use vumara_protocol::HashDomain;

const DOMAIN: HashDomain = HashDomain::new("vumara order tag");
const PREFIX: &str = "[order ";
const DIGIT_COUNT: usize = 8;

/// Returns `reason` with the tag of the order that `description` identifies, if that fits.
pub fn append_order_tag(reason: &str, description: &[u8]) -> String {
    let hash = DOMAIN.hash_bytes(description).to_string();
    let separator = if reason.is_empty() { "" } else { " " };
    let tagged = format!("{reason}{separator}{PREFIX}{}]", &hash[..DIGIT_COUNT]);
    match tagged.len() <= MAX_REASON_BYTE_COUNT {
        true => tagged,
        false => reason.to_owned(),
    }
}

pub(super) fn has_order_tag(reason: &str) -> bool {
    let digits = (reason.strip_suffix(']')).and_then(|it| Some(it.rsplit_once(PREFIX)?.1));
    digits.is_some_and(|it| it.len() == DIGIT_COUNT && it.bytes().all(|it| it.is_ascii_hexdigit()))
}

/// Returns whether restrictions with one identifier in two areas are proven to be parts of one order.
pub fn is_same_order(first: &RestrictionDetails, second: &RestrictionDetails) -> bool {
    (first.summary.kind, &first.reason) == (second.summary.kind, &second.reason)
        && has_order_tag(&first.reason)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tag_depends_on_the_order_and_never_makes_a_reason_too_long() {
        let tagged = append_order_tag("Flood", b"first");
        assert!(tagged.starts_with("Flood [order ") && has_order_tag(&tagged));
        assert_ne!(tagged, append_order_tag("Flood", b"second"));
        assert!(has_order_tag(&append_order_tag("", b"first")));
        assert!(!has_order_tag("See [order 12]"));
        let long_reason = "x".repeat(MAX_REASON_BYTE_COUNT - 1);
        assert_eq!(append_order_tag(&long_reason, b"first"), long_reason);
    }
}
