"""A proxy that refuses what recent releases of etcd refuse a user who is not root.

It is given its own address and etcd's.
"""
import sys
from concurrent.futures import ThreadPoolExecutor

import grpc

ROOTS_OWN = "/etcdserverpb.KV/Compact", "/etcdserverpb.Maintenance/Status"
etcd = grpc.insecure_channel(sys.argv[2])


class Proxy(grpc.GenericRpcHandler):
    def service(self, call):
        def relay(requests, context):
            if call.method in ROOTS_OWN:
                context.abort(grpc.StatusCode.PERMISSION_DENIED, "etcdserver: permission denied")
            try:
                yield from etcd.stream_stream(call.method)(requests)
            except grpc.RpcError as error:
                context.abort(error.code(), error.details())

        return grpc.stream_stream_rpc_method_handler(relay)


server = grpc.server(ThreadPoolExecutor(32), [Proxy()])
server.add_insecure_port(sys.argv[1])
server.start()
server.wait_for_termination()
