package s3

import (
	"cmp"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/objects/bucket"
)

const copySourceHeader = "X-Amz-Copy-Source"

// usingSource is using for the object that a copy reads, which is in the same branch. It sends the result.
func (c *call) usingSource(result string, fn func(index.Record) (*index.Entry, error)) error {
	escaped, version, _ := strings.Cut(c.Header.Get(copySourceHeader), "?versionId=")
	path, err := url.PathUnescape(escaped)
	name, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	switch {
	case err != nil || key == "":
		return s3wire.InvalidArgument.Withf("x-amz-copy-source reads BUCKET/KEY, percent-encoded")
	case name != c.config.Name:
		return c.noSuchBucket(name)
	}
	if err := cmp.Or(bucket.CheckWithin(c.scope.Prefix, key), checkVersion(version)); err != nil {
		return err
	}
	entry, err := c.copying(key, func(source index.Record) (*index.Entry, error) {
		if c.checkRead(copySourceHeader+"-", source.Entry) != nil {
			return nil, s3wire.PreconditionFailed
		}
		return fn(source)
	})
	if err != nil {
		return err
	}
	return c.send(addChecksum(s3wire.NewDocument(result).Text("ETag", etag(entry)).Time("LastModified", modified(entry)), entry))
}

// copying is using for a write that is made from an object.
func (c *call) copying(key string, fn func(index.Record) (*index.Entry, error)) (written *index.Entry, err error) {
	err = c.using(key, func(source index.Record) (err error) {
		written, err = fn(source)
		return err
	})
	if err != nil {
		return c.bucket.RefuseCopy(c.ctx, c.view, err)
	}
	return written, nil
}

// replaces reads a header that says whether a copy keeps something of its source's.
func (c *call) replaces(header string) (bool, error) {
	directive := cmp.Or(c.Header.Get(header), "COPY")
	if directive != "COPY" && directive != "REPLACE" {
		return false, s3wire.InvalidArgument.Withf("%s is COPY or REPLACE", header)
	}
	return directive == "REPLACE", nil
}

func (c *call) copyObject(asked map[string]string, condition bucket.Condition) error {
	newHeaders, headersErr := c.replaces("x-amz-metadata-directive")
	newTags, tagsErr := c.replaces("x-amz-tagging-directive")
	algorithm, algorithmErr := s3wire.FindAlgorithm(c.Header.Get("X-Amz-Checksum-Algorithm"))
	if err := errors.Join(headersErr, tagsErr, algorithmErr); err != nil {
		return err
	}
	replaced := func(name string) bool {
		if name == blob.TagsMeta {
			return newTags
		}
		return newHeaders && blob.ObjectHeader(name) || name == storageClassHeader || name == "x-amz-website-redirect-location"
	}
	return c.usingSource("CopyObjectResult", func(source index.Record) (_ *index.Entry, err error) {
		if source.Key == c.key && !newHeaders && algorithm == nil && c.Header.Get(storageClassHeader) == "" {
			return nil, s3wire.InvalidRequest.Withf("a copy of an object to itself must change its metadata or storage class")
		}
		meta := map[string]string{}
		for name, value := range source.Entry.Meta {
			if !replaced(name) {
				meta[name] = value
			}
		}
		for name, value := range asked {
			if replaced(name) {
				meta[name] = value
			}
		}
		entry := new(*source.Entry)
		if entry.Size > s3wire.MaxBody {
			c.used.Refuse(api.RefusalDiffers, c.operation.name)
		}
		// A copy is of one part. S3 refuses one of more than a request's size, which here keeps its parts.
		had, joins := bucket.ChecksumOf(entry).Algorithm, strings.Contains(entry.ETag, "-") && entry.Size <= s3wire.MaxBody
		if joins || algorithm != nil && (algorithm != had || !bucket.ChecksumOf(entry).Full) {
			entry, err = c.rehash(source, s3wire.Range{Length: entry.Size}, cmp.Or(algorithm, had, s3wire.DefaultAlgorithm), io.Discard)
			if err != nil {
				return nil, err
			}
		}
		entry.Meta, entry.Modified = bucket.Redescribed(entry.Meta, meta), time.Now().UnixNano()
		return c.bucket.Copy(c.ctx, c.view, source, c.key, entry, condition)
	})
}

func (c *call) copyPart(number int, algorithm *s3wire.Algorithm) error {
	return c.usingSource("CopyPartResult", func(source index.Record) (*index.Entry, error) {
		wanted := c.Header.Get(copySourceHeader + "-Range")
		span, err := s3wire.ParseRange(wanted, source.Entry.Size)
		if err != nil || wanted != "" && wanted != fmt.Sprintf("bytes=%d-%d", span.Offset, span.Offset+span.Length-1) {
			return nil, s3wire.InvalidArgument.Withf("x-amz-copy-source-range reads bytes=FIRST-LAST, within the source's %d bytes", source.Entry.Size)
		}
		if span.Length > s3wire.MaxBody {
			return nil, s3wire.EntityTooLarge
		}
		entry, err := storePart(algorithm, func(also io.Writer) (*index.Entry, error) { return c.rehash(source, span, algorithm, also) })
		if err != nil {
			return nil, err
		}
		return c.bucket.PutPart(c.ctx, c.view, c.upload(), number, entry, &source)
	})
}

// rehash returns an entry that shares some of source's contents, which it reads
// into also, for their ETag and, if algorithm is not nil, their checksum.
func (c *call) rehash(source index.Record, span s3wire.Range, algorithm *s3wire.Algorithm, also io.Writer) (*index.Entry, error) {
	digest := md5.New()
	sum, hashes := digest, io.MultiWriter(digest, also)
	if algorithm != nil {
		sum = algorithm.New()
		hashes = io.MultiWriter(hashes, sum)
	}
	if err := c.read(hashes, source, span); err != nil {
		return nil, err
	}
	entry := &index.Entry{
		Size: span.Length, Modified: time.Now().UnixNano(), ETag: hex.EncodeToString(digest.Sum(nil)),
		Extents: blob.Slice(source.Entry.Extents, span.Offset, span.Length),
	}
	bucket.SetChecksum(entry, bucket.Checksum{Algorithm: algorithm, Value: s3wire.Encode(sum)})
	return entry, nil
}
