package drivers

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/url"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

const (
	maxParts = 10000
	// pastReserved sorts after every key that Tine writes under KeyPrefix.
	pastReserved = KeyPrefix + "\U0010FFFF"
)

func (b *s3Bucket) Walk(ctx context.Context, after string) iter.Seq2[blob.Item, error] {
	return func(yield func(blob.Item, error) bool) {
		for object, err := range b.objects(ctx, "", after) {
			key := aws.ToString(object.Key)
			if strings.HasPrefix(key, KeyPrefix) {
				if after >= pastReserved {
					continue
				}
				b.Walk(ctx, pastReserved)(yield)
				return
			}
			item := blob.Item{Path: key, Tag: unquote(object.ETag), Size: aws.ToInt64(object.Size), Modified: aws.ToTime(object.LastModified)}
			if !yield(item, err) {
				return
			}
		}
	}
}

func unquote(etag *string) string { return strings.Trim(aws.ToString(etag), `"`) }

func quote(tag string) *string { return aws.String(`"` + tag + `"`) }

func checkKey(key string) error {
	if key == "" || strings.HasPrefix(key, KeyPrefix) {
		return branch.ErrInvalid.Withf("the key %q is empty or reserved", key)
	}
	return nil
}

// changed turns the ways in which S3 refuses a condition into ErrChanged.
func changed(key string, err error) error {
	if isCode(err, "PreconditionFailed", "NoSuchKey", "NoSuchVersion", "InvalidRange") {
		return blob.Changed(key)
	}
	return err
}

// denied makes fs.ErrPermission of the answers for an object of another account, or under a customer's key.
func denied(err error) error {
	if isCode(err, "Forbidden", "AccessDenied", "BadRequest") {
		return fmt.Errorf("%w: %w", fs.ErrPermission, err)
	}
	return err
}

func (b *s3Bucket) Stat(ctx context.Context, key string) (blob.Item, error) {
	if checkKey(key) != nil {
		return blob.Item{}, missing(key)
	}
	if odd, err := b.cleaned(ctx, key); odd != "" {
		return blob.Item{}, cmp.Or(err, missing(key))
	}
	return b.head(ctx, key, nil)
}

func missing(key string) error { return &fs.PathError{Op: "stat", Path: key, Err: fs.ErrNotExist} }

// head describes one version of an object, or the current one.
func (b *s3Bucket) head(ctx context.Context, key string, version *string) (blob.Item, error) {
	out, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: b.name, Key: &key, VersionId: version})
	if isCode(err, "NotFound", "NoSuchKey") {
		return blob.Item{}, missing(key)
	} else if err != nil {
		return blob.Item{}, denied(err)
	}
	return b.describe(ctx, key, version, out)
}

// describe adds an object's tags to what a HEAD has said of it.
func (b *s3Bucket) describe(ctx context.Context, key string, version *string, out *s3.HeadObjectOutput) (blob.Item, error) {
	if isImplied(key, out.ETag) {
		return blob.Item{}, missing(key)
	}
	meta := map[string]string{}
	for name, values := range rawResponse(out).Header {
		name = strings.ToLower(name)
		if blob.ObjectHeader(name) || blob.ProtectionHeader(name) {
			meta[name] = strings.Join(values, ",")
		}
	}
	if aws.ToInt32(out.TagCount) > 0 {
		tagging, err := b.client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: b.name, Key: &key, VersionId: version})
		if err != nil {
			return blob.Item{}, denied(err)
		}
		tags := url.Values{}
		for _, tag := range tagging.TagSet {
			tags.Set(aws.ToString(tag.Key), aws.ToString(tag.Value))
		}
		meta[blob.TagsMeta] = tags.Encode()
	}
	return blob.Item{
		Path: key, Version: aws.ToString(version), Tag: unquote(out.ETag), Size: aws.ToInt64(out.ContentLength), Modified: aws.ToTime(out.LastModified), Meta: meta,
	}, nil
}

// isImplied reports whether an answer is for the folder that SeaweedFS makes for the keys below. No object has no parts.
func isImplied(key string, etag *string) bool {
	return strings.HasSuffix(key, "/") && strings.HasSuffix(unquote(etag), "-0")
}

