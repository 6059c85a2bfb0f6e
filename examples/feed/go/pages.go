package main

import (
	"context"
	"io"
	"log"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
)

// byPages sends each round to the gateway as one page.
type byPages struct{ pages PagesClient }

func (way byPages) gather(ctx context.Context, view uint64, friends []uint64) (profiles, lists) {
	page := &Page{View: view}
	for _, user := range friends {
		page.Reads = append(page.Reads, &Read{Key: []byte(key(user))})
		page.Calls = append(page.Calls, &Call{
			Method:  "/feed.Posts/Recent",
			Request: must(proto.Marshal(&Author{User: user})),
			Place:   &Call_Shard{&Shard{Number: uint32(user % shards), Count: shards}},
		})
	}
	return way.send(ctx, page)
}

func (way byPages) rank(ctx context.Context, view uint64, parts []*Candidates) lists {
	page := &Page{View: view}
	for _, part := range parts {
		call := &Call{Method: "/feed.Rank/Best", Request: must(proto.Marshal(part))}
		page.Calls = append(page.Calls, call)
	}
	_, ranked := way.send(ctx, page)
	return ranked
}

func (way byPages) send(ctx context.Context, page *Page) (profiles, lists) {
	// The next round needs all of these, so they may as well come in one message.
	page.GatherMs = 60_000
	found, answers := profiles{}, make(lists, len(page.Calls))
	stream, err := way.pages.Send(ctx, page)
	for err == nil {
		var outcomes *Outcomes
		outcomes, err = stream.Recv()
		for _, read := range outcomes.GetReads() {
			if code := codes.Code(read.Code); code == codes.OK || code == codes.NotFound {
				found[int(read.Index)] = read.Value
			}
		}
		for _, call := range outcomes.GetCalls() {
			if codes.Code(call.Code) == codes.OK {
				answers[call.Index] = &PostList{}
				must(0, proto.Unmarshal(call.Value, answers[call.Index]))
			}
		}
	}
	if err != io.EOF {
		log.Print("a page has failed: ", err)
	}
	return found, answers
}
