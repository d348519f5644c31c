package objects_test

import (
	"archive/tar"
	"bytes"
	"crypto/md5"
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

func archive(t testing.TB, objects map[string][]byte) []byte {
	var out bytes.Buffer
	w := tar.NewWriter(&out)
	for key, contents := range objects {
		require.NoError(t, w.WriteHeader(&tar.Header{Name: key, Size: int64(len(contents))}))
		_, _ = w.Write(contents)
	}
	require.NoError(t, w.Close())
	return out.Bytes()
}

func unpack(t testing.TB, b client.Branch, archive []byte, contentMD5 *string) error {
	_, err := cluster.S3(b).PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: &b.Doors.Bucket, Key: new("archive"), Body: bytes.NewReader(archive), ContentMD5: contentMD5,
		Metadata: map[string]string{"tine-unpack": "tar"},
	})
	return err
}

func TestUnpack(t *testing.T) {
	t.Parallel()
	b := shared.Fork(t, "main")
	objects := map[string][]byte{"packed/empty": {}, "packed/small": []byte("small"), "packed/large": bytes.Repeat([]byte("large"), 2<<20)}
	listed := func() map[string]string {
		page, err := cluster.S3(b).ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &b.Doors.Bucket, Prefix: new("packed/")})
		require.NoError(t, err)
		tags := map[string]string{}
		for _, object := range page.Contents {
			tags[*object.Key] = *object.ETag
		}
		return tags
	}
	whole := archive(t, objects)
	require.ErrorContains(t, unpack(t, b, whole[:len(whole)/2], nil), "InvalidArgument")
	require.ErrorContains(t, unpack(t, b, whole, new("AAAAAAAAAAAAAAAAAAAAAA==")), "BadDigest")
	require.ErrorContains(t, unpack(t, b, archive(t, map[string][]byte{"packed/a": nil, ".tine/b": nil}), nil), "AccessDenied")
	require.Empty(t, listed())

	require.NoError(t, unpack(t, b, whole, nil))
	tags := listed()
	require.Len(t, tags, len(objects))
	for key, contents := range objects {
		requireObject(t, b, key, contents)
		require.Equal(t, fmt.Sprintf(`"%x"`, md5.Sum(contents)), tags[key])
	}
}

// BenchmarkUnpack loads main with objects of 100 bytes, 5,000 to an archive.
func BenchmarkUnpack(b *testing.B) {
	main, loaded := shared.Branch(b, "main"), 0
	for b.Loop() {
		objects := map[string][]byte{}
		for range 5000 {
			loaded++
			objects[fmt.Sprintf("unpacked/%09d", loaded)] = make([]byte, 100)
		}
		require.NoError(b, unpack(b, main, archive(b, objects), nil))
	}
	b.ReportMetric(float64(loaded)/b.Elapsed().Seconds(), "objects/s")
}
