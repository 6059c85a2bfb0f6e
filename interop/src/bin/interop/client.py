"""Runs one case from grpcio: client.py CASE ADDRESS [AUTHORITY.pem], beside descriptors.bin."""

import queue
import sys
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
LARGE_REQUEST = SimpleRequest(response_size=314159, payload={"body": bytes(271828)})
LARGE_RESPONSE = SimpleResponse(payload={"body": bytes(314159)})


def method(kind, path, request=Empty, response=Empty):
    return kind(f"/grpc.testing.{path}", request.SerializeToString, response.FromString)


def unary_call(channel):
    return method(channel.unary_unary, "TestService/UnaryCall", SimpleRequest, SimpleResponse)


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


def empty_unary(channel):
    assert method(channel.unary_unary, "TestService/EmptyCall")(Empty()) == Empty()


def large_unary(channel):
    assert unary_call(channel)(LARGE_REQUEST) == LARGE_RESPONSE


def custom_metadata(channel):
    metadata = [ECHO_INITIAL, ECHO_TRAILING]
    response, call = unary_call(channel).with_call(LARGE_REQUEST, metadata=metadata)
    assert response == LARGE_RESPONSE
    for received, wanted in [
        (call.initial_metadata(), ECHO_INITIAL),
        (call.trailing_metadata(), ECHO_TRAILING),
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


def streaming_is_unimplemented(channel):
    endless = queue.Queue()
    endless.put(Empty())
    call = method(channel.stream_stream, "TestService/FullDuplexCall")
    details = failure(lambda: next(call(iter(endless.get, None))), grpc.StatusCode.UNIMPLEMENTED)
    endless.put(None)
    assert "streaming method" in details, details


def connect(address, authority=None):
    options = [("grpc.enable_http_proxy", 0)]
    if authority is None:
        return grpc.insecure_channel(address, options)
    credentials = grpc.ssl_channel_credentials(Path(authority).read_bytes())
    return grpc.secure_channel(address, credentials, options)


with connect(*sys.argv[2:]) as connection:
    globals()[sys.argv[1]](connection)
