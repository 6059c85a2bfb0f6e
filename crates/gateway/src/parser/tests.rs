use oncue_cache::{Change, Value};
use proptest::prelude::*;

use super::*;

const NOW: Duration = Duration::from_secs(1_800_000_000);

fn parse_in_pieces(bytes: &[u8], piece_bytes: usize) -> Vec<Request> {
    let (mut parser, mut input, mut requests) = (Parser::default(), BytesMut::new(), Vec::new());
    for piece in bytes.chunks(piece_bytes) {
        input.extend_from_slice(piece);
        while let Some(request) = parser.next(&mut input, NOW) {
            requests.push(request);
            if requests.last().unwrap().command == Command::Quit {
                return requests;
            }
        }
        assert!(input.len() <= BUFFERED_BYTES_MAX);
    }
    requests
}

fn commands(text: &str) -> Vec<Command> {
    parse_in_pieces(text.as_bytes(), 4096).into_iter().map(|request| request.command).collect()
}

fn write(key: &str, change: Change) -> Command {
    Command::Write(Write { key: key.into(), change })
}

#[test]
fn a_value_may_hold_line_ends() {
    let value = Value { bytes: b"a\r\nb".into(), flags: 7, ttl: Some(Duration::from_secs(60)) };
    let command = write("k", Change::Cas(value, 99));
    let requests = parse_in_pieces(b"cas k 7 60 4 99 noreply\r\na\r\nb\r\n", 1);
    assert_eq!(requests, [Request { command, noreply: true, frame: None }]);
}

#[test]
fn noreply_is_also_a_key() {
    let requests = parse_in_pieces(b"get noreply\r\ndelete noreply\n", 1);
    assert_eq!(
        requests[0].command,
        Command::Get { keys: Keys::parse(b" noreply").unwrap(), with_cas: false, touch: None }
    );
    assert_eq!(requests[1], write("noreply", Change::Delete).into());
}

#[test]
fn expiry_is_never_relative_absolute_or_past() {
    let cases = [
        (0, None),
        (2_592_000, Some(2_592_000)),
        (2_592_001, Some(0)),
        (1_800_000_005, Some(5)),
        (-1, Some(0)),
    ];
    for (expiry, seconds) in cases {
        let expected = write("k", Change::Touch(seconds.map(Duration::from_secs)));
        assert_eq!(commands(&format!("touch k {expiry}\r\n")), [expected]);
    }
}

#[test]
fn no_part_of_a_rejected_request_runs_and_the_next_one_does() {
    let huge = "flush_all\r\n".repeat(300_000);
    let cases = [
        (format!("set k 0 0 {}\r\n{huge}\r\n", huge.len()), Rejection::TooLarge),
        (format!("set {} 0 0 9\r\nflush_all\r\n", "k".repeat(251)), Rejection::BadFormat),
        ("set k -1 0 9\r\nflush_all\r\n".into(), Rejection::BadFormat),
        (
            format!("get{}flush_all\r\n", " ".repeat(3 * LINE_BYTES_MAX)),
            Rejection::LineTooLong(LINE_BYTES_MAX),
        ),
        ("ms k 9 z\r\nflush_all\r\n".into(), Rejection::UnknownFlag),
        (format!("ms k {}\r\n{huge}\r\n", huge.len()), Rejection::TooLarge),
        ("incr k 18446744073709551616\r\n".into(), Rejection::BadDelta),
        ("get\r\n".into(), Rejection::Unknown),
        ("\r\n".into(), Rejection::Unknown),
    ];
    for (text, why) in cases {
        assert_eq!(commands(&(text + "version\r\n")), [Command::Rejected(why), Command::Version]);
    }
}

#[test]
fn nothing_runs_after_input_whose_end_cannot_be_told() {
    let long_set = format!("set {} 0 0 9", "k".repeat(LINE_BYTES_MAX));
    for start in [b"POST / HTTP/1.1\r\n", &b"\r\n\x80\x01\0\x01"[..], long_set.as_bytes()] {
        let requests = parse_in_pieces(&[start, b"\r\nflush_all\r\n"].concat(), 4096);
        let (last, earlier) = requests.split_last().unwrap();
        assert_eq!(last.command, Command::Quit);
        assert!(earlier.iter().all(|request| matches!(request.command, Command::Rejected(_))));
    }
}

