//! The replies to meta commands: a code, the fields that were asked for, and maybe a value.

use oncue_cache::{Change, Reply, Ttl};

use super::{put_line, put_number, put_written};
use crate::parser::{Echo, Field};
use crate::step::{Answer, Hit};

/// What the fields can show of a value.
#[derive(Clone, Copy, Default)]
struct Facts {
    cas: u64,
    flags: u32,
    value_bytes: usize,
    /// From before the request.
    ttl_s: Option<u32>,
    is_new: bool,
}

pub(super) fn put(output: &mut Vec<u8>, echo: &Echo, answer: &Answer) {
    let (code, facts) = match *answer {
        Answer::Found(ref hit) => return put_hit(output, echo, hit),
        Answer::Missing if echo.is_quiet => return,
        Answer::Written(Reply::Stored { .. } | Reply::Deleted | Reply::Counted { .. })
            if echo.is_quiet =>
        {
            return;
        }
        Answer::Written(Reply::Counted { number, cas, old_ttl_s, is_new }) => {
            let facts = Facts { cas, ttl_s: old_ttl_s, is_new, ..Facts::default() };
            return put_found(output, echo, (facts, number.to_string().as_bytes()), &[]);
        }
        Answer::Missing => ("EN", None),
        Answer::Written(Reply::Stored { cas }) => ("HD", Some(Facts { cas, ..Facts::default() })),
        Answer::Written(Reply::Deleted) => ("HD", None),
        Answer::Written(Reply::NotStored) => ("NS", None),
        Answer::Written(Reply::Exists) => ("EX", None),
        Answer::Written(Reply::NotFound) => ("NF", None),
        Answer::Written(error) => return put_written(output, error),
    };
    output.extend_from_slice(code.as_bytes());
    put_fields(output, echo, facts);
    put_line(output, "");
}

fn put_hit(output: &mut Vec<u8>, echo: &Echo, Hit { entry, has_won, is_new, .. }: &Hit) {
    let (cas, flags, value_bytes) = (entry.cas, entry.flags, entry.value.len());
    let facts = Facts { cas, flags, value_bytes, ttl_s: entry.ttl_s, is_new: *is_new };
    let marks = [(entry.marks.is_claimed, b" Z"), (entry.marks.is_stale, b" X"), (*has_won, b" W")];
    put_found(output, echo, (facts, &entry.value), &marks);
}

fn put_found(
    output: &mut Vec<u8>,
    echo: &Echo,
    (facts, value): (Facts, &[u8]),
    marks: &[(bool, &[u8; 2])],
) {
    if echo.with_value {
        put_number(output, "VA ", value.len() as u64);
    } else {
        output.extend_from_slice(b"HD");
    }
    put_fields(output, echo, Some(facts));
    output.extend(marks.iter().filter(|(is_set, _)| *is_set).flat_map(|(_, mark)| *mark));
    put_line(output, "");
    if echo.with_value {
        put_line(output, value);
    }
}

fn put_fields(output: &mut Vec<u8>, echo: &Echo, mut facts: Option<Facts>) {
    if let Some(Facts { cas, .. }) = facts.as_mut().filter(|_| echo.has_short_version) {
        *cas = Change::short_version(*cas).into();
    }
    echo.fields.iter().for_each(|field| put_field(output, field, facts));
}

fn put_field(output: &mut Vec<u8>, field: &Field, facts: Option<Facts>) {
    match (field, facts) {
        (Field::Text(text), _) => output.extend_from_slice(text),
        (Field::StoredCas, None) => put_number(output, " c", 0),
        (_, None) => {}
        (Field::Cas | Field::StoredCas, Some(facts)) => put_number(output, " c", facts.cas),
        (Field::Flags, Some(facts)) => put_number(output, " f", facts.flags.into()),
        (Field::Size, Some(facts)) => put_number(output, " s", facts.value_bytes as u64),
        (Field::Ttl(given), Some(facts)) => {
            let in_seconds = |ttl: Ttl| ttl.map(|ttl| ttl.as_millis().div_ceil(1000) as u64);
            let given = if facts.is_new { given.if_new } else { given.if_found };
            match given.map_or(facts.ttl_s.map(u64::from), in_seconds) {
                Some(seconds) => put_number(output, " t", seconds),
                None => output.extend_from_slice(b" t-1"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use futures_lite::stream;
    use oncue::{Outcome, Time};
    use oncue_cache::{Entry, Portion, Value, Write};
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;
    use crate::{Call, Limits, Portions, Store, serve_one};

    /// It is 6 in 32 bits.
    const VERSION: u64 = (1 << 32) + 5;

    /// Its one value has [`VERSION`]. It says whether it takes short ones.
    #[derive(Clone)]
    struct Old(bool);

    impl Store for Old {
        fn shards(&self) -> usize {
            1
        }

        fn has_short_versions(&self) -> bool {
            self.0
        }

        fn write_by(&self, _: Time, _: usize, write: Write) -> Call<Outcome<Reply>> {
            let [wide, mut short] = [VERSION, 6].map(|cas| Change::Cas(Value::default(), cas));
            short.take_version_for_short();
            let matches = [wide, short].contains(&write.change);
            let reply = if matches { Reply::Stored { cas: VERSION } } else { Reply::Exists };
            Box::pin(async move { Outcome::Response(Ok(reply)) })
        }

        fn read_by(&self, _: Time, _: Vec<Bytes>) -> Portions {
            let entries = vec![Some(Entry { cas: VERSION, ..Entry::default() })];
            let outcome = Outcome::Response(Ok(entries));
            Box::pin(stream::once(Portion { indexes: vec![0], outcome }))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_meta_commands_have_versions_of_32_bits_and_only_from_format_14() {
        let text = format!("VALUE k 0 0 {VERSION}\r\n\r\nEND\r\nEXISTS\r\n");
        for (is_short, meta) in
            [(true, "HD c6\r\nHD c6\r\n".into()), (false, format!("HD c{VERSION}\r\nEX c0\r\n"))]
        {
            let ((mut client, stream), mut replies) = (duplex(1 << 10), String::new());
            tokio::spawn(serve_one(stream, Old(is_short), Limits::default()));
            let requests = "mg k c\r\nms k 0 C6 c\r\n\r\ngets k\r\ncas k 0 0 0 6\r\n\r\nquit\r\n";
            client.write_all(requests.as_bytes()).await.unwrap();
            client.read_to_string(&mut replies).await.unwrap();
            assert_eq!(replies, meta + &text);
        }
    }
}
