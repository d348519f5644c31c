package drivers

import (
	"cmp"
	"context"
	"crypto/rand"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// Some servers ignore conditions, and on those a real path cannot be changed without risk to an outside write.

var wrongTag = quote(strings.Repeat("0", 32))

func (b *s3Bucket) requireConditionalPuts(ctx context.Context) error {
	put := func(ifMatch, ifNoneMatch *string) func(*string) error {
		return func(key *string) error {
			_, err := b.put(ctx, &s3.PutObjectInput{Key: key, IfMatch: ifMatch, IfNoneMatch: ifNoneMatch}, nil)
			return err
		}
	}
	return b.requireRefusal(ctx, &b.heedsPut, "PUT", put(wrongTag, nil), put(nil, new("*")))
}

func (b *s3Bucket) requireConditionalDeletes(ctx context.Context) error {
	return b.requireRefusal(ctx, &b.heedsDelete, "DELETE", func(key *string) error {
		_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: b.name, Key: key, IfMatch: wrongTag})
		return err
	})
}

// requireRefusal makes calls whose conditions are false on an object of its own, until it has once seen them refused.
func (b *s3Bucket) requireRefusal(ctx context.Context, known *atomic.Bool, verb string, calls ...func(key *string) error) (err error) {
	if known.Load() {
		return nil
	}
	key := new(KeyPrefix + blob.ProbePrefix + rand.Text())
	if _, err := b.put(ctx, &s3.PutObjectInput{Key: key}, nil); err != nil {
		return err
	}
	defer func() {
		_, deleteErr := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: b.name, Key: key})
		err = cmp.Or(err, deleteErr)
	}()
	for _, call := range calls {
		if err := call(key); err == nil {
			return branch.ErrUnsupported.Withf("the S3 server ignores conditions on %s, so an outside write could be lost; make this change there yourself, or upgrade the server", verb)
		} else if !isCode(err, "PreconditionFailed") {
			return err
		}
	}
	known.Store(true)
	return nil
}
