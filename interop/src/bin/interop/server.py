"""The specification's server, on grpcio, beside descriptors.bin. It ends with its standard input."""

import sys
from collections.abc import Iterator
from concurrent import futures
from pathlib import Path
from typing import Any

import grpc
from google.protobuf import descriptor_pb2, message_factory

ECHO_INITIAL = "x-grpc-test-echo-initial"
ECHO_TRAILING = "x-grpc-test-echo-trailing-bin"

descriptors = descriptor_pb2.FileDescriptorSet.FromString(Path("descriptors.bin").read_bytes())
messages = message_factory.GetMessages(descriptors.file)


def make(name: str, **fields: Any) -> Any:
    return messages[f"grpc.testing.{name}"](**fields)


def echo_metadata(context: Any) -> None:
    metadata = context.invocation_metadata()
    if initial := [it for it in metadata if it.key == ECHO_INITIAL]:
        context.send_initial_metadata(initial)
    context.set_trailing_metadata([it for it in metadata if it.key == ECHO_TRAILING])


def echo_status(request: Any, context: Any) -> None:
    if request.HasField("response_status"):
        wanted = request.response_status
        code = next(it for it in grpc.StatusCode if it.value[0] == wanted.code)
        context.abort(code, wanted.message)


def unary(request: Any, context: Any) -> Any:
    echo_metadata(context)
    echo_status(request, context)
    return make("SimpleResponse", payload={"body": bytes(request.response_size)})


def streaming_input(requests: Iterator[Any], _: Any) -> Any:
    size = sum(len(it.payload.body) for it in requests)
    return make("StreamingInputCallResponse", aggregated_payload_size=size)


def streaming_output(request: Any, context: Any) -> Iterator[Any]:
    echo_status(request, context)
    for parameters in request.response_parameters:
        yield make("StreamingOutputCallResponse", payload={"body": bytes(parameters.size)})


def full_duplex(requests: Iterator[Any], context: Any) -> Iterator[Any]:
    echo_metadata(context)
    for request in requests:
        yield from streaming_output(request, context)


def codec(request: str) -> tuple[Any, Any]:
    return messages[f"grpc.testing.{request}"].FromString, lambda it: it.SerializeToString()


output = codec("StreamingOutputCallRequest")
methods = {
    "EmptyCall": grpc.unary_unary_rpc_method_handler(lambda it, _: it, *codec("Empty")),
    "UnaryCall": grpc.unary_unary_rpc_method_handler(unary, *codec("SimpleRequest")),
    "StreamingInputCall": grpc.stream_unary_rpc_method_handler(
        streaming_input, *codec("StreamingInputCallRequest")
    ),
    "StreamingOutputCall": grpc.unary_stream_rpc_method_handler(streaming_output, *output),
    "FullDuplexCall": grpc.stream_stream_rpc_method_handler(full_duplex, *output),
}
handler = grpc.method_handlers_generic_handler("grpc.testing.TestService", methods)
server = grpc.server(futures.ThreadPoolExecutor(16), [handler])
port = server.add_insecure_port("127.0.0.1:0")
server.start()
print(f"listening on 127.0.0.1:{port}", flush=True)
sys.stdin.read()
