package objects_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob/blobtest"
	"github.com/tinedb/tine/test/cluster"
)

// BenchmarkObjects times one client against a fork, and against SeaweedFS with one copy and no fsync.
func BenchmarkObjects(b *testing.B) {
	b.Run("tine", func(b *testing.B) {
		fork := shared.Fork(b, "main")
		benchmarkBucket(b, cluster.S3(fork), &fork.Doors.Bucket)
	})
	b.Run("plain", func(b *testing.B) {
		config, plain := blobtest.Seaweed(b)
		benchmarkBucket(b, plain, &config.Bucket)
	})
}

func benchmarkBucket(b *testing.B, base *s3.Client, name *string) {
	ctx := b.Context()
	door := s3.New(base.Options(), func(o *s3.Options) { o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenSupported })
	measure := func(what string, call func() (any, error)) {
		b.Run(what, func(b *testing.B) {
			_, err := call() // SeaweedFS makes volumes on first use
			require.NoError(b, err)
			for b.Loop() {
				_, err := call()
				require.NoError(b, err)
			}
		})
	}
	for _, size := range []int{8 << 10, 64 << 20} {
		key, contents := new(fmt.Sprint(size>>10, "KiB")), blobtest.Contents(1, size)
		measure("put/"+*key, func() (any, error) {
			return door.PutObject(ctx, &s3.PutObjectInput{Bucket: name, Key: key, Body: bytes.NewReader(contents)})
		})
		measure("get/"+*key, func() (any, error) {
			out, err := door.GetObject(ctx, &s3.GetObjectInput{Bucket: name, Key: key})
			if err != nil {
				return nil, err
			}
			defer out.Body.Close()
			return io.Copy(io.Discard, out.Body)
		})
		measure("copy/"+*key, func() (any, error) {
			return door.CopyObject(ctx, &s3.CopyObjectInput{Bucket: name, Key: new("copy"), CopySource: new(*name + "/" + *key)})
		})
	}
	measure("head", func() (any, error) { return door.HeadObject(ctx, &s3.HeadObjectInput{Bucket: name, Key: new("copy")}) })
	for i := range 1000 {
		_, err := door.PutObject(ctx, &s3.PutObjectInput{Bucket: name, Key: new(fmt.Sprint("many/", i))})
		require.NoError(b, err)
	}
	for _, keys := range []int32{10, 1000} {
		measure(fmt.Sprint("list/", keys), func() (any, error) {
			return door.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: name, Prefix: new("many/"), MaxKeys: &keys})
		})
	}
}
