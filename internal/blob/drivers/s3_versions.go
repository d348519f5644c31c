package drivers

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/tinedb/tine/internal/blob"
)

// versionsPage is small because a listing goes on to every key that begins with the one that is wanted.
const versionsPage = 32

// withheld reports whether the server has no such call, or does not let this user make it.
func withheld(err error) bool {
	return isCode(err, "AccessDenied", "NotImplemented", "MethodNotAllowed")
}

func (b *s3Bucket) Earlier(ctx context.Context, original blob.Original) (blob.Item, error) {
	return b.findVersion(ctx, original, "")
}

// findVersion describes the newest version that has an original's ETag, bar one.
func (b *s3Bucket) findVersion(ctx context.Context, original blob.Original, but string) (blob.Item, error) {
	request := &s3.ListObjectVersionsInput{Bucket: b.name, Prefix: &original.Path, EncodingType: types.EncodingTypeUrl, MaxKeys: new(int32(versionsPage))}
	for {
		page, err := b.client.ListObjectVersions(ctx, request)
		if withheld(err) {
			break
		} else if err != nil {
			return blob.Item{}, err
		}
		decoded := func(key *string) string {
			if text, err := url.QueryUnescape(aws.ToString(key)); err == nil && page.EncodingType == types.EncodingTypeUrl {
				return text
			}
			return aws.ToString(key)
		}
		for _, version := range page.Versions {
			if decoded(version.Key) != original.Path || unquote(version.ETag) != original.Tag || aws.ToString(version.VersionId) == but {
				continue
			}
			item, err := b.head(ctx, original.Path, version.VersionId)
			if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
				return item, err
			}
		}
		// Not every server encodes the marker.
		if !aws.ToBool(page.IsTruncated) || decoded(page.NextKeyMarker) != original.Path && aws.ToString(page.NextKeyMarker) != original.Path {
			break
		}
		request.KeyMarker, request.VersionIdMarker = &original.Path, page.NextVersionIdMarker
	}
	return blob.Item{}, blob.Changed(original.Path)
}

func (b *s3Bucket) ReadVersion(ctx context.Context, version blob.Item, off, n int64) ([]byte, error) {
	contents, err := b.read(ctx, blob.Original{Path: version.Path, Tag: version.Tag}, &version.Version, off, n)
	return contents, denied(err)
}

// reconsider shows check the version that a put or a delete has just displaced. If check objects, the
// version that the call made is deleted, which makes the displaced one current again.
func (b *s3Bucket) reconsider(ctx context.Context, old blob.Original, made *string, check func(blob.Item) error) error {
	if id := aws.ToString(made); check == nil || old.Tag == "" || id == "" || id == "null" { // the bucket kept nothing
		return nil
	}
	displaced, err := b.findVersion(ctx, old, *made)
	if errors.Is(err, blob.ErrChanged) {
		return nil
	} else if err != nil {
		return err
	}
	objection := check(displaced)
	if objection == nil {
		return nil
	}
	if _, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: b.name, Key: &old.Path, VersionId: made}); err != nil {
		return fmt.Errorf("%w, and they stay on its version %s: %w", blob.ErrDisplaced, displaced.Version, err)
	}
	return objection
}
