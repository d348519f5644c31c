package drivers

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/blob"
)

// KeyPrefix comes before a blob's lane and ID in its object key.
const KeyPrefix = blob.Reserved + "/"

const (
	maxDeleteBatch = 1000
	deletesAtOnce  = 8
	// bucketLanes allows S3's 3,500 writes a second eight times over. Each lane costs a request in every listing.
	bucketLanes = 8
)

// S3Config names a bucket. What it leaves empty, bar the bucket, comes from the
// usual AWS environment variables and files.
type S3Config struct {
	Bucket, Endpoint, Region string
	AccessKey, Secret        string
	// KMSContext is the encryption context of its objects that are under KMS keys. It is nil if nobody has said, and empty if they have none.
	KMSContext map[string]string
	// Encryption and KMSKey, if set, go with every new object, for a bucket whose policy demands those headers.
	Encryption, KMSKey string
}

// s3Bucket keeps each blob in an object of its own.
type s3Bucket struct {
	client   *s3.Client
	name     *string
	lanes    int   // none on a stand-in, which has no ranges to overload
	maxWhole int64 // the largest object that Replace sends in one request

	kmsContext map[string]string // as in S3Config
	demanded   map[string]string // see s3_encrypt.go
	keepsKeys  bool

	heedsPut, heedsDelete atomic.Bool // known to refuse a call whose condition fails

	probing sync.Mutex
	probed  map[string]bool // what the server does with keys
}

// OpenS3 returns the driver for a bucket on any S3 endpoint.
func OpenS3(ctx context.Context, c S3Config) (blob.Driver, error) {
	options := []func(*config.LoadOptions) error{
		config.WithRegion(c.Region), config.WithBaseEndpoint(c.Endpoint),
		config.WithHTTPClient(awshttp.NewBuildableClient().WithTransportOptions(tuneTransport)),
	}
	if c.AccessKey != "" {
		options = append(options, config.WithCredentialsProvider(credentials.NewStaticCredentialsProvider(c.AccessKey, c.Secret, "")))
	}
	settings, err := config.LoadDefaultConfig(ctx, options...)
	if err != nil {
		return nil, fmt.Errorf("loading the AWS settings: %w", err)
	}
	settings.Region = cmp.Or(settings.Region, "us-east-1")
	bucket := newS3Bucket(settings, c.Bucket)
	bucket.kmsContext = c.KMSContext
	if bucket.demanded, err = bucket.demandedHeaders(c); err != nil {
		return nil, err
	}
	return bucket, nil
}

// OpenDoor returns the driver for Tine's own S3 door, which keeps every key as it is. It takes none of the user's AWS settings.
func OpenDoor(c S3Config) blob.Driver {
	bucket := newS3Bucket(aws.Config{
		Region: c.Region, BaseEndpoint: &c.Endpoint, Credentials: credentials.NewStaticCredentialsProvider(c.AccessKey, c.Secret, ""),
		HTTPClient: awshttp.NewBuildableClient().WithTransportOptions(tuneTransport),
	}, c.Bucket)
	bucket.keepsKeys = true
	return bucket
}

func tuneTransport(t *http.Transport) {
	t.MaxIdleConns, t.MaxIdleConnsPerHost = 256, 256
	t.WriteBufferSize, t.ReadBufferSize = 32<<10, 32<<10
	t.DisableCompression = true
}

func newS3Bucket(settings aws.Config, name string) *s3Bucket {
	b := &s3Bucket{name: &name, lanes: bucketLanes, maxWhole: 5 << 30, probed: map[string]bool{}}
	b.client = s3.NewFromConfig(settings, func(o *s3.Options) {
		o.UsePathStyle = o.BaseEndpoint != nil
		o.Retryer = patientRetryer()
		o.HTTPClient = watchful{o.HTTPClient, sendingStall, receivingStall}
		o.APIOptions = append(o.APIOptions, classifyErrors, unsignEncoding, b.encrypt)
		// Blobs carry their own checksums, and not every S3 server knows the newer ones.
		o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
	})
	return b
}

