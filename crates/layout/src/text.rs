//! Characters that a reader cannot see, and names that contain none.

use std::borrow::Cow;
use std::io::{self, Write};

use unicode_normalization::UnicodeNormalization;

pub(crate) const MAX_NAME_BYTES: usize = 200;

/// Whether `character` has no glyph, changes the direction of text, or is whitespace other than
/// U+0020. The ranges are Unicode's `Default_Ignorable_Code_Point`, the annotation controls and the
/// blank Braille pattern. A table keeps a Unicode database out of a train's client.
pub fn is_invisible(character: char) -> bool {
    character.is_control()
        || (character.is_whitespace() && character != ' ')
        || matches!(
            u32::from(character),
            0xad | 0x34f
                | 0x61c
                | 0x115f..=0x1160
                | 0x17b4..=0x17b5
                | 0x180b..=0x180f
                | 0x200b..=0x200f
                | 0x202a..=0x202e
                | 0x2060..=0x206f
                | 0x2800
                | 0x3164
                | 0xfe00..=0xfe0f
                | 0xfeff
                | 0xffa0
                | 0xfff0..=0xfffb
                | 0x1bca0..=0x1bca3
                | 0x1d173..=0x1d17a
                | 0xe0000..=0xe0fff
        )
}

/// Replaces each [invisible](is_invisible) character by an escape such as `\u{200b}`, which makes
/// text from a file safe for a terminal or a page.
pub fn escape_invisible(text: &str) -> Cow<'_, str> {
    if !text.contains(is_invisible) {
        return text.into();
    }
    let mut escaped = String::new();
    for character in text.chars() {
        match is_invisible(character) {
            true => escaped.extend(character.escape_default()),
            false => escaped.push(character),
        }
    }
    escaped.into()
}

/// Escapes each [invisible](is_invisible) character but the line feed as JSON does, so that text and
/// JSON are both safe for a terminal. No character may be divided between two writes.
pub struct EscapingWriter<W>(pub W);

impl<W: Write> Write for EscapingWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if bytes.iter().all(|byte| matches!(byte, b'\n' | b' '..=b'~')) {
            return self.0.write_all(bytes).map(|()| bytes.len());
        }
        let mut escaped = Vec::with_capacity(bytes.len());
        for character in String::from_utf8_lossy(bytes).chars() {
            if character == '\n' || !is_invisible(character) {
                write!(escaped, "{character}")?;
                continue;
            }
            for unit in character.encode_utf16(&mut [0; 2]) {
                write!(escaped, "\\u{unit:04x}")?;
            }
        }
        self.0.write_all(&escaped).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// Makes a valid name, or an empty string, from another format's `text`. It leaves room for a
/// suffix of 20 bytes.
pub fn sanitize_name(text: &str) -> String {
    let words: Vec<_> = (text.split(|character: char| character.is_whitespace()))
        .map(|word| word.replace(is_invisible, ""))
        .filter(|word| !word.is_empty())
        .collect();
    let name = words.join(" ");
    let name = normalize_name(&name);
    name[..name.floor_char_boundary(MAX_NAME_BYTES - 20)]
        .trim_end()
        .to_owned()
}

/// Converts to Unicode NFC, so that a name matches however its accents were typed.
pub fn normalize_name(name: &str) -> Cow<'_, str> {
    if name.is_ascii() {
        name.into()
    } else {
        name.nfc().collect()
    }
}
