package s3

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/objects/bucket"
)

const (
	maxUserMeta = 2 << 10
	maxMeta     = 8 << 10

	storageClassHeader = "x-amz-storage-class"
	standardClass      = "STANDARD"
)

// instantClasses are the storage classes whose objects can be read without a restore.
var instantClasses = []string{standardClass, "REDUCED_REDUNDANCY", "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING", "GLACIER_IR"}

// sentByAll has the headers of nearly every put, none of which an object keeps.
var sentByAll = setOf("accept-encoding amz-sdk-invocation-id amz-sdk-request authorization content-length user-agent x-amz-content-sha256 x-amz-date")

// describe returns the headers and tags that an object keeps from a request.
func describe(header http.Header) (map[string]string, error) {
	if header.Get(unpackHeader) != "" {
		return nil, s3wire.InvalidArgument.Withf("only a single PutObject can unpack an archive; send it whole, as 'aws s3api put-object' does")
	}
	meta := map[string]string{}
	var userSize, size int
	for name, values := range header {
		if sentByAll[name] {
			continue
		}
		name = strings.ToLower(name)
		if !blob.ObjectHeader(name) {
			continue
		}
		value := strings.Clone(strings.Join(values, ",")) // or the entry would keep all of the request's headers
		if name == "content-encoding" && strings.Contains(value, "aws-chunked") {
			value = withoutChunked(value)
		}
		if short, ok := strings.CutPrefix(name, "x-amz-meta-"); ok {
			userSize += len(short) + len(value)
		} else if value == "" {
			continue
		}
		meta[name], size = value, size+len(name)+len(value)
	}
	if userSize > maxUserMeta || size > maxMeta {
		return nil, s3wire.MetadataTooLarge
	}
	if class, ok := meta[storageClassHeader]; class == standardClass {
		delete(meta, storageClassHeader)
	} else if ok && !slices.Contains(instantClasses, class) {
		return nil, &s3wire.Error{Status: http.StatusBadRequest, Code: "InvalidStorageClass", Message: "the storage class is unknown, or needs a restore"}
	}
	return meta, setTagsFromHeader(meta, header.Get(blob.TagsMeta))
}

// withoutChunked takes the encoding of the request out of that of the object.
func withoutChunked(encodings string) string {
	return strings.TrimSpace(strings.Join(slices.DeleteFunc(strings.Split(encodings, ","), func(encoding string) bool {
		return strings.TrimSpace(encoding) == "aws-chunked"
	}), ","))
}

func (c *call) putObject() error {
	if c.Header.Get(unpackHeader) != "" {
		return c.unpack()
	}
	condition, err := c.writeCondition()
	if err != nil {
		return err
	}
	meta, err := describe(c.Header)
	if err != nil {
		return err
	}
	if c.Header.Get(copySourceHeader) != "" {
		return c.copyObject(meta, condition)
	}
	_, err = c.put(meta, condition)
	return err
}

func (c *call) put(meta map[string]string, condition bucket.Condition) (*index.Entry, error) {
	entry, err := c.store(c.bucket.Carry, meta, s3wire.DefaultAlgorithm, io.Discard)
	if err == nil {
		defer c.bucket.Release(entry)
		err = c.bucket.Put(c.ctx, c.view, c.key, entry, condition)
	}
	if err != nil && !errors.Is(err, errDone) {
		return nil, err
	}
	return entry, c.stored(entry)
}

// keeper is Bucket.Store or Bucket.Carry.
type keeper = func(context.Context, *branch.View, io.Reader) (*index.Entry, error)

// store passes the request's body to keep, and copies it to also. If the request has no
// checksum, the entry gets one of the fallback kind, which may be nil.
func (c *call) store(keep keeper, meta map[string]string, fallback *s3wire.Algorithm, also io.Writer) (*index.Entry, error) {
	if c.ContentLength == 0 && c.Header.Get("Content-Length") == "" {
		return nil, s3wire.MissingContentLength
	}
	body, err := c.OpenBody()
	if err != nil {
		return nil, err
	}
	md5, err := body.MD5(c.Header)
	if err != nil {
		return nil, err
	}
	algorithm, sum, err := body.Checksum(c.Header, fallback)
	if err != nil {
		return nil, err
	}
	var entry *index.Entry
	contents := c.storing(io.TeeReader(body, also), body.Size)
	if err = c.checkRoom(body.Size); err == nil {
		entry, err = keep(c.ctx, c.view, contents)
	}
	if bucket.MayBeDone(c.ctx, err) {
		if _, err := io.Copy(io.Discard, contents); err != nil {
			return nil, err
		}
		entry, err = &index.Entry{}, cmp.Or(c.bucket.Refuse(c.ctx, c.view, hex.EncodeToString(md5.Sum(nil)), err), errDone)
	}
	if err != nil && !errors.Is(err, errDone) {
		return nil, err
	}
	entry.ETag, entry.Meta = hex.EncodeToString(md5.Sum(nil)), meta
	if algorithm != nil {
		bucket.SetChecksum(entry, bucket.Checksum{Algorithm: algorithm, Value: s3wire.Encode(sum)})
	}
	return entry, err
}

// errDone comes with the entry of a body that was not stored, since an earlier attempt at its request has succeeded.
var errDone = errors.New("an earlier attempt has succeeded")

// checkRoom refuses a body that the branch has no room for, before any of it is stored.
func (c *call) checkRoom(size int64) error {
	err := c.bucket.CheckUpload(c.ctx, c.view, size)
	if err != nil && c.Header.Get("Expect") == "" && !bucket.MayBeDone(c.ctx, err) {
		_, _ = io.Copy(io.Discard, c.Body) // a client that is still sending would miss the answer
	}
	return err
}

func (c *call) stored(entry *index.Entry) error {
	c.w.Header()["ETag"] = []string{etag(entry)}
	c.setChecksum(entry)
	return nil
}
