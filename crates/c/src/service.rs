//! Services and their requests.

use std::ffi::{CString, c_char, c_int};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use futures_channel::oneshot;
use oncue::{Attachment, Buffer, Context, Failure, RawMethod, Time};

use crate::client::{Client, Owner};
use crate::{Bytes, Data, Text, c_string, noted};

const ALREADY_RUN: &str = "this service has been run; make another with oncue_service_new";
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// An `oncue_service`.
struct Service {
    attachment: Attachment,
    owner: Owner,
    /// Until it runs.
    handlers: Mutex<Option<oncue::Service>>,
    /// Each request that C holds has a weak reference to it.
    requests: Arc<()>,
}

/// An `oncue_request`.
struct Request {
    body: Buffer,
    deadline: Time,
    /// `traceparent` and `tracestate`.
    trace: Option<[CString; 2]>,
    client: Client,
    answer: oneshot::Sender<Result<Buffer, Failure>>,
    _counted: Weak<()>,
}

type Handler = extern "C" fn(Data, Box<Request>);

#[unsafe(no_mangle)]
extern "C" fn oncue_service_new(name: Text, socket_path: Text) -> Box<Service> {
    let handlers = Some(oncue::Service::new(name.read().leak())).into();
    let attachment = Attachment::to(socket_path.read());
    Service { attachment, handlers, owner: Owner::default(), requests: Arc::default() }.into()
}

#[unsafe(no_mangle)]
extern "C" fn oncue_service_handle(
    service: &Service,
    method: &RawMethod,
    handler: Handler,
    data: Data,
) -> c_int {
    let (owner, requests) = (Owner::clone(&service.owner), Arc::clone(&service.requests));
    let start = move |context: Context, body| {
        let (answer, answered) = oneshot::channel();
        let trace = context.trace().map(|trace| [c_string(trace), c_string(trace.state())]);
        let client = Client::attached(context.client(), &owner);
        let (deadline, _counted) = (context.deadline(), Arc::downgrade(&requests));
        handler(data, Request { body, deadline, trace, client, answer, _counted }.into());
        async { answered.await.expect("C can free a request only by ending it") }
    };
    let mut handlers = service.handlers.lock().expect("nothing panics under this lock");
    *handlers = handlers.take().map(|handlers| handlers.handle_async(*method, start));
    noted(handlers.as_ref().ok_or(ALREADY_RUN)).map_or(-1, |_| 0)
}

#[unsafe(no_mangle)]
extern "C" fn oncue_service_run(service: &Service) -> c_int {
    service.owner.get_or_init(std::process::id);
    let logger = tracing_subscriber::fmt().with_ansi(false).with_writer(oncue_log::writer);
    if logger.try_init().is_ok() {
        oncue_log::start();
    }
    let handlers = service.handlers.lock().expect("nothing panics under this lock").take();
    let serve = |handlers| noted(service.attachment.serve(handlers));
    let served = noted(handlers.ok_or(ALREADY_RUN)).and_then(serve);
    // A read whose caller has gone is dropped here, but C still has it, and may be using its state.
    while served.is_some() && Arc::weak_count(&service.requests) > 0 {
        std::thread::sleep(POLL_INTERVAL);
    }
    oncue_log::flush();
    served.map_or(-1, |()| 0)
}

#[unsafe(no_mangle)]
extern "C" fn oncue_service_stop(service: &Service) {
    service.attachment.stop();
}

#[unsafe(no_mangle)]
extern "C" fn oncue_service_client(service: &Service) -> Box<Client> {
    Client::attached(service.attachment.client(), &service.owner).into()
}

#[unsafe(no_mangle)]
extern "C" fn oncue_service_free(_: Option<Box<Service>>) {}

#[unsafe(no_mangle)]
extern "C" fn oncue_request_body(request: &Request) -> Bytes {
    Bytes::of(&request.body)
}

#[unsafe(no_mangle)]
extern "C" fn oncue_request_time_left_us(request: &Request) -> u64 {
    (request.deadline - oncue::now()).as_micros() as u64
}

#[unsafe(no_mangle)]
extern "C" fn oncue_request_traceparent(request: &Request) -> *const c_char {
    request.trace.as_ref().map_or(std::ptr::null(), |[parent, _]| parent.as_ptr())
}

#[unsafe(no_mangle)]
extern "C" fn oncue_request_tracestate(request: &Request) -> *const c_char {
    request.trace.as_ref().map_or(std::ptr::null(), |[_, state]| state.as_ptr())
}

#[unsafe(no_mangle)]
extern "C" fn oncue_request_client(request: &Request) -> &Client {
    &request.client
}

/// The request is a pointer at first, since `response` may be its own body.
#[unsafe(no_mangle)]
unsafe extern "C" fn oncue_respond(request: *mut Request, response: Bytes) {
    let response = response.copy();
    // SAFETY: a handler was given it as a box, and ends it once.
    let _ = unsafe { Box::from_raw(request) }.answer.send(Ok(response));
}

#[unsafe(no_mangle)]
extern "C" fn oncue_fail(request: Box<Request>, message: Text) {
    let _ = request.answer.send(Err(Failure::Error(message.read())));
}

#[unsafe(no_mangle)]
extern "C" fn oncue_decline(request: Box<Request>) {
    let _ = request.answer.send(Err(Failure::Busy));
}
