//! Rule 22: the names of trains and the reasons of restrictions.

use vumara_authority::CommandRefusal;

pub(super) fn validate_text(text: &str, max_byte_count: usize) -> Result<(), CommandRefusal> {
    let is_unprintable = |character| {
        matches!(
            u32::from(character),
            0..=0x1f | 0x7f..=0x9f | 0x61c | 0x200e | 0x200f | 0x2028..=0x202e | 0x2066..=0x2069
        )
    };
    if text.len() > max_byte_count {
        Err(CommandRefusal::TextTooLong)
    } else if text.chars().any(is_unprintable) {
        Err(CommandRefusal::UnprintableText)
    } else {
        Ok(())
    }
}
