"""A stock gRPC server, which knows nothing of oncue: ranker.py ADDRESS EXTRA_MS."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from feed_pb2 import Candidates, PostList
from feed_pb2_grpc import RankServicer, add_RankServicer_to_server

address, extra_seconds = sys.argv[1], float(sys.argv[2]) / 1000


class Rank(RankServicer):
    def Best(self, request: Candidates, context: grpc.ServicerContext) -> PostList:
        if extra_seconds:
            time.sleep(extra_seconds)  # Stands for a larger model.
        posts, features = request.posts, request.features
        order = sorted(range(len(posts)), key=lambda at: sum(features[64 * at : 64 * at + 64]))
        return PostList(posts=[posts[at] for at in order[-5:]])


server = grpc.server(ThreadPoolExecutor(1))
add_RankServicer_to_server(Rank(), server)
server.add_insecure_port(address)
server.start()
server.wait_for_termination()
