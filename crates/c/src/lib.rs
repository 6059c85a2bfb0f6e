//! The library behind `include/oncue.h`.
//!
//! That header documents each function, and what its caller must see to. Pointers that it says
//! cannot be null are references and boxes here, so that little of this needs to be `unsafe`.
#![allow(unsafe_code)]

mod client;
mod service;

use std::cell::RefCell;
use std::ffi::{CStr, CString, c_char, c_void};
use std::fmt::Display;

use oncue::{Method, RawMethod};

thread_local! {
    static LAST_ERROR: RefCell<CString> = RefCell::default();
}

/// A `const char *`. Only C makes one, and the header says that it ends in a zero.
#[repr(transparent)]
#[derive(Clone, Copy)]
struct Text(*const c_char);

impl Text {
    fn read(self) -> String {
        // SAFETY: see above. It is copied before the call that it came with returns.
        let text = (!self.0.is_null()).then(|| unsafe { CStr::from_ptr(self.0) });
        text.unwrap_or_default().to_string_lossy().into()
    }
}

/// An `oncue_bytes`.
#[repr(C)]
#[derive(Clone, Copy)]
struct Bytes {
    data: *const u8,
    size: usize,
}

impl Bytes {
    fn of(bytes: &[u8]) -> Self {
        Self { data: bytes.as_ptr(), size: bytes.len() }
    }

    /// For those that have just come from C.
    fn copy(self) -> oncue::Buffer {
        if self.size == 0 {
            return oncue::Buffer::new();
        }
        // SAFETY: the caller's bytes are valid during its call.
        unsafe { std::slice::from_raw_parts(self.data, self.size) }.into()
    }
}

/// The `void *` that goes back to a callback.
#[repr(transparent)]
#[derive(Clone, Copy)]
struct Data(*mut c_void);

// SAFETY: it is never read here, and the header says that callbacks run on any thread.
unsafe impl Send for Data {}
// SAFETY: likewise.
unsafe impl Sync for Data {}

fn c_string(text: impl Display) -> CString {
    CString::new(text.to_string().replace('\0', " ")).expect("it has no zero")
}

/// Keeps an error for `oncue_error`.
fn noted<T>(result: Result<T, impl Display>) -> Option<T> {
    // The program may be calling from a destructor that runs after this one's.
    result.map_err(|error| LAST_ERROR.try_with(|last| last.replace(c_string(error)))).ok()
}

#[unsafe(no_mangle)]
extern "C" fn oncue_error() -> *const c_char {
    let unkept = c"this thread is ending, so its error was not kept";
    LAST_ERROR.try_with(|error| error.borrow().as_ptr()).unwrap_or(unkept.as_ptr())
}

#[unsafe(no_mangle)]
extern "C" fn oncue_method_read(service: Text, name: Text) -> Box<RawMethod> {
    Method::raw_read(service.read().leak(), name.read().leak()).into()
}

#[unsafe(no_mangle)]
extern "C" fn oncue_method_write(service: Text, name: Text) -> Box<RawMethod> {
    Method::raw_write(service.read().leak(), name.read().leak()).into()
}
