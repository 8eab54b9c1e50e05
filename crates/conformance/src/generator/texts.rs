//! Names and reasons: often repeated, or at the limits of length and printability.

use super::Generator;
use crate::model::texts::UNPRINTABLE_RANGES;

impl Generator {
    pub(super) fn generate_text(&mut self, max_byte_count: usize) -> String {
        match self.draw_below(5) {
            0 => {
                let (first, last) = self.choose(&UNPRINTABLE_RANGES);
                let code_point = self.choose(&[first.saturating_sub(1), first, last, last + 1]);
                let character = char::from_u32(code_point).expect("no range borders a surrogate");
                format!("a{character}")
            }
            1 => {
                let suffix = self.choose(&["x", "é", "🚂", "\n"]);
                let byte_count = max_byte_count + self.choose(&[0, 1]);
                "x".repeat(byte_count - suffix.len()) + suffix
            }
            _ => self
                .choose(&["", "IC 7", "IC 7", "ic 7", " ", "<b>\"Zürich\"</b>"])
                .into(),
        }
    }
}
