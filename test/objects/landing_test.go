package objects_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

func filesOf(b client.Branch) *client.Files { return client.OpenFiles(b.Doors, b.Credentials) }

// sizesIn counts the objects under a prefix, by size.
func sizesIn(ctx context.Context, b client.Branch, prefix string) (map[int64]int, error) {
	sizes := map[int64]int{}
	for pages := s3.NewListObjectsV2Paginator(cluster.S3(b), &s3.ListObjectsV2Input{Bucket: &b.Doors.Bucket, Prefix: &prefix}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, err
		}
		for _, object := range page.Contents {
			sizes[*object.Size]++
		}
	}
	return sizes, nil
}

func TestALargeMergeLetsOtherWritesInAndIsSeenWhole(t *testing.T) {
	t.Parallel()
	const before, after = 5000, 10000
	c, ctx := cluster.Start(t, cluster.Options{Faults: true}), t.Context()
	load := func(b client.Branch, count int, contents string) {
		objects := map[string][]byte{}
		for n := range count {
			objects[fmt.Sprint("many/", n)] = []byte(contents)
		}
		require.NoError(t, unpack(t, b, archive(t, objects), nil))
	}
	requireSizes := func(b client.Branch, want map[int64]int) {
		t.Helper()
		sizes, err := sizesIn(ctx, b, "many/")
		require.NoError(t, err)
		require.Equal(t, want, sizes)
	}
	main := c.Branch(t, "main")
	load(main, before, "1")
	for _, target := range []client.Branch{c.Fork(t, "main"), main} {
		old, source := c.Fork(t, target.Name), c.Fork(t, target.Name)
		load(source, after, "22")

		stepped, release := c.StallAll(t, "index.stepped")
		var merged api.MergeReply
		done := make(chan error, 1)
		go func() {
			var err error
			merged, err = c.Client.Merge(ctx, api.MergeRequest{Branch: source.Name, KeepSeconds: new(600.0)})
			done <- err
		}()
		require.Eventually(t, stepped, time.Minute, 10*time.Millisecond)
		put(t, target, "other", []byte("between"))
		requireObject(t, target, "other", []byte("between"))
		brief, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		sizes, err := sizesIn(brief, target, "many/")
		cancel()
		if err == nil { // other nodes come to finish a slow merge, and each takes a step
			require.Equal(t, map[int64]int{2: after}, sizes)
		}
		release()
		require.NoError(t, <-done)
		requireSizes(target, map[int64]int{2: after})
		requireSizes(old, map[int64]int{1: before})

		_, err = c.Client.Revert(ctx, api.RevertRequest{Merge: merged.ID})
		require.NoError(t, err)
		requireSizes(target, map[int64]int{1: before})
		requireObject(t, target, "other", []byte("between"))
	}
}

func TestAMergeThatIsLandingHoldsUpNoOtherFile(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{Faults: true}), t.Context()
	main := filesOf(c.Branch(t, "main"))
	require.NoError(t, main.Mkdir(ctx, "apart", 0o755))
	source := c.Fork(t, "main")
	require.NoError(t, filesOf(source).WriteFile(ctx, "merged", []byte("x"), 0o644))

	landing, release := c.StallAll(t, "merge.rows-committed")
	done := make(chan error, 1)
	go func() {
		_, err := c.Client.Merge(ctx, api.MergeRequest{Branch: source.Name})
		done <- err
	}()
	require.Eventually(t, landing, time.Minute, 10*time.Millisecond)
	patient, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	require.NoError(t, main.WriteFile(patient, "apart/other", []byte("y"), 0o644))
	release()
	require.NoError(t, <-done)
	entries, err := main.ReadDir(ctx, "")
	require.NoError(t, err)
	require.Len(t, entries, 2)
}

func TestAMergeThatLandsInStepsIsWholeThroughFaults(t *testing.T) {
	t.Parallel()
	const objects = 40 // in some twenty steps
	c, ctx := cluster.Start(t, cluster.Options{Faults: true, Env: []string{"TINE_LOW_THRESHOLDS=1"}}), t.Context()
	main := c.Branch(t, "main")
	load := func(b client.Branch, prefix string, size int) {
		all := map[string][]byte{}
		for n := range objects {
			all[fmt.Sprint(prefix, n)] = make([]byte, size)
		}
		require.NoError(t, unpack(t, b, archive(t, all), nil))
	}
	requireSize := func(b client.Branch, prefix string, size int64) {
		t.Helper()
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			sizes, err := sizesIn(ctx, b, prefix)
			require.NoError(collect, err)
			assert.Equal(t, map[int64]int{size: objects}, sizes)
		}, time.Minute, 50*time.Millisecond)
	}
	// It lists the objects of the target or of a new fork, until stopped.
	watch := func(stop context.Context, target client.Branch, forks bool) {
		for stop.Err() == nil {
			b := target
			if forks {
				made, err := c.Client.Branches(stop, api.ForkRequest{From: target.Name})
				if err != nil {
					continue
				}
				b = made[0]
			}
			if sizes, err := sizesIn(stop, b, "many/"); err == nil {
				assert.Len(t, sizes, 1, "a part of a merge shows, in a fork: %t", forks)
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
	everyNode := func(fault func(node string)) func() {
		return func() {
			for _, node := range c.Plan.NodeNames() {
				fault(node)
			}
		}
	}
	kill := everyNode(func(node string) { c.Kill(t, node) })
	pause := everyNode(func(node string) {
		defer c.Pause(t, node)()
		time.Sleep(1500 * time.Millisecond) // for which it loses what it leads
	})
	load(main, "many/", 1)
	for round, r := range []struct {
		target client.Branch
		fault  func()
	}{{c.Fork(t, "main"), kill}, {main, pause}, {main, kill}} {
		source, rival := c.Fork(t, r.target.Name), c.Fork(t, r.target.Name)
		rivals := fmt.Sprint("rival", round, "/")
		load(source, "many/", 2)
		load(rival, rivals, 3)
		stop, cancel := context.WithCancel(ctx)
		var watchers sync.WaitGroup
		for _, forks := range []bool{false, true} {
			watchers.Go(func() { watch(stop, r.target, forks) })
		}
		start := func(b client.Branch) <-chan uint64 {
			landed := make(chan uint64, 1)
			go func() {
				for request := (api.MergeRequest{Branch: b.Name, RequestID: b.Name, KeepSeconds: new(600.0)}); ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
					if reply, err := c.Client.Merge(ctx, request); err == nil {
						assert.True(t, reply.Landed)
						landed <- reply.ID
						return
					}
				}
			}()
			return landed
		}
		stepped, release := c.StallAll(t, "index.stepped")
		first := start(source)
		require.Eventually(t, stepped, time.Minute, 10*time.Millisecond)
		second := start(rival)
		put(t, r.target, "other", []byte(rivals))
		r.fault()
		release()
		for _, node := range c.Plan.NodeNames() {
			c.Up(t, node) // each may be a later request's only door
		}
		id, _ := <-first, <-second
		requireSize(r.target, "many/", 2)
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			reply, err := c.Client.Revert(ctx, api.RevertRequest{Merge: id, RequestID: fmt.Sprint(id)})
			require.NoError(collect, err)
			assert.Equal(t, objects, reply.Counts["objects"])
		}, time.Minute, 50*time.Millisecond)
		cancel()
		watchers.Wait()
		requireSize(r.target, "many/", 1)
		requireSize(r.target, rivals, 3)
		requireObject(t, r.target, "other", []byte(rivals))
	}
}
