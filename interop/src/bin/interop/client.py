"""Runs one case from grpcio: client.py CASE ADDRESS [AUTHORITY.pem], beside descriptors.bin."""

import queue
import sys
from contextlib import contextmanager
from pathlib import Path

import grpc
from google.protobuf import descriptor_pb2, message_factory

ECHO_INITIAL = ("x-grpc-test-echo-initial", "test_initial_metadata_value")
ECHO_TRAILING = ("x-grpc-test-echo-trailing-bin", b"\xab\xab\xab")
SPECIAL_MESSAGE = "\t\ntest with whitespace\r\nand Unicode BMP \u263a and non-BMP \U0001f608\t\n"

descriptors = descriptor_pb2.FileDescriptorSet.FromString(Path("descriptors.bin").read_bytes())
messages = message_factory.GetMessages(descriptors.file)
Empty, SimpleRequest, SimpleResponse = (
    messages[f"grpc.testing.{name}"] for name in ("Empty", "SimpleRequest", "SimpleResponse")
)
InputRequest, InputResponse, OutputRequest, OutputResponse = (
    messages[f"grpc.testing.Streaming{way}Call{part}"]
    for way in ("Input", "Output")
    for part in ("Request", "Response")
)
REQUEST_SIZES, RESPONSE_SIZES = [27182, 8, 1828, 45904], [31415, 9, 2653, 58979]
LARGE_REQUEST = SimpleRequest(response_size=314159, payload={"body": bytes(271828)})
LARGE_RESPONSE = SimpleResponse(payload={"body": bytes(314159)})


def method(kind, path, request=Empty, response=Empty):
    return kind(f"/grpc.testing.{path}", request.SerializeToString, response.FromString)


def unary_call(channel):
    return method(channel.unary_unary, "TestService/UnaryCall", SimpleRequest, SimpleResponse)


def streaming_input(channel):
    path = "TestService/StreamingInputCall"
    return method(channel.stream_unary, path, InputRequest, InputResponse)


def full_duplex(channel):
    path = "TestService/FullDuplexCall"
    return method(channel.stream_stream, path, OutputRequest, OutputResponse)


def ask(request_size, response_size):
    parameters, payload = [{"size": response_size}], {"body": bytes(request_size)}
    return OutputRequest(response_parameters=parameters, payload=payload)


def output(size):
    return OutputResponse(payload={"body": bytes(size)})


@contextmanager
def feed():
    """Gives a function that sends a request, and the requests, which end with the block."""
    requests = queue.Queue()
    try:
        yield requests.put, iter(requests.get, None)
    finally:
        requests.put(None)


def failure(call, code):
    try:
        call()
    except grpc.RpcError as error:
        assert error.code() == code, error
        return error.details()
    raise AssertionError(f"wanted {code}, and the call succeeded")


def echo_status(channel, message):
    request = SimpleRequest(response_status={"code": 2, "message": message})
    details = failure(lambda: unary_call(channel)(request), grpc.StatusCode.UNKNOWN)
    assert details == message, details
    call = full_duplex(channel)(iter([OutputRequest(response_status=request.response_status)]))
    assert failure(lambda: list(call), grpc.StatusCode.UNKNOWN) == message


def empty_unary(channel):
    assert method(channel.unary_unary, "TestService/EmptyCall")(Empty()) == Empty()


def large_unary(channel):
    assert unary_call(channel)(LARGE_REQUEST) == LARGE_RESPONSE


def custom_metadata(channel):
    metadata = [ECHO_INITIAL, ECHO_TRAILING]
    response, call = unary_call(channel).with_call(LARGE_REQUEST, metadata=metadata)
    assert response == LARGE_RESPONSE
    stream = full_duplex(channel)(iter([ask(271828, 314159)]), metadata=metadata)
    assert list(stream) == [output(314159)]
    for received, wanted in [
        (call.initial_metadata(), ECHO_INITIAL),
        (call.trailing_metadata(), ECHO_TRAILING),
        (stream.initial_metadata(), ECHO_INITIAL),
        (stream.trailing_metadata(), ECHO_TRAILING),
    ]:
        assert [tuple(it) for it in received if tuple(it) in metadata] == [wanted], received


def status_code_and_message(channel):
    echo_status(channel, "test status message")


def special_status_message(channel):
    echo_status(channel, SPECIAL_MESSAGE)


def unimplemented_method(channel):
    call = method(channel.unary_unary, "TestService/UnimplementedCall")
    failure(lambda: call(Empty()), grpc.StatusCode.UNIMPLEMENTED)


def unimplemented_service(channel):
    call = method(channel.unary_unary, "UnimplementedService/UnimplementedCall")
    failure(lambda: call(Empty()), grpc.StatusCode.UNIMPLEMENTED)


def client_streaming(channel):
    requests = [InputRequest(payload={"body": bytes(size)}) for size in REQUEST_SIZES]
    assert streaming_input(channel)(iter(requests)).aggregated_payload_size == 74922


def server_streaming(channel):
    path = "TestService/StreamingOutputCall"
    call = method(channel.unary_stream, path, OutputRequest, OutputResponse)
    request = OutputRequest(response_parameters=[{"size": size} for size in RESPONSE_SIZES])
    assert list(call(request)) == [output(size) for size in RESPONSE_SIZES]


def ping_pong(channel):
    with feed() as (put, requests):
        call = full_duplex(channel)(requests)
        for request_size, response_size in zip(REQUEST_SIZES, RESPONSE_SIZES, strict=True):
            put(ask(request_size, response_size))
            assert next(call) == output(response_size)
    assert list(call) == []


def empty_stream(channel):
    assert list(full_duplex(channel)(iter([]))) == []


def cancel_after_begin(channel):
    with feed() as (_, requests):
        call = streaming_input(channel).future(requests)
        call.cancel()
        assert call.code() == grpc.StatusCode.CANCELLED


def cancel_after_first_response(channel):
    with feed() as (put, requests):
        call = full_duplex(channel)(requests)
        put(ask(27182, 31415))
        assert next(call) == output(31415)
        call.cancel()
        failure(lambda: next(call), grpc.StatusCode.CANCELLED)


def timeout_on_sleeping_server(channel):
    # The specification's millisecond is over before a connection is, so a longer one follows.
    for timeout in [0.001, 0.5]:
        with feed() as (put, requests):
            call = full_duplex(channel)(requests, timeout)
            put(OutputRequest(payload={"body": bytes(27182)}))
            failure(call.__next__, grpc.StatusCode.DEADLINE_EXCEEDED)


def connect(address, authority=None):
    options = [("grpc.enable_http_proxy", 0)]
    if authority is None:
        return grpc.insecure_channel(address, options)
    credentials = grpc.ssl_channel_credentials(Path(authority).read_bytes())
    return grpc.secure_channel(address, credentials, options)


with connect(*sys.argv[2:]) as connection:
    globals()[sys.argv[1]](connection)
