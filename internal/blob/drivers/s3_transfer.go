package drivers

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/tinedb/tine/internal/branch"
)

const downloadTries = 3

// get passes an object to read. It starts again if the body breaks off, by when the SDK's own retries are over.
func (b *s3Bucket) get(ctx context.Context, request *s3.GetObjectInput, read func(*s3.GetObjectOutput) error) error {
	for tries := 1; ; tries++ {
		out, err := b.client.GetObject(ctx, request)
		if err != nil {
			return err
		}
		err = read(out)
		_ = out.Body.Close()
		if err == nil || ctx.Err() != nil {
			return err
		} else if tries == downloadTries {
			return fmt.Errorf("%w: %w", branch.ErrUnavailable.Withf("the bucket's replies keep breaking off"), err)
		}
	}
}

// put sends an object, whose body may be nil.
func (b *s3Bucket) put(ctx context.Context, request *s3.PutObjectInput, body io.ReadSeeker, options ...func(*s3.Options)) (_ *s3.PutObjectOutput, err error) {
	request.Bucket, request.Body = b.name, body
	if request.ContentMD5, err = contentMD5(body, request.ChecksumAlgorithm); err != nil {
		return nil, err
	}
	return b.client.PutObject(ctx, request, options...)
}

// contentMD5 returns that header for a body that has no other checksum. S3 refuses a put or a part with neither
// if its object is to be locked, as all are in a bucket with a default retention. Every server knows this one.
func contentMD5(body io.ReadSeeker, other types.ChecksumAlgorithm) (header *string, err error) {
	if other != "" {
		return nil, nil
	}
	sum := md5.New()
	if body != nil {
		_, readErr := io.Copy(sum, body)
		_, seekErr := body.Seek(0, io.SeekStart)
		err = errors.Join(readErr, seekErr)
	}
	return new(base64.StdEncoding.EncodeToString(sum.Sum(nil))), err
}
