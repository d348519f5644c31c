// Slowstores gives a bucket and a directory the latencies of S3 and of a file server, and counts the calls that each gets.
//
//	slowstores -bucket 127.0.0.1:PORT -listen 127.0.0.1:PORT DIR MOUNTPOINT
//
// It passes S3 requests from -listen on to -bucket, and shows DIR at MOUNTPOINT, until it is told to end. SIGUSR1 prints the calls
// since the last time, one kind a line. It syncs nothing, and so is only for benchmarks.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"net/http"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"time"
)

// calls counts by kind.
type calls struct {
	mu     sync.Mutex
	counts map[string]int
}

// note counts n of a kind, and waits as the store would.
func (c *calls) note(kind string, n int, wait time.Duration) {
	c.mu.Lock()
	c.counts[kind] += n
	c.mu.Unlock()
	time.Sleep(wait)
}

func (c *calls) print() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, kind := range slices.Sorted(maps.Keys(c.counts)) {
		fmt.Printf("%d\t%s\n", c.counts[kind], kind)
	}
	fmt.Println()
	clear(c.counts)
}

func main() {
	listen, bucket := flag.String("listen", "", "where to take S3 requests"), flag.String("bucket", "", "the S3 server")
	request := flag.Duration("request", 25*time.Millisecond, "added to each S3 request")
	write := flag.Duration("write", 2700*time.Microsecond, "added to each create, link, rename, unlink and sync of a file")
	open := flag.Duration("open", 250*time.Microsecond, "added to each open")
	flag.Parse()
	if *listen == "" || *bucket == "" || flag.NArg() != 2 {
		log.Fatal("usage: slowstores -bucket ADDRESS -listen ADDRESS DIR MOUNTPOINT")
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, syscall.SIGUSR1)

	counted := &calls{counts: map[string]int{}}
	tree, err := mountSlowTree(flag.Arg(0), flag.Arg(1), slowTree{calls: counted, write: *write, open: *open})
	if err != nil {
		log.Fatal(err)
	}
	failed := make(chan error, 1)
	go func() { failed <- http.ListenAndServe(*listen, slowBucket(*bucket, *request, counted)) }()
	for err == nil && ctx.Err() == nil {
		select {
		case <-asked:
			counted.print()
		case err = <-failed:
			log.Print(err)
		case <-ctx.Done():
		}
	}
	if err := tree.Unmount(); err != nil {
		log.Print(err)
	}
}
