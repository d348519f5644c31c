package usage_test

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/test/cluster"
)

func TestEachRefusalOfTheS3DoorIsCounted(t *testing.T) {
	t.Parallel()
	ctx, b, key := t.Context(), fork(t, api.ForkRequest{}), new("key")
	c, bucket := cluster.S3(b), &b.Doors.Bucket
	fails := func(_ any, err error) { t.Helper(); require.Error(t, err) }

	fails(c.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key}))
	fails(c.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, IfMatch: new("other")}))
	fails(c.ListParts(ctx, &s3.ListPartsInput{Bucket: bucket, Key: key, UploadId: new("none")}))
	assert.True(t, whole(t, b.Name).Clean, "S3 gives those errors too")

	fails(c.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("second")}))
	fails(c.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: new(".tine/key")}))
	fails(c.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, ACL: types.ObjectCannedACLPublicRead}))
	fails(c.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, StorageClass: types.StorageClassGlacier}))
	fails(c.GetObject(ctx, &s3.GetObjectInput{Bucket: new("second"), Key: key}))
	assert.Equal(t, []api.Refusal{
		{Door: "objects", Kind: api.RefusalDoubtful, Code: "NoSuchBucket", Count: 1},
		{Door: "objects", Kind: api.RefusalUnsupported, Code: "AccessControlListNotSupported", Count: 1},
		{Door: "objects", Kind: api.RefusalUnsupported, Code: "AccessDenied", Count: 2},
		{Door: "objects", Kind: api.RefusalUnsupported, Code: "InvalidStorageClass", Count: 1},
	}, whole(t, b.Name).Refusals)
}
