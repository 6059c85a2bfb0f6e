package main

import (
	"context"
	"sync"

	"github.com/bradfitz/gomemcache/memcache"
)

// byCalls is the same feed without oncue: a memcached get, and many gRPC calls.
type byCalls struct {
	store   *memcache.Client
	posts   []PostsClient
	rankers []RankClient
}

func (way byCalls) gather(ctx context.Context, _ uint64, friends []uint64) (profiles, lists) {
	wait := start(len(friends), func(at int) (*PostList, error) {
		return way.posts[friends[at]%shards].Recent(ctx, &Author{User: friends[at]})
	})
	keys, found := make([]string, len(friends)), profiles{}
	for at, user := range friends {
		keys[at] = key(user)
	}
	if items, err := way.store.GetMulti(keys); err == nil {
		for at, key := range keys {
			found[at] = nil
			if item := items[key]; item != nil {
				found[at] = item.Value
			}
		}
	}
	return found, wait()
}

func (way byCalls) rank(ctx context.Context, _ uint64, parts []*Candidates) lists {
	return start(len(parts), func(at int) (*PostList, error) {
		return way.rankers[at%len(way.rankers)].Best(ctx, parts[at])
	})()
}

// start makes so many calls at once, and gives a function that waits for them.
func start(count int, call func(int) (*PostList, error)) func() lists {
	answers, open := make(lists, count), sync.WaitGroup{}
	open.Add(count)
	for at := range answers {
		go func(at int) {
			defer open.Done()
			answers[at], _ = call(at)
		}(at)
	}
	return func() lists { open.Wait(); return answers }
}