// onlyImplied reports whether such a folder is at the key, where a put fails every condition. It needs
// none on a server whose folders are all empty, since a marker that someone makes meanwhile has the same contents.
func (b *s3Bucket) onlyImplied(ctx context.Context, key string) bool {
	if !strings.HasSuffix(key, "/") {
		return false
	}
	out, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: b.name, Key: &key})
	if err != nil || !isImplied(key, out.ETag) {
		return false
	}
	holds, err := b.keepsSlash(ctx)
	return err == nil && !holds
}

func rawResponse(out *s3.HeadObjectOutput) *smithyhttp.Response {
	return awsmiddleware.GetRawResponse(out.ResultMetadata).(*smithyhttp.Response)
}

func (b *s3Bucket) ReadOriginal(ctx context.Context, original blob.Original, off, n int64) ([]byte, error) {
	return b.read(ctx, original, nil, off, n)
}

func (b *s3Bucket) read(ctx context.Context, original blob.Original, version *string, off, n int64) ([]byte, error) {
	if err := checkKey(original.Path); err != nil {
		return nil, err
	}
	request := &s3.GetObjectInput{Bucket: b.name, Key: &original.Path, VersionId: version, Range: byteRange(off, n)}
	if version == nil { // SeaweedFS would test the current version, whichever is asked for
		request.IfMatch = quote(original.Tag)
	}
	var contents []byte
	var same bool
	err := b.get(ctx, request, func(out *s3.GetObjectOutput) (err error) {
		same = unquote(out.ETag) == original.Tag && aws.ToInt64(out.ContentLength) == n
		if same {
			contents = make([]byte, n)
			_, err = io.ReadFull(out.Body, contents)
		}
		return err
	})
	if err == nil && !same {
		return nil, blob.Changed(original.Path)
	}
	return contents, changed(original.Path, err)
}

func (b *s3Bucket) Replace(ctx context.Context, item blob.Item, old string, contents io.ReaderAt) (string, error) {
	if err := checkKey(item.Path); err != nil {
		return "", err
	}
	if err := b.requireConditionalPuts(ctx); err != nil {
		return "", err
	}
	if err := b.requireKept(ctx, item); err != nil {
		return "", err
	}
	ifMatch, ifNoneMatch := quote(old), (*string)(nil)
	if old == "" {
		ifMatch, ifNoneMatch = nil, aws.String("*")
		if b.onlyImplied(ctx, item.Path) {
			ifNoneMatch = nil
		}
	}
	described, err := b.headersFor(ctx, item, old != "")
	if err != nil {
		return "", changed(item.Path, err)
	}
	headers := withHeaders(described)
	var checksum types.ChecksumAlgorithm
	if old != "" {
		checksum, err = b.lastLook(ctx, item)
		if err != nil {
			return "", err
		}
	}
	if checksum == "" && (described[blob.LockMode] != "" || described[blob.LegalHold] != "") { // S3 locks nothing that came without one
		checksum = types.ChecksumAlgorithmCrc32
	}
	replaced := blob.Original{Path: item.Path, Tag: old}
	if item.Size <= b.maxWhole {
		putting, giveUp := context.WithCancelCause(ctx) // so that the SDK does not try again
		defer giveUp(nil)
		look := sync.OnceValue(func() (err error) { // a later attempt could find the labels of an earlier one that has landed
			if old != "" && item.Unchanged != nil {
				if err = b.lookAgain(putting, item, described); err != nil {
					giveUp(err)
				}
			}
			return err
		})
		out, err := b.put(putting, &s3.PutObjectInput{
			Key: &item.Path, IfMatch: ifMatch, IfNoneMatch: ifNoneMatch, ContentLength: &item.Size, ChecksumAlgorithm: checksum,
		}, blob.NewSection(contents, 0, item.Size), headers, lookBeforeEnd(look))
		if err != nil {
			return "", cmp.Or(context.Cause(putting), changed(item.Path, err))
		}
		return unquote(out.ETag), b.reconsider(ctx, replaced, out.VersionId, &item, item.Unchanged)
	}

	upload, err := b.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: b.name, Key: &item.Path, ChecksumAlgorithm: checksum}, headers)
	if err != nil {
		return "", err
	}
	parts, err := b.uploadParts(ctx, item, upload.UploadId, checksum, contents)
	if err == nil && old != "" {
		err = b.lookAgain(ctx, item, described)
	}
	if err == nil {
		var out *s3.CompleteMultipartUploadOutput
		out, err = b.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: b.name, Key: &item.Path, UploadId: upload.UploadId, IfMatch: ifMatch, IfNoneMatch: ifNoneMatch,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
		})
		if err == nil {
			return unquote(out.ETag), b.reconsider(ctx, replaced, out.VersionId, &item, item.Unchanged)
		}
	}
	_, abortErr := b.client.AbortMultipartUpload(context.WithoutCancel(ctx), &s3.AbortMultipartUploadInput{
		Bucket: b.name, Key: &item.Path, UploadId: upload.UploadId,
	})
	return "", errors.Join(changed(item.Path, err), abortErr)
}

