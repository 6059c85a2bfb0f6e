"""Builds feeds at a fixed rate: builder.py oncue|grpc IP RATE SECONDS TIMEOUT_MS.

A feed reads 142 friends' profiles and lists of posts, and then has 16 parts of those ranked. It
sends each round as one page, or else as a memcached `get` and many gRPC calls. `None` stands for an
answer that did not come.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from feed_pb2 import Author, Candidates, PostList
from feed_pb2_grpc import PostsStub, RankStub
from oncue_page_pb2 import Page
from oncue_page_pb2_grpc import PagesStub
from pymemcache import PooledClient

USERS, FRIENDS, PARTS, SHARDS = 5000, 142, 16, 4
OK, NOT_FOUND = 0, 5

Profiles = list[bytes | None]
Lists = list[PostList | None]


class ByPages:
    def __init__(self, ip: str) -> None:
        self.pages = PagesStub(grpc.insecure_channel(f"{ip}:7100"))

    def gather(self, view: int, friends: list[int], timeout: float) -> tuple[Profiles, Lists]:
        page = Page(view=view)
        for user in friends:
            page.reads.add(key=b"user:%d" % user)
            request = Author(user=user).SerializeToString()
            call = page.calls.add(method="/feed.Posts/Recent", request=request)
            call.shard.number, call.shard.count = user % SHARDS, SHARDS
        return self.send(page, timeout)

    def rank(self, view: int, parts: list[Candidates], timeout: float) -> Lists:
        page = Page(view=view)
        for part in parts:
            page.calls.add(method="/feed.Rank/Best", request=part.SerializeToString())
        return self.send(page, timeout)[1]

    def send(self, page: Page, timeout: float) -> tuple[Profiles, Lists]:
        # The next round needs all of these, so they may as well come in one message.
        page.gather_ms = 60_000
        profiles: Profiles = [None] * len(page.reads)
        lists: Lists = [None] * len(page.calls)
        try:
            for outcomes in self.pages.Send(page, timeout=timeout):
                for read in outcomes.reads:
                    if read.code in (OK, NOT_FOUND):
                        profiles[read.index] = read.value
                for call in outcomes.calls:
                    if call.code == OK:
                        lists[call.index] = PostList.FromString(call.value)
        except grpc.RpcError as error:
            print(f"a page has failed: {error.code()}", file=sys.stderr)
        return profiles, lists


class ByCalls:
    def __init__(self, ip: str) -> None:
        self.store = PooledClient((ip, 7400), no_delay=True)
        self.posts = [PostsStub(grpc.insecure_channel(f"{ip}:{7200 + it}")) for it in range(SHARDS)]
        self.rankers = [RankStub(grpc.insecure_channel(f"{ip}:{7300 + it}")) for it in range(2)]

    def gather(self, view: int, friends: list[int], timeout: float) -> tuple[Profiles, Lists]:
        calls = [self.posts[it % SHARDS].Recent.future(Author(user=it), timeout) for it in friends]
        keys = [b"user:%d" % user for user in friends]
        found = self.store.get_many(keys)
        return [found.get(key, b"") for key in keys], self.results(calls)

    def rank(self, view: int, parts: list[Candidates], timeout: float) -> Lists:
        calls = [self.rankers[at % 2].Best.future(it, timeout) for at, it in enumerate(parts)]
        return self.results(calls)

    def results(self, calls: list[grpc.Future]) -> Lists:
        return [None if call.exception() else call.result() for call in calls]


def build(way: ByPages | ByCalls, viewer: int, due_at: float, timeout: float) -> float | None:
    """Gives the milliseconds since it was due, if the feed is whole. A wrong answer raises."""
    friends = [(viewer * 7919 + it * 31) % USERS for it in range(FRIENDS)]
    profiles, lists = way.gather(viewer + 1, friends, timeout / 2)
    parts = [Candidates() for _ in range(PARTS)]
    for at, (user, profile, recent) in enumerate(zip(friends, profiles, lists, strict=True)):
        if profile is None or recent is None:
            return None
        # Every tenth user has no profile.
        assert profile == (b"%0200d" % user if user % 10 else b""), f"{user} has another's profile"
        assert recent.posts[0] == 10 * user, f"{user} has another's posts"
        parts[at % PARTS].posts.extend(recent.posts)
        parts[at % PARTS].features += profile[-64:].rjust(64) * len(recent.posts)
    ranked = way.rank(viewer + 1, parts, due_at + timeout - time.monotonic())
    for part, best in zip(parts, ranked, strict=True):
        if best is None:
            return None
        assert len(best.posts) == 5 and best.posts[0] in part.posts, "a part has another's ranking"
    return 1000 * (time.monotonic() - due_at)


def main() -> None:
    way = ByPages(sys.argv[2]) if sys.argv[1] == "oncue" else ByCalls(sys.argv[2])
    rate, seconds, timeout = int(sys.argv[3]), int(sys.argv[4]), int(sys.argv[5]) / 1000
    for viewer in range(600):
        if build(way, viewer, time.monotonic(), 5) is not None:
            break
        time.sleep(0.1)
    print("started", flush=True)
    started, feeds = time.monotonic(), []
    with ThreadPoolExecutor(8) as threads:
        for viewer in range(rate * seconds):
            due_at = started + viewer / rate
            time.sleep(max(0, due_at - time.monotonic()))
            feeds.append(threads.submit(build, way, viewer, due_at, timeout))
    times = [feed.result() for feed in feeds]
    print(json.dumps([it for it in times if it is not None]), flush=True)
    sys.stdin.read()  # Its CPU time is read meanwhile.


if __name__ == "__main__":
    main()
