//! A service as its own process. `docs/attached.md` says how to run it.

use oncue::{Attachment, Method, Service};

const GREET: Method<String, String> = Method::read("hello", "greet");

fn main() -> Result<(), oncue::Error> {
    let hello = Service::new("hello").handle(GREET, |_, name| Ok(format!("Hello, {name}!")));
    Attachment::to("attach.sock").serve(hello)
}
