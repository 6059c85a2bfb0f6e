//! What rides at the end of a request: a trace context, the part that it is for, or both. The last
//! byte says which.

use crate::{Buffer, Part, Trace};

const HAS_TRACE: u8 = 1;
const HAS_PART: u8 = 2;

/// The most that follows a trace context. It does not count against the limit on a request.
pub(crate) const AFTER_TRACE_BYTES_MAX: usize = oncue_proto::TRAILER_ROOM_BYTES;

/// Says whether anything was added.
#[inline]
pub(crate) fn append(request: &mut Buffer, trace: Option<&Trace>, part: Option<Part>) -> bool {
    let mut contents = 0;
    if trace.is_some_and(|it| it.append_to(request)) {
        contents |= HAS_TRACE;
    }
    if let Some(part) = part {
        part.append_to(request);
        contents |= HAS_PART;
    }
    if contents != 0 {
        request.extend_from_slice(&[contents]);
    }
    contents != 0
}

/// Takes it off a request. `None` if it is malformed, or has contents of unknown length.
pub(crate) fn split(request: &mut Buffer) -> Option<(Option<Trace>, Option<Part>)> {
    let contents = *request.last().filter(|&it| it & !(HAS_TRACE | HAS_PART) == 0)?;
    request.truncate(request.len() - 1);
    let part = if contents & HAS_PART != 0 { Some(Part::split_from(request)?) } else { None };
    let trace = if contents & HAS_TRACE != 0 { Some(Trace::split_from(request)?) } else { None };
    Some((trace, part))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trailer_comes_off_whole_and_a_cut_one_does_not_panic() {
        let (trace, part) =
            (Some(Trace::new(1, 2, 3)), Some(Part::new("leaf", 4, 3).after_changes(7)));
        for (trace, part) in [(trace.clone(), part), (trace, None), (None, part)] {
            let mut request = Buffer::from(&b"body"[..]);
            assert!(append(&mut request, trace.as_ref(), part));
            assert!(trace.is_some() || request.len() == 4 + AFTER_TRACE_BYTES_MAX);
            for start in 5..request.len() {
                assert_eq!(split(&mut request[start..].into()), None);
            }
            assert_eq!((split(&mut request), &request[..]), (Some((trace, part)), &b"body"[..]));
        }
    }
}