#[test]
fn no_value_runs_after_a_line_that_hides_or_misstates_its_length() {
    let long_key = format!("ms a 0{} 13", " b".repeat(40));
    let cases = [
        ("set my key 0 0 13", Rejection::Unknown),
        ("set my key 0 0 13 noreply", Rejection::Unknown),
        ("set  0 0 13", Rejection::Unknown),
        ("set k 0 0 13 0", Rejection::Unknown),
        ("cas k 0 0 13", Rejection::Unknown),
        ("SET k 0 0 13", Rejection::Unknown),
        ("set\tk 0 0 13", Rejection::Unknown),
        ("set k 0 0 -1", Rejection::BadFormat),
        ("ms", Rejection::Unknown),
        ("ms  13", Rejection::BadFormat),
        ("ms my key 13", Rejection::BadFormat),
        // Here the key's second word passes for a length, and the value does have a line end there.
        ("ms page 2 13", Rejection::BadFormat),
        (&long_key, Rejection::BadFormat),
        // As from a client that counts characters and not bytes.
        ("set k 0 0 1", Rejection::BadChunk),
        ("set k 0 x 1", Rejection::BadFormat),
    ];
    for (line, why) in cases {
        let parsed = commands(&format!("{line}\r\nxx\r\nflush_all\r\n"));
        assert_eq!(parsed, [Command::Rejected(why), Command::Quit], "{line}");
    }
}

#[test]
fn the_rest_of_an_abandoned_request_is_skipped() {
    let cases = [
        ("set k 0 0 12\r\nx", "\r\nflush_all\r\n", Rejection::NoRoomForValue),
        ("get a b ", "flush_all\r\n", Rejection::NoRoomForLine),
    ];
    for (start, rest, why) in cases {
        let (mut parser, mut input) = (Parser::default(), BytesMut::from(start));
        assert_eq!(parser.next(&mut input, NOW), None);
        assert_eq!(parser.abandon(&input), why.into());
        input.extend_from_slice(format!("{rest}stats\r\n").as_bytes());
        assert_eq!(parser.next(&mut input, NOW).unwrap().command, Command::Stats(Topic::General));
    }
}

#[test]
fn the_largest_value_is_taken() {
    let bytes = "v".repeat(VALUE_BYTES_MAX);
    let parsed = commands(&format!("append k 0 0 {VALUE_BYTES_MAX}\r\n{bytes}\r\n"));
    assert!(parsed == [write("k", Change::Append(bytes.into()))]);
}

fn nearly_commands() -> impl Strategy<Value = Vec<u8>> {
    let name = "get|gets|gat|set|append|cas|incr|delete|touch|flush_all|verbosity|quit|m[gsdan]";
    let word = "k|0|1|2|-1|noreply|18446744073709551615|[bckqtvI]|[CMNORT][1A]";
    let pattern = format!("(({name})( ({word})){{0,6}}\r?\n|(?s-u:.){{0,3}}(\r\n)?){{0,20}}");
    proptest::string::bytes_regex(&pattern).unwrap()
}

proptest! {
    #[test]
    fn how_the_bytes_are_split_changes_nothing(bytes in nearly_commands(), piece_bytes in 1..9usize) {
        prop_assert_eq!(parse_in_pieces(&bytes, piece_bytes), parse_in_pieces(&bytes, usize::MAX));
    }
}

#[test]
fn keys_are_counted_and_checked_wherever_they_lie_and_however_they_are_padded() {
    for (before, gap, after) in (1..=250).flat_map(|it| [(it, " ", ""), (it, "   ", " ")]) {
        let parse = |length| {
            let text = format!(" {}{gap}{} z{after}", "a".repeat(before), "k".repeat(length));
            Keys::parse(text.as_bytes())
        };
        assert_eq!(parse(251), Err(Rejection::BadFormat));
        let keys = parse(250).unwrap();
        assert_eq!((keys.count(), keys.bytes()), (3, before + 254));
        let expected = ["a".repeat(before), "k".repeat(250), "z".into()];
        assert_eq!(Vec::from_iter(keys.iter_shared()), expected);
    }
}

#[test]
fn half_a_read_is_told_from_half_a_write() {
    assert!(
        ["s", " set k", "m", "ma ", "flush_all"].iter().all(|it| line::may_be_write(it.as_bytes()))
    );
    assert!(
        !["g", "get a", "mg k", "mn\r", "st"].iter().any(|it| line::may_be_write(it.as_bytes()))
    );
    let is_write = [0x11, 0x01, 0x0d].map(|opcode| binary::may_be_quiet_change(&[0x80, opcode]));
    assert_eq!(is_write, [true, false, false]);
}
