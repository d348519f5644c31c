package attach_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// BenchmarkBucket times a whole 'tine attach' of a bucket on SeaweedFS. It runs once.
func BenchmarkBucket(b *testing.B) {
	const objects = 20_000
	s := newSite(b)
	var puts errgroup.Group
	puts.SetLimit(8)
	for i := range objects {
		puts.Go(func() error {
			key := fmt.Sprintf("data/%03d/%02d", i/100, i%100)
			_, err := s.s3.PutObject(b.Context(), &s3.PutObjectInput{Bucket: &s.bucket.Bucket, Key: &key, Body: strings.NewReader(key)})
			return err
		})
	}
	require.NoError(b, puts.Wait())
	b.ResetTimer()
	require.Contains(b, s.run(s.bin, "attach", "--config", s.config), fmt.Sprint(objects, " objects"))
	b.ReportMetric(objects/b.Elapsed().Seconds(), "objects/s")
}