// lastLook checks the object that an item is about to replace, and returns the kind of checksum that it was put with, if any.
func (b *s3Bucket) lastLook(ctx context.Context, item blob.Item) (types.ChecksumAlgorithm, error) {
	out, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: b.name, Key: &item.Path, ChecksumMode: types.ChecksumModeEnabled})
	if err == nil && item.Unchanged != nil {
		var found blob.Item
		if found, err = b.describe(ctx, item.Path, nil, out); err == nil {
			err = item.Unchanged(found)
		}
	}
	if isCode(err, "NotFound") || errors.Is(err, fs.ErrNotExist) {
		return "", blob.Changed(item.Path)
	} else if err != nil {
		return "", err
	}
	return checksumOf(out)
}

func (b *s3Bucket) uploadParts(ctx context.Context, item blob.Item, upload *string, checksum types.ChecksumAlgorithm, contents io.ReaderAt) ([]types.CompletedPart, error) {
	var parts []types.CompletedPart
	partSize := max(blob.MaxSize, item.Size/maxParts+1)
	for off := int64(0); off < item.Size; off += partSize {
		number, size := int32(len(parts)+1), min(partSize, item.Size-off)
		body := blob.NewSection(contents, off, size)
		sum, err := contentMD5(body, checksum)
		if err != nil {
			return nil, err
		}
		out, err := b.client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: b.name, Key: &item.Path, UploadId: upload, PartNumber: &number,
			Body: body, ContentLength: &size, ContentMD5: sum, ChecksumAlgorithm: checksum,
		})
		if err != nil {
			return nil, err
		}
		parts = append(parts, types.CompletedPart{
			ETag: out.ETag, PartNumber: &number, ChecksumCRC32: out.ChecksumCRC32, ChecksumCRC32C: out.ChecksumCRC32C, ChecksumCRC64NVME: out.ChecksumCRC64NVME,
			ChecksumSHA1: out.ChecksumSHA1, ChecksumSHA256: out.ChecksumSHA256, ChecksumSHA512: out.ChecksumSHA512,
		})
	}
	return parts, nil
}

func (b *s3Bucket) Remove(ctx context.Context, key, old string) error {
	return b.RemoveChecked(ctx, key, old, nil)
}

func (b *s3Bucket) RemoveChecked(ctx context.Context, key, old string, unchanged func(blob.Item) error) error {
	item, err := b.Stat(ctx, key)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case item.Tag != old:
		return blob.Changed(key)
	case unchanged != nil:
		if err := unchanged(item); err != nil {
			return err
		}
	}
	if err := b.requireConditionalDeletes(ctx); err != nil {
		return err
	}
	out, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: b.name, Key: &key, IfMatch: quote(old)})
	if isCode(err, "NoSuchKey") {
		return nil
	} else if err != nil {
		return changed(key, err)
	}
	return b.reconsider(ctx, blob.Original{Path: key, Tag: old}, out.VersionId, nil, unchanged)
}

func (*s3Bucket) Mounted() bool { return false }

// Interrupt has nothing to do: the bucket itself checks the tag as a put lands.
func (*s3Bucket) Interrupt(context.Context, string) error { return nil }

func (b *s3Bucket) Recover(context.Context) error { return nil }