// patientRetryer slows down under throttling. The SDK's own gives up after three
// tries, and makes none once enough calls have failed.
func patientRetryer() aws.Retryer {
	return retry.NewStandard(func(o *retry.StandardOptions) {
		o.MaxAttempts, o.RateLimiter = 8, ratelimit.None
		o.Retryables = append(o.Retryables, retry.RetryableHTTPStatusCode{Codes: map[int]struct{}{http.StatusTooManyRequests: {}}}) // as GCS throttles
		o.Backoff = retry.BackoffDelayerFunc(func(attempt int, _ error) (time.Duration, error) {
			return rand.N(min(25*time.Millisecond<<attempt, 2*time.Second)), nil
		})
	})
}

func (b *s3Bucket) keyOf(id blob.ID) *string {
	if b.lanes == 0 {
		return new(KeyPrefix + string(id))
	}
	return new(KeyOf(id))
}

// KeyOf returns where a real bucket keeps a blob.
func KeyOf(id blob.ID) string { return KeyPrefix + id.Lane(bucketLanes) + string(id) }

func byteRange(off, n int64) *string { return aws.String(fmt.Sprintf("bytes=%d-%d", off, off+n-1)) }

// isCode reports whether err is an S3 error with one of the codes.
func isCode(err error, codes ...string) bool {
	var failure smithy.APIError
	return errors.As(err, &failure) && slices.Contains(codes, failure.ErrorCode())
}

func (b *s3Bucket) Put(ctx context.Context, id blob.ID, stored []byte) error {
	_, err := b.put(ctx, &s3.PutObjectInput{Key: b.keyOf(id)}, bytes.NewReader(stored))
	return err
}

func (b *s3Bucket) Get(ctx context.Context, id blob.ID, off, n int64) (stored []byte, _ error) {
	err := b.get(ctx, &s3.GetObjectInput{Bucket: b.name, Key: b.keyOf(id), Range: byteRange(off, n)}, func(out *s3.GetObjectOutput) error {
		stored = make([]byte, min(n, aws.ToInt64(out.ContentLength)))
		_, err := io.ReadFull(out.Body, stored)
		return err
	})
	switch {
	case isCode(err, "NoSuchKey"):
		return nil, blob.ErrMissing
	case isCode(err, "InvalidRange"):
		return nil, nil
	}
	return stored, err
}

func (b *s3Bucket) Delete(ctx context.Context, ids []blob.ID) error {
	var deletes errgroup.Group
	deletes.SetLimit(deletesAtOnce)
	for batch := range slices.Chunk(ids, maxDeleteBatch) {
		objects := make([]types.ObjectIdentifier, len(batch))
		for i, id := range batch {
			objects[i].Key = b.keyOf(id)
		}
		deletes.Go(func() error { return b.deleteObjects(ctx, objects) })
	}
	return deletes.Wait()
}

func (b *s3Bucket) deleteObjects(ctx context.Context, objects []types.ObjectIdentifier) error {
	out, err := b.client.DeleteObjects(ctx, &s3.DeleteObjectsInput{
		Bucket: b.name, Delete: &types.Delete{Objects: objects, Quiet: aws.Bool(true)},
	})
	if err == nil && len(out.Errors) > 0 {
		first := out.Errors[0]
		return fmt.Errorf("deleting %s: %s: %s", aws.ToString(first.Key), aws.ToString(first.Code), aws.ToString(first.Message))
	}
	return err
}

func (b *s3Bucket) List(ctx context.Context, from, to blob.ID) iter.Seq2[blob.ID, error] {
	listings := []iter.Seq2[blob.ID, error]{b.listUnder(ctx, KeyPrefix, from, to)}
	for lane := range b.lanes {
		listings = append(listings, b.listUnder(ctx, KeyPrefix+blob.LaneName(lane), from, to))
	}
	return blob.Interleave(listings)
}

func (b *s3Bucket) listUnder(ctx context.Context, prefix string, from, to blob.ID) iter.Seq2[blob.ID, error] {
	asked := prefix
	if b.lanes > 0 {
		asked += blob.IDPrefix // which leaves the lanes out of the top's listing
	}
	return func(yield func(blob.ID, error) bool) {
		// Listing starts after a key, so start just short of from.
		for object, err := range b.objects(ctx, asked, prefix+string(from.Stamp())) {
			id := blob.ID(strings.TrimPrefix(aws.ToString(object.Key), prefix))
			if err != nil {
				yield("", err)
				return
			}
			if id >= to || id >= from && id.Valid() && !yield(id, nil) {
				return
			}
		}
	}
}

func (b *s3Bucket) Close() error { return nil }
