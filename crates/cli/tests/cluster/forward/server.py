"""A stock grpcio server of notes.Notes: server.py ADDRESS WORKERS FOLDER [health].

Each call's text is added to FOLDER/ran before it is obeyed. With `health` it has gRPC's health
service, which fails while FOLDER/unwell exists.
"""

import ctypes
import os
import signal
import sys
import threading
import time
from concurrent import futures
from pathlib import Path

import grpc
from google.protobuf.wrappers_pb2 import BytesValue as Note

address, workers, folder = sys.argv[1], int(sys.argv[2]), Path(sys.argv[3])
ran = os.open(folder / "ran", os.O_WRONLY | os.O_APPEND | os.O_CREAT)


def obey(note, context):
    os.write(ran, note.value[:100] + b"\n")
    verb, number = note.value.decode().split()[:2]
    if verb == "sleep":
        time.sleep(int(number) / 1000)
    elif verb == "hold-the-gil":
        ctypes.PyDLL(None).sleep(int(number))
    elif verb == "fail":
        context.abort(next(it for it in grpc.StatusCode if it.value[0] == int(number)), "as told")
    elif verb == "grow":
        return Note(value=bytes(int(number)))
    elif verb == "who":
        return Note(value=address.encode())
    elif verb == "reflect":
        seen = [(f"seen-{key}", value) for key, value in context.invocation_metadata()]
        context.send_initial_metadata(seen)
        context.set_trailing_metadata([("left-ms", str(int(1000 * context.time_remaining())))])
    elif verb == "wait":
        ended = threading.Event()
        if context.add_callback(ended.set):
            ended.wait()
        os.write(ran, b"ended\n")
    return note


def chat(notes, context):
    said = [obey(note, context).value for note in notes]
    if said and said[0].startswith(b"upload"):
        # The loop may have ended for a cancellation, which this read then raises.
        next(notes, None)
        os.write(ran, b"saved " + said[0] + b"\n")
    elif said and said[0].startswith(b"trusted"):
        os.write(ran, b"saved " + said[0] + b"\n")
    yield Note(value=b" ".join(said))


def follow(note, context):
    count, size = map(int, obey(note, context).value.split()[1:3])
    for number in range(count):
        yield Note(value=b"%b %d %b" % (note.value, number, b"x" * size))


# Streams take no slots, so they have threads of their own.
chat.experimental_thread_pool = follow.experimental_thread_pool = futures.ThreadPoolExecutor(16)


def check(request, context):
    if request:
        context.abort(grpc.StatusCode.NOT_FOUND, "it reports only on the whole server")
    return b"\x08\x02" if (folder / "unwell").exists() else b"\x08\x01"


codec = (Note.FromString, Note.SerializeToString)
methods = dict.fromkeys(["Get", "Peek", "Put"], grpc.unary_unary_rpc_method_handler(obey, *codec))
methods["Chat"] = grpc.stream_stream_rpc_method_handler(chat, *codec)
methods["Follow"] = grpc.unary_stream_rpc_method_handler(follow, *codec)
services = {"notes.Notes": methods}
if "health" in sys.argv[4:]:
    services["grpc.health.v1.Health"] = {"Check": grpc.unary_unary_rpc_method_handler(check)}
handlers = [grpc.method_handlers_generic_handler(*service) for service in services.items()]
server = grpc.server(futures.ThreadPoolExecutor(workers), handlers)
server.add_insecure_port(address)
server.start()
signal.signal(signal.SIGTERM, lambda *_: server.stop(10))
server.wait_for_termination()
