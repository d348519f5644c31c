package objects_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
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
