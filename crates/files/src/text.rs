//! Text as editors and shells save it. No error here quotes a file, since any file that a user
//! names may turn out to hold a key.

use std::io::{self, Read};

/// Reads a file in which `#` begins a comment, such as TOML.
///
/// It is UTF-8, or UTF-16 after a byte order mark. Its comments may be in any encoding.
pub fn read_text(file: impl Read) -> io::Result<String> {
    let bytes = read_as_utf8(file)?;
    let mut text = String::with_capacity(bytes.len());
    for (index, line) in bytes.split_inclusive(|&byte| byte == b'\n').enumerate() {
        let start = line.utf8_chunks().next().expect("a line has a byte");
        if start.invalid().is_empty() {
            text += start.valid();
            continue;
        }
        // If that `#` is within a string, the string is left open, and its parser refuses it.
        let Some((kept, _)) = start.valid().rsplit_once('#') else {
            return Err(invalid(format!("line {} is not UTF-8; save the file so", index + 1)));
        };
        text.extend([kept, "\n"]);
    }
    Ok(text)
}

/// The file's bytes without a byte order mark. UTF-16, which PowerShell writes, is converted.
pub(crate) fn read_as_utf8(mut file: impl Read) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    let (unit, rest): (fn([u8; 2]) -> u16, _) = match &bytes[..] {
        [0xff, 0xfe, rest @ ..] => (u16::from_le_bytes, rest),
        [0xfe, 0xff, rest @ ..] => (u16::from_be_bytes, rest),
        [0xef, 0xbb, 0xbf, rest @ ..] => return Ok(rest.into()),
        _ => return Ok(bytes),
    };
    let (units, odd_byte) = rest.as_chunks();
    let text = String::from_utf16(&Vec::from_iter(units.iter().copied().map(unit))).ok();
    let text = text.filter(|_| odd_byte.is_empty());
    text.map(String::into_bytes).ok_or_else(|| invalid("it is damaged UTF-16; save it as UTF-8"))
}

pub(crate) fn invalid(problem: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, problem.into())
}

/// Says what is wrong with `text`, and where. The error's own message would quote the line.
#[cfg(feature = "toml")]
pub fn explain_toml(text: &str, mut error: toml::de::Error) -> String {
    let before = error.span().and_then(|span| text.get(..span.start));
    let place = before.map(|before| {
        let (above, left) = before
            .rsplit_once('\n')
            .map_or((0, before), |(above, left)| (above.matches('\n').count() + 1, left));
        format!("line {}, column {}: ", above + 1, left.chars().count() + 1)
    });
    error.set_input(None);
    format!("{}{}", place.unwrap_or_default(), error.to_string().trim().replace('\n', ", "))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marked_and_wide_files_read_like_plain_ones() {
        let text = "name = \"größe\"\r\n";
        let marked = format!("\u{feff}{text}");
        let wide = |bytes: fn(u16) -> [u8; 2]| marked.encode_utf16().flat_map(bytes).collect();
        for bytes in [marked.clone().into_bytes(), wide(u16::to_le_bytes), wide(u16::to_be_bytes)] {
            assert_eq!(read_text(&bytes[..]).unwrap(), text);
        }
        assert!(read_text(&wide(u16::to_le_bytes)[..5]).is_err());
    }

    #[test]
    fn only_comments_may_be_in_another_encoding() {
        let read = |bytes: &[u8]| read_text(bytes).map_err(|it| it.to_string());
        assert_eq!(read(b"# Gr\xf6\xdfe\r\na = '#' # \xb5m\nb = 2").unwrap(), "\na = '#' \nb = 2");
        assert!(read(b"a = 1\nb = '\xb5m'\n").unwrap_err().starts_with("line 2 "));
    }

    #[cfg(feature = "toml")]
    #[test]
    fn an_error_in_toml_gives_its_place_and_not_its_line() {
        let text = "# A secret.\n\n0123abcd\n";
        let problem = explain_toml(text, text.parse::<toml::Table>().unwrap_err());
        assert!(problem.starts_with("line 3, column 9: "), "{problem}");
        assert!(!problem.contains("0123abcd"), "{problem}");
    }
}
