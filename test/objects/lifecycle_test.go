package objects_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/blobtest"
	"github.com/tinedb/tine/internal/blob/drivers"
	"github.com/tinedb/tine/test/cluster"
)

func discard(t *testing.T, b client.Branch) {
	require.NoError(t, shared.Client.Discard(t.Context(), api.DiscardRequest{Branches: []string{b.Name}}))
}

// awaitBlobs waits until each server has sound blobs of just these sizes, of those made since a time.
func awaitBlobs(t *testing.T, since time.Time, sizes ...int64) {
	set, err := drivers.OpenStandins("s3", shared.Plan.StandinSecret, shared.Plan.Objects)
	require.NoError(t, err)
	defer set.Close()
	for i := range shared.Plan.Objects {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			var held []int64
			for id, err := range set.Member(i).List(t.Context(), blob.FirstID(since), blob.FirstNote) {
				require.NoError(c, err)
				held = append(held, id.Size())
			}
			require.ElementsMatch(c, sizes, held)
		}, 3*time.Minute, 100*time.Millisecond)
	}
}

func TestPartsAreReclaimedOnceNothingNeedsThem(t *testing.T) {
	since, ctx, b := time.Now(), t.Context(), shared.Fork(t, "main")
	door, name, key := cluster.S3(b), &b.Doors.Bucket, new("parts")
	begin := func() *string {
		out, err := door.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: name, Key: key})
		require.NoError(t, err)
		return out.UploadId
	}
	send := func(id *string, number int32, size int) types.CompletedPart {
		out, err := door.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: name, Key: key, UploadId: id, PartNumber: &number, Body: bytes.NewReader(blobtest.Contents(1, size)),
		})
		require.NoError(t, err)
		return types.CompletedPart{PartNumber: &number, ETag: out.ETag}
	}
	completed, aborted, abandoned := begin(), begin(), begin()
	send(completed, 1, 100) // replaced
	kept := send(completed, 1, 200)
	send(completed, 2, 300) // left out
	send(aborted, 1, 400)
	send(abandoned, 1, 500)
	child := shared.Fork(t, b.Name) // it inherits no upload, and so keeps none
	_, err := door.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: name, Key: key, UploadId: completed, MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{kept}},
	})
	require.NoError(t, err)
	_, err = door.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: name, Key: key, UploadId: aborted})
	require.NoError(t, err)
	awaitBlobs(t, since, 200, 500)
	requireObject(t, b, *key, blobtest.Contents(1, 200))

	discard(t, child)
	discard(t, b)
	awaitBlobs(t, since)
}

func TestACopyOutlivesTheBranchThatUploadedIt(t *testing.T) {
	since, target := time.Now(), shared.Fork(t, "main")
	source, contents := shared.Fork(t, target.Name), blobtest.Contents(2, 400_000)
	put(t, source, "first", contents)
	put(t, source, "dropped", contents[:7])
	door, name := cluster.S3(source), &source.Doors.Bucket
	_, err := door.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: name, Key: new("copy"), CopySource: new(*name + "/first")})
	require.NoError(t, err)
	_, err = door.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{
		Bucket: name, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("first")}, {Key: new("dropped")}}},
	})
	require.NoError(t, err)
	require.Empty(t, shared.Merge(t, source.Name).Conflicts)
	discard(t, source)
	shared.AwaitReclaim(t)
	awaitBlobs(t, since, 400_000)
	requireObject(t, target, "copy", contents)
}

func TestOnlyDifferentObjectsConflict(t *testing.T) {
	target := shared.Fork(t, "main")
	same, different := shared.Fork(t, target.Name), shared.Fork(t, target.Name)
	put(t, target, "k", []byte("one"))
	put(t, same, "k", []byte("one"))
	put(t, different, "k", []byte("two"))
	require.Empty(t, shared.Merge(t, same.Name).Conflicts)
	require.Len(t, shared.Merge(t, different.Name).Conflicts, 1)
	requireObject(t, target, "k", []byte("one"))
}

func TestObjectsOutliveEveryDiskInTurn(t *testing.T) {
	since, b := time.Now(), shared.Fork(t, "main")
	var sizes []int64
	for i := range shared.Plan.Objects {
		server, size := fmt.Sprint("objects", i+1), 300_000+i // too large for a node's cache
		shared.Down(t, server)
		put(t, b, fmt.Sprint(size), blobtest.Contents(3, size))
		sizes = append(sizes, int64(size))
		shared.Up(t, server)
		shared.Wipe(t, server)
		awaitBlobs(t, since, sizes...)
	}
	for _, size := range sizes {
		requireObject(t, b, fmt.Sprint(size), blobtest.Contents(3, int(size)))
	}
}
