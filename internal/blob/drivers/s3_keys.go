package drivers

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// Some servers clean a key as if it were a path. A call for such a key reaches another
// object, or another bucket. So it is made only once the server has shown that it does not.

// oddities returns the parts of a key that a server might clean.
func oddities(key string) (found []string) {
	for _, odd := range []string{"//", "/./", "/../", `\`} {
		if strings.Contains("/"+strings.TrimSuffix(key, "/")+"/", odd) {
			found = append(found, odd)
		}
	}
	return found
}

// listed reports whether the bucket has an object under that very key.
func (b *s3Bucket) listed(ctx context.Context, key string) (bool, error) {
	for object, err := range b.objects(ctx, key, "") {
		if refusesKey(err) {
			return false, nil
		}
		return aws.ToString(object.Key) == key, err
	}
	return false, nil
}

func refusesKey(err error) bool {
	response, answered := errors.AsType[*smithyhttp.ResponseError](err)
	return answered && (response.HTTPStatusCode() == http.StatusBadRequest || response.HTTPStatusCode() == http.StatusConflict) && !isCode(err, "ExpiredToken", "RequestTimeout")
}

// requireKept returns an error unless the server would store an object under that very key.
func (b *s3Bucket) requireKept(ctx context.Context, item blob.Item) error {
	for _, odd := range oddities(item.Path) {
		kept, err := b.remember(odd, func() (bool, error) { return b.keeps(ctx, "a"+odd+"b") })
		if err != nil {
			return err
		}
		if !kept {
			return branch.ErrUnsupported.Withf("the S3 server does not keep a key with %q as it is, and would write another object; give it another key", odd)
		}
	}
	if !item.Nested {
		return nil
	}
	kept, err := b.remember("nested", func() (bool, error) { return b.keeps(ctx, "a", "a/b") })
	if err == nil && !kept {
		return branch.ErrUnsupported.Withf("the S3 server cannot hold both an object and another below it, and would drop one; give it another key")
	}
	return err
}

// remember runs a probe until it has once given an answer.
func (b *s3Bucket) remember(name string, probe func() (bool, error)) (bool, error) {
	b.probing.Lock()
	defer b.probing.Unlock()
	answer, known := b.probed[name]
	if known {
		return answer, nil
	}
	answer, err := probe()
	if err == nil {
		b.probed[name] = answer
	}
	return answer, err
}

// keeps puts objects under a prefix of their own, and reports whether they are then listed there by those names.
func (b *s3Bucket) keeps(ctx context.Context, names ...string) (kept bool, err error) {
	prefix := KeyPrefix + blob.ProbePrefix + rand.Text() + "/"
	defer func() { err = cmp.Or(err, b.deleteUnder(ctx, prefix, func(string) bool { return true })) }()
	for _, name := range names {
		put := &s3.PutObjectInput{Bucket: b.name, Key: new(prefix + name), Body: strings.NewReader(name)}
		if _, err := b.client.PutObject(ctx, put); refusesKey(err) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	for _, name := range names {
		if listed, err := b.listed(ctx, prefix+name); !listed {
			return false, err
		}
	}
	return true, nil
}
