package drivers

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/url"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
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

// versions lists a page of a key's versions and delete markers, the newest first, from after one if that is given.
// It has no others' keys. Its NextVersionIdMarker is nil at the key's end.
func (b *s3Bucket) versions(ctx context.Context, key string, after *string) (*s3.ListObjectVersionsOutput, error) {
	request := &s3.ListObjectVersionsInput{Bucket: b.name, Prefix: &key, EncodingType: types.EncodingTypeUrl, MaxKeys: new(int32(versionsPage))}
	if after != nil {
		request.KeyMarker, request.VersionIdMarker = &key, after
	}
	page, err := b.client.ListObjectVersions(ctx, request)
	if err != nil {
		return nil, err
	}
	other := func(listed *string) bool {
		if text, err := url.QueryUnescape(aws.ToString(listed)); err == nil && page.EncodingType == types.EncodingTypeUrl {
			return text != key
		}
		return aws.ToString(listed) != key
	}
	page.Versions = slices.DeleteFunc(page.Versions, func(v types.ObjectVersion) bool { return other(v.Key) })
	page.DeleteMarkers = slices.DeleteFunc(page.DeleteMarkers, func(m types.DeleteMarkerEntry) bool { return other(m.Key) })
	// Not every server encodes the marker.
	if !aws.ToBool(page.IsTruncated) || other(page.NextKeyMarker) && aws.ToString(page.NextKeyMarker) != key {
		page.NextVersionIdMarker = nil
	}
	return page, nil
}

// unseen reports whether a version that was listed has expired since, or may not be read.
func unseen(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission)
}

// mayHave reports whether a listed version is worth a HEAD. SeaweedFS lists a large object
// from before versioning with an ETag that it never had.
func mayHave(version types.ObjectVersion, tag string) bool {
	return unquote(version.ETag) == tag || aws.ToString(version.VersionId) == "null"
}

// Earlier takes the newest version that has the original's ETag.
func (b *s3Bucket) Earlier(ctx context.Context, original blob.Original) (blob.Item, error) {
	none := blob.Changed(original.Path)
	untold := fmt.Errorf("%w, and the bucket would not show its earlier versions: %w", none, fs.ErrPermission)
	for after := (*string)(nil); ; {
		page, err := b.versions(ctx, original.Path, after)
		switch {
		case isCode(err, "AccessDenied"):
			return blob.Item{}, untold
		case withheld(err):
			return blob.Item{}, none
		case err != nil:
			return blob.Item{}, err
		}
		for _, version := range page.Versions {
			if !mayHave(version, original.Tag) {
				continue
			}
			switch item, err := b.head(ctx, original.Path, version.VersionId); {
			case errors.Is(err, fs.ErrPermission):
				none = untold
			case errors.Is(err, fs.ErrNotExist):
			case err != nil, item.Tag == original.Tag:
				return item, err
			}
		}
		if page.NextVersionIdMarker == nil {
			return blob.Item{}, none
		}
		after = page.NextVersionIdMarker
	}
}

func (b *s3Bucket) ReadVersion(ctx context.Context, version blob.Item, off, n int64) ([]byte, error) {
	contents, err := b.read(ctx, blob.Original{Path: version.Path, Tag: version.Tag}, &version.Version, off, n)
	return contents, denied(err)
}

// Clock takes this node's time for that of a server which, against HTTP's rule, sends no Date.
func (b *s3Bucket) Clock(ctx context.Context) (time.Time, error) {
	out, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: b.name, Key: recordKey(blob.OwnerRecord)})
	if err != nil {
		return time.Time{}, err
	}
	if now, told := awsmiddleware.GetServerTime(out.ResultMetadata); told {
		return now, nil
	}
	return time.Now().Truncate(time.Second), nil
}

// reconsider shows check the version that a put or a delete has just displaced. If check objects, the
// call is taken back, so that the displaced object is current again. Put is nil for a delete.
//
// What the call made must be listed as the current version, of the kind that the call makes, right above one with the old ETag.
func (b *s3Bucket) reconsider(ctx context.Context, old blob.Original, made *string, put *blob.Item, check func(blob.Item) error) error {
	id := aws.ToString(made)
	if check == nil || old.Tag == "" || id == "" || id == "null" { // the bucket kept nothing
		return nil
	}
	page, err := b.versions(ctx, old.Path, nil)
	if withheld(err) {
		return nil
	} else if err != nil {
		return err
	}
	isMade := func(version *string, latest *bool) bool { return aws.ToString(version) == id && aws.ToBool(latest) }
	below := page.Versions
	switch {
	case put != nil && len(below) > 0 && isMade(below[0].VersionId, below[0].IsLatest):
		below = below[1:]
	case put == nil && len(page.DeleteMarkers) > 0 && isMade(page.DeleteMarkers[0].VersionId, page.DeleteMarkers[0].IsLatest):
	default: // somebody has written since, which would have displaced the old one anyway
		return nil
	}
	if len(below) == 0 || !mayHave(below[0], old.Tag) {
		return nil
	}
	displaced, err := b.head(ctx, old.Path, below[0].VersionId)
	if unseen(err) || err == nil && displaced.Tag != old.Tag {
		return nil
	} else if err != nil {
		return err
	}
	objection := check(displaced)
	if objection == nil {
		return nil
	}
	stands := func(why error) error {
		return fmt.Errorf("%w, and they stay on its version %s: %w", blob.ErrDisplaced, displaced.Version, why)
	}
	if put == nil { // a delete marker takes no tags, so nothing can go with it
		if _, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: b.name, Key: &old.Path, VersionId: made}); err != nil {
			return stands(err)
		}
		return objection
	}
	switch own, err := b.head(ctx, old.Path, made); {
	case err != nil:
		return stands(err)
	case own.Tag == displaced.Tag && maps.Equal(own.Meta, displaced.Meta): // the put was sent twice, and kept its ETag
		return nil
	case own.Meta[blob.TagsMeta] != put.Meta[blob.TagsMeta]:
		return stands(errors.New("the new version has been tagged too"))
	default:
		// To delete Tine's version would destroy a tag that is set on it meanwhile. So the displaced one is put again, above it.
		displaced.Nested = put.Nested
		if _, err := b.Replace(ctx, displaced, own.Tag, versionReader{b, ctx, displaced}); err != nil {
			return stands(err)
		}
	}
	if own, err := b.head(ctx, old.Path, made); err == nil && own.Meta[blob.TagsMeta] != put.Meta[blob.TagsMeta] {
		return fmt.Errorf("%w: %w twice, and the later ones stay on its version %s", objection, blob.ErrDisplaced, id)
	}
	return objection
}

// versionReader reads one version of an object, within its size.
type versionReader struct {
	bucket  *s3Bucket
	ctx     context.Context
	version blob.Item
}

func (r versionReader) ReadAt(p []byte, off int64) (int, error) {
	contents, err := r.bucket.ReadVersion(r.ctx, r.version, off, int64(len(p)))
	return copy(p, contents), err
}
