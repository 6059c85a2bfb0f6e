// A closed-loop memcached client that checks every answer. run.py builds and runs it.
//
//	client ADDRESS text|binary|tls KEYS load|dump|time
//	client ADDRESS text|binary|tls KEYS press CONNECTIONS PERCENT_OF_SETS SECONDS
package main

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand"
	"net"
	"os"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const pipeline = 500

var address, protocol = os.Args[1], os.Args[2]
var keys = must(strconv.Atoi(os.Args[3]))
var failures atomic.Int64

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type connection struct{ *bufio.ReadWriter }

func connect() connection {
	socket := must(net.Dial("tcp", address))
	if protocol == "tls" {
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(must(os.ReadFile("certificate")))
		socket = tls.Client(socket, &tls.Config{RootCAs: roots, ServerName: "localhost"})
	}
	return connection{bufio.NewReadWriter(bufio.NewReaderSize(socket, 1<<16), bufio.NewWriterSize(socket, 1<<16))}
}

// A key of 16 bytes, and its value of 400.
func item(number int) (string, []byte) {
	key := fmt.Sprintf("key:%012d", number)
	return key, bytes.Repeat([]byte(key), 25)
}

func (c connection) send(number int, isSet bool) {
	key, value := item(number)
	switch {
	case protocol == "binary":
		header, body := [24]byte{0: 0x80, 3: byte(len(key))}, []byte(key)
		if isSet {
			header[1], header[4], body = 1, 8, append(append(make([]byte, 8), key...), value...)
		}
		binary.BigEndian.PutUint32(header[8:], uint32(len(body)))
		c.Write(append(header[:], body...))
	case isSet:
		fmt.Fprintf(c, "set %s 0 0 %d\r\n%s\r\n", key, len(value), value)
	default:
		fmt.Fprintf(c, "get %s\r\n", key)
	}
}

func (c connection) take(count int) []byte {
	taken := make([]byte, count)
	must(io.ReadFull(c, taken))
	return taken
}

// Says whether the request was served. A wrong answer or a miss ends the program.
func (c connection) receive(number int, isSet bool) bool {
	key, value := item(number)
	var hasFailed, isRight bool
	if protocol == "binary" {
		header := c.take(24)
		body := c.take(int(binary.BigEndian.Uint32(header[8:])))
		hasFailed, isRight = header[7] >= 0x80, header[7] == 0 && (isSet || bytes.Equal(body[4:], value))
	} else if line := must(c.ReadString('\n')); line[0] == 'V' {
		isRight = !isSet && bytes.Equal(c.take(len(value)+7), append(value, "\r\nEND\r\n"...))
	} else {
		hasFailed, isRight = line[:2] == "SE", isSet && line == "STORED\r\n"
	}
	if hasFailed {
		failures.Add(1)
	} else if !isRight {
		panic("a wrong answer for " + key)
	}
	return isRight
}

func onConnections(count int, work func(int, connection)) {
	var group sync.WaitGroup
	for index := 0; index < count; index++ {
		group.Add(1)
		go func(index int) { work(index, connect()); group.Done() }(index)
	}
	group.Wait()
}

// Sets or gets every key, in pipelines, and repeats what fails.
func sweep(isSet bool) {
	started := time.Now()
	onConnections(4, func(next int, c connection) {
		for open := []int{}; next < keys || len(open) > 0; {
			for ; next < keys && len(open) < pipeline; next += 4 {
				open = append(open, next)
			}
			for _, number := range open {
				c.send(number, isSet)
			}
			c.Flush()
			left := open[:0]
			for _, number := range open {
				if !c.receive(number, isSet) {
					left = append(left, number)
				}
			}
			open = left
		}
	})
	fmt.Printf("%.1fs ", time.Since(started).Seconds())
}

// Each connection has one request open, for a Zipf key. Returns their microseconds, in order.
func loop(connections int, setShare float64, span time.Duration) (all []int) {
	var lock sync.Mutex
	onConnections(connections, func(index int, c connection) {
		random := rand.New(rand.NewSource(time.Now().UnixNano() + int64(index)))
		zipf, times := rand.NewZipf(random, 1.01, 1, uint64(keys-1)), []int{}
		for end := time.Now().Add(span); time.Now().Before(end); {
			number, isSet, started := int(zipf.Uint64()), random.Float64() < setShare, time.Now()
			c.send(number, isSet)
			c.Flush()
			if c.receive(number, isSet) {
				times = append(times, int(time.Since(started).Microseconds()))
			}
		}
		lock.Lock()
		defer lock.Unlock()
		all = append(all, times...)
	})
	sort.Ints(all)
	return all
}

func main() {
	if os.Args[4] == "time" {
		gets, sets, mix := loop(1, 0, time.Second/2), loop(1, 1, time.Second/2), loop(64, 0.1, 2*time.Second)
		fmt.Printf("%d %d %dk %d ", gets[len(gets)/2], sets[len(sets)/2], len(mix)/2000, mix[len(mix)*999/1000])
	} else if os.Args[4] == "press" {
		number := func(place int) int { return must(strconv.Atoi(os.Args[place])) }
		times := loop(number(5), float64(number(6))/100, time.Duration(number(7))*time.Second)
		fmt.Printf("%d %d %d ", len(times), times[len(times)/2], times[len(times)*99/100])
	} else {
		sweep(os.Args[4] == "load")
	}
	if failures.Load() > 0 {
		fmt.Printf("failed=%d", failures.Load())
	}
}
