//! Certificates and keys, as PEM.
//!
//! PEM's parsers skip whatever does not begin a line with a section's start. So a byte order mark,
//! or two files that `cat` has joined, would cost a certificate and bring no error. And their
//! errors quote the line, which is the whole key once a shell has joined the lines.

use std::io::{self, Read};

use crate::text::{invalid, read_as_utf8};

const DASHES: &str = "-----";
const BEGIN: &str = "-----BEGIN ";
const END: &str = "-----END ";

/// Reads a PEM file, and returns its sections in the form that every parser takes. It fails if any
/// section is damaged, and never quotes the file. Lines that begin with `#` are comments.
pub fn read_pem(file: impl Read) -> io::Result<String> {
    let whole = decode(file)?;
    let lines = whole.split(['\r', '\n']).map(str::trim);
    let (comments, lines): (Vec<_>, Vec<_>) = lines.partition(|line| line.starts_with('#'));
    let text = lines.join("\n");
    let mut parts = text.split(BEGIN);
    let mut before = parts.next().unwrap_or_default();
    let mut sections = String::new();
    for (number, part) in (1..).zip(parts) {
        let damaged = |problem| invalid(format!("its section {number} {problem}"));
        // Someone may have meant to turn the section off.
        if !before.rsplit('\n').next().unwrap_or_default().trim().is_empty() {
            return Err(damaged("has other text before its start"));
        }
        let (label, body, after) = split(part).map_err(damaged)?;
        sections += &format!("{BEGIN}{label}{DASHES}\n{body}\n{END}{label}{DASHES}\n");
        before = after;
    }
    let is_turned_off = |line: &&&str| line.trim_start_matches(['#', ' ']).starts_with(BEGIN);
    let starts = text.matches(BEGIN).count() + comments.iter().filter(is_turned_off).count();
    if whole.matches(END).count() > starts {
        return Err(invalid("one of its sections has lost its first line"));
    }
    Ok(sections)
}

/// It fails if a file in another encoding, or in DER, has been joined to the first.
fn decode(mut file: impl Read) -> io::Result<String> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&read_as_utf8(&bytes[..])?).into_owned();
    // UTF-16 has zeros and no narrow text, and every DER has a byte of 2.
    let narrow = String::from_utf8_lossy(&bytes);
    let is_mixed =
        narrow.contains(BEGIN) && narrow.trim_end_matches('\0').contains(['\0', '\u{2}']);
    // Each of the joined files may have had its own mark.
    let text = Some(text.replace('\u{feff}', "")).filter(|_| !is_mixed);
    text.ok_or_else(|| invalid("a part of it is binary, or in another encoding"))
}

/// A section's label, its base64, and what follows it.
fn split(part: &str) -> Result<(&str, String, &str), &'static str> {
    let is_label = |label: &str| {
        label.bytes().all(|it| it.is_ascii_uppercase() || it.is_ascii_digit() || it == b' ')
    };
    let start = part.split_once(DASHES).filter(|(label, _)| is_label(label));
    let (label, rest) = start.ok_or("has a damaged first line")?;
    let (body, after) = rest.split_once(&format!("{END}{label}{DASHES}")).ok_or("has no end")?;
    if label.ends_with(" CERTIFICATE") {
        return Err("is not a plain certificate, which `openssl x509` would write");
    }
    let body = String::from_iter(body.split_whitespace());
    if !body.bytes().all(|it| it.is_ascii_alphanumeric() || b"+/=".contains(&it)) {
        return Err("is not base64");
    }
    Ok((label, body, after))
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: &str = "-----BEGIN CERTIFICATE-----\nQUFB\n-----END CERTIFICATE-----\n";
    const SECOND: &str = "-----BEGIN PRIVATE KEY-----\nc2VjcmV0\n-----END PRIVATE KEY-----\n";

    #[test]
    fn no_way_of_saving_or_joining_files_hides_a_section() {
        let clean = format!("{FIRST}{SECOND}");
        for text in [
            format!("\u{feff}{FIRST}\u{feff}{SECOND}"),
            format!("{}{SECOND}", FIRST.trim_end()),
            format!("subject=first\n{FIRST}Bag Attributes\n{SECOND}"),
            clean.replace('\n', "\r\n"),
            clean.replace('\n', "\r"),
            clean.replace('\n', " \n    "),
            clean.replace('\n', " "),
        ] {
            assert_eq!(read_pem(text.as_bytes()).unwrap(), clean, "{text}");
        }
        let described = [b"friendlyName: Gr\xf6\xdfe\n", clean.as_bytes()].concat();
        assert_eq!(read_pem(&described[..]).unwrap(), clean);
    }

    #[test]
    fn a_section_that_is_commented_out_stays_out() {
        let every_line = String::from_iter(FIRST.lines().map(|line| format!("# {line}\n")));
        for first in [every_line, format!("#{FIRST}")] {
            assert_eq!(read_pem((first + SECOND).as_bytes()).unwrap(), SECOND);
        }
        assert!(read_pem(format!("; {FIRST}{SECOND}").as_bytes()).is_err());
    }

    #[test]
    fn a_section_that_cannot_be_found_is_not_passed_over() {
        let wide = |text: String| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
        let plain = |text: &str| text.as_bytes().to_vec();
        for parts in [
            [plain(FIRST), wide(SECOND.into())],
            [wide(format!("\u{feff}{FIRST}")), plain(&format!("{SECOND:64}"))],
            [plain(FIRST), vec![0x30, 0x82, 0x01, 0x0a, 0x02]],
            [plain(FIRST), plain(&SECOND[1..])],
            [plain(FIRST), plain(&format!("# The old one.{SECOND}"))],
        ] {
            assert!(read_pem(&parts.concat()[..]).is_err(), "{parts:?}");
        }
    }

    #[test]
    fn a_damaged_section_is_refused_and_not_quoted() {
        for second in [
            SECOND.replace('\n', "\\n"),
            SECOND.replace("KEY-----\nc2", "KEY c2"),
            SECOND.replace("PRIVATE KEY", "TRUSTED CERTIFICATE"),
            SECOND[..40].into(),
        ] {
            let error = read_pem(format!("{FIRST}{second}{FIRST}").as_bytes()).unwrap_err();
            let error = error.to_string();
            assert!(error.starts_with("its section 2 ") && !error.contains("c2Vj"), "{error}");
        }
    }
}
