// Builds the same feeds as python/builder.py: builder oncue|grpc IP RATE SECONDS TIMEOUT_MS.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/bradfitz/gomemcache/memcache"
	"google.golang.org/grpc"
)

const users, friendCount, partCount, shards = 5000, 142, 16, 4

// By the friend's place. A miss is empty, and a read that failed is absent.
type profiles map[int][]byte

// A call that failed is nil.
type lists []*PostList

type way interface {
	gather(ctx context.Context, view uint64, friends []uint64) (profiles, lists)
	rank(ctx context.Context, view uint64, parts []*Candidates) lists
}

func key(user uint64) string { return "user:" + strconv.FormatUint(user, 10) }

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// build says whether the feed is whole. A wrong answer ends the program.
func build(way way, viewer uint64, dueAt time.Time, timeout time.Duration) bool {
	ctx, cancel := context.WithDeadline(context.Background(), dueAt.Add(timeout))
	defer cancel()
	first, cancelFirst := context.WithTimeout(ctx, timeout/2)
	defer cancelFirst()
	friends, parts := make([]uint64, friendCount), make([]*Candidates, partCount)
	for at := range friends {
		friends[at] = (viewer*7919 + uint64(at)*31) % users
	}
	for at := range parts {
		parts[at] = &Candidates{}
	}
	found, recent := way.gather(first, viewer+1, friends)
	for at, user := range friends {
		profile, wasRead := found[at]
		if !wasRead || recent[at] == nil {
			return false
		}
		// Every tenth user has no profile.
		expected, features := "", bytes.Repeat([]byte{' '}, 64)
		if user%10 != 0 {
			expected = fmt.Sprintf("%0200d", user)
			features = []byte(expected[200-64:])
		}
		if string(profile) != expected || recent[at].Posts[0] != 10*user {
			log.Fatal(user, " has another's profile or posts")
		}
		part := parts[at%partCount]
		part.Posts = append(part.Posts, recent[at].Posts...)
		part.Features = append(part.Features, bytes.Repeat(features, len(recent[at].Posts))...)
	}
	for at, best := range way.rank(ctx, viewer+1, parts) {
		if best == nil {
			return false
		}
		isOwn := false
		for _, post := range parts[at].Posts {
			isOwn = isOwn || post == best.Posts[0]
		}
		if !isOwn || len(best.Posts) != 5 {
			log.Fatal("a part has another's ranking")
		}
	}
	return true
}

func connect(name, ip string) way {
	dial := func(port int) *grpc.ClientConn {
		return must(grpc.Dial(fmt.Sprint(ip, ":", port), grpc.WithInsecure()))
	}
	if name == "oncue" {
		return byPages{NewPagesClient(dial(7100))}
	}
	way := byCalls{store: memcache.New(ip + ":7400")}
	for shard := 0; shard < shards; shard++ {
		way.posts = append(way.posts, NewPostsClient(dial(7200+shard)))
	}
	way.rankers = []RankClient{NewRankClient(dial(7300)), NewRankClient(dial(7301))}
	return way
}

func main() {
	way := connect(os.Args[1], os.Args[2])
	number := func(at int) int { return must(strconv.Atoi(os.Args[at])) }
	rate, seconds, timeout := number(3), number(4), time.Duration(number(5))*time.Millisecond
	for viewer := uint64(0); viewer < 600 && !build(way, viewer, time.Now(), 5*time.Second); viewer++ {
		time.Sleep(100 * time.Millisecond)
	}
	fmt.Println("started")
	started, ended, times := time.Now(), make(chan float64, rate*seconds), []float64{}
	for viewer := 0; viewer < cap(ended); viewer++ {
		dueAt := started.Add(time.Duration(viewer) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(dueAt))
		go func(viewer uint64) {
			if build(way, viewer, dueAt, timeout) {
				ended <- time.Since(dueAt).Seconds() * 1000
			} else {
				ended <- -1
			}
		}(uint64(viewer))
	}
	for left := cap(ended); left > 0; left-- {
		if took := <-ended; took >= 0 {
			times = append(times, took)
		}
	}
	fmt.Println(string(must(json.Marshal(times))))
	must(io.ReadAll(os.Stdin)) // Its CPU time is read meanwhile.
}
