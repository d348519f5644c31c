package drivers

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"slices"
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

// cleaned returns a part of the key that the server would not keep, if there is one.
func (b *s3Bucket) cleaned(ctx context.Context, key string) (string, error) {
	for _, odd := range oddities(key) {
		if kept, err := b.remember(odd, func() (bool, error) { return b.keeps(ctx, "a"+odd+"b") }); !kept {
			return odd, err
		}
	}
	return "", nil
}

func refusesKey(err error) bool {
	response, answered := errors.AsType[*smithyhttp.ResponseError](err)
	return answered && (response.HTTPStatusCode() == http.StatusBadRequest || response.HTTPStatusCode() == http.StatusConflict) && !isCode(err, "ExpiredToken", "RequestTimeout")
}

// requireKept returns an error unless the server would store an object under that very key.
func (b *s3Bucket) requireKept(ctx context.Context, item blob.Item) error {
	if odd, err := b.cleaned(ctx, item.Path); err != nil {
		return err
	} else if odd != "" {
		return branch.ErrUnsupported.Withf("the S3 server does not keep a key with %q as it is, and would write another object; give it another key", odd)
	}
	if strings.HasSuffix(item.Path, "/") && !isBareMarker(item) {
		if kept, err := b.keepsSlash(ctx); err != nil {
			return err
		} else if !kept {
			return branch.ErrUnsupported.Withf("the S3 server takes a key that ends in a slash for a folder, and would drop its contents, metadata and tags; put it again without those, or give it another key")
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

// keepsSlash reports whether an object whose key ends in a slash can have contents.
func (b *s3Bucket) keepsSlash(ctx context.Context) (bool, error) {
	return b.remember("slash", func() (bool, error) { return b.keeps(ctx, "a/") })
}

// isBareMarker reports whether an object has nothing but a content type, which is all that a server's folder keeps.
func isBareMarker(item blob.Item) bool {
	for name := range item.Meta {
		if name != "content-type" && (name == blob.TagsMeta || blob.ObjectHeader(name)) {
			return false
		}
	}
	return item.Size == 0
}

// remember runs a probe until it has once given an answer.
func (b *s3Bucket) remember(name string, probe func() (bool, error)) (bool, error) {
	if b.keepsKeys {
		return true, nil
	}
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

// keeps puts objects under a prefix of their own, and reports whether they are then listed there by those names and sizes.
func (b *s3Bucket) keeps(ctx context.Context, names ...string) (kept bool, err error) {
	prefix := KeyPrefix + blob.ProbePrefix + rand.Text() + "/"
	defer func() { err = cmp.Or(err, b.deleteUnder(ctx, prefix, func(string) bool { return true })) }()
	for _, name := range names {
		if _, err := b.put(ctx, &s3.PutObjectInput{Key: new(prefix + name)}, strings.NewReader(name)); refusesKey(err) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	var found []string
	for object, err := range b.objects(ctx, prefix, "") { // under a longer prefix, a server may echo what it has cleaned
		if err != nil {
			return false, err
		}
		name := strings.TrimPrefix(*object.Key, prefix)
		if aws.ToInt64(object.Size) != int64(len(name)) {
			return false, nil
		}
		found = append(found, name)
	}
	return slices.Equal(found, names), nil
}
