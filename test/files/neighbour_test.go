package files

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/client"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/test/cluster"
)

var (
	neighbourSpell = flag.Duration("spell", 8*time.Second, "for which BenchmarkNeighbour times each runaway")
	runawayThreads = flag.Int("threads", 64, "of its runaway")
)

type tenant struct {
	files  *client.Files
	s3     *s3.Client
	bucket *string
}

func tenantOf(b client.Branch) tenant { return tenant{filesOf(b), cluster.S3(b), &b.Doors.Bucket} }

func (t tenant) put(ctx context.Context, key string, data []byte) error {
	_, err := t.s3.PutObject(ctx, &s3.PutObjectInput{Bucket: t.bucket, Key: &key, Body: bytes.NewReader(data)})
	return err
}

func (t tenant) get(ctx context.Context, key string) error {
	out, err := t.s3.GetObject(ctx, &s3.GetObjectInput{Bucket: t.bucket, Key: &key})
	if err != nil {
		return err
	}
	defer out.Body.Close()
	_, err = io.Copy(io.Discard, out.Body)
	return err
}

func failure[T any](_ T, err error) error { return err }

type deed struct {
	name string
	do   func(ctx context.Context, t tenant, name string) error
}

var (
	smallBody, largeBody = make([]byte, 8000), make([]byte, filewire.MaxWrite)

	chores = []deed{
		{"file read", func(ctx context.Context, t tenant, _ string) error { return failure(t.files.ReadFile(ctx, "small")) }},
		{"file write", func(ctx context.Context, t tenant, name string) error {
			return t.files.WriteFile(ctx, name, smallBody, 0o644)
		}},
		{"object get", func(ctx context.Context, t tenant, _ string) error { return t.get(ctx, "small") }},
		{"object put", func(ctx context.Context, t tenant, name string) error { return t.put(ctx, name, smallBody) }},
	}
	runaways = []deed{
		{"small files", chores[1].do},
		{"large files", func(ctx context.Context, t tenant, name string) error {
			return t.files.WriteFile(ctx, name, largeBody, 0o644)
		}},
		{"small objects", chores[3].do},
		{"large objects", func(ctx context.Context, t tenant, name string) error { return t.put(ctx, name, largeBody) }},
		{"large reads", func(ctx context.Context, t tenant, _ string) error { return failure(t.files.ReadFile(ctx, "large")) }},
		{"directory listings", func(ctx context.Context, t tenant, _ string) error { return failure(t.files.ReadDir(ctx, "huge")) }},
		{"object listings", func(ctx context.Context, t tenant, _ string) error {
			return failure(t.s3.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: t.bucket}))
		}},
	}
)

// siblingsInOneShard returns two forks that share their shard, and the node that they go to.
func siblingsInOneShard(b *testing.B, parent client.Branch) (one, other client.Branch) {
	byShard := map[any]client.Branch{}
	for {
		other = fork(b, parent.Name)
		opened, err := filewire.Call(b.Context(), sessionOf(other), filewire.OpenCall, filewire.None{})
		require.NoError(b, err)
		if one, ok := byShard[opened.Shard]; ok {
			other.Doors = one.Doors
			return one, other
		}
		byShard[opened.Shard] = other
	}
}

// BenchmarkNeighbour times a branch's reads and writes while a sibling runs away, and before
// and after. It prints the 99th percentile when calm, and how many times that it becomes.
func BenchmarkNeighbour(b *testing.B) {
	prepared, ctx := fork(b, "main"), b.Context()
	setup := tenantOf(prepared)
	require.NoError(b, setup.files.WriteFiles(ctx, func(yield func(client.File) bool) {
		for i := 0; i < 30_000 && yield(client.File{Path: fmt.Sprint("huge/", i), Data: []byte("x")}); i++ {
		}
	}))
	require.NoError(b, errors.Join(
		setup.files.WriteFile(ctx, "small", smallBody, 0o644), setup.files.WriteFile(ctx, "large", largeBody, 0o644), setup.put(ctx, "small", smallBody)))
	var puts errgroup.Group
	puts.SetLimit(16)
	for i := range 1000 {
		puts.Go(func() error { return setup.put(ctx, fmt.Sprint("many/", i), nil) })
	}
	require.NoError(b, puts.Wait())
	for _, runaway := range runaways {
		b.Run(runaway.name, func(b *testing.B) {
			one, other := siblingsInOneShard(b, prepared)
			var calm, loud [4][]time.Duration
			work := func(waits *[4][]time.Duration, spell time.Duration) {
				t := tenantOf(one)
				for i, end := 0, time.Now().Add(spell); time.Now().Before(end); i++ {
					start := time.Now()
					require.NoError(b, chores[i%4].do(ctx, t, fmt.Sprint("mine", i%100)))
					waits[i%4] = append(waits[i%4], time.Since(start))
				}
			}
			work(&calm, *neighbourSpell/2)
			var done atomic.Int64
			var stop atomic.Bool
			var running sync.WaitGroup
			t := tenantOf(other)
			for thread := range *runawayThreads {
				running.Go(func() {
					for !stop.Load() {
						if runaway.do(ctx, t, fmt.Sprint("thread", thread)) == nil { // it may be told to slow down
							done.Add(1)
						}
					}
				})
			}
			work(new([4][]time.Duration), time.Second) // while this process starts the runaway's first requests
			before := done.Load()
			work(&loud, *neighbourSpell)
			line := fmt.Sprintf("%-18s %6.0f/s", runaway.name, float64(done.Load()-before)/neighbourSpell.Seconds())
			stop.Store(true)
			running.Wait()
			work(&calm, *neighbourSpell/2)
			for i, chore := range chores {
				line += fmt.Sprintf(" | %s %.2f ms %.1fx", chore.name, p99(calm[i]).Seconds()*1000, float64(p99(loud[i]))/float64(p99(calm[i])))
			}
			fmt.Println(line)
		})
	}
}

func p99(waits []time.Duration) time.Duration {
	slices.Sort(waits)
	return waits[len(waits)*99/100]
}
