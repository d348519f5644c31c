package s3

import (
	"context"
	"encoding/xml"
	"errors"
	"io"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/objects/bucket"
)

func (c *call) upload() bucket.Upload { return bucket.Upload{Key: c.key, ID: c.Query.Get("uploadId")} }

func (c *call) partNumber() (int, error) {
	number, err := strconv.Atoi(c.Query.Get("partNumber"))
	if err != nil || number < 1 || number > bucket.MaxParts {
		return 0, s3wire.InvalidArgument.Withf("partNumber must be from 1 to %d", bucket.MaxParts)
	}
	return number, nil
}

func (c *call) uploadDocument(root string) *s3wire.Document {
	return s3wire.NewDocument(root).Text("Bucket", c.config.Name).Text("Key", c.key)
}

func (c *call) beginUpload() error {
	meta, err := describe(c.Header)
	if err != nil {
		return err
	}
	var sum bucket.Checksum
	sum.Algorithm, err = s3wire.FindAlgorithm(c.Header.Get("X-Amz-Checksum-Algorithm"))
	if err != nil {
		return err
	}
	kind := c.Header.Get("X-Amz-Checksum-Type")
	if a := sum.Algorithm; a != nil {
		sum.Full = a.Name == "CRC64NVME" || a.IsCRC() && kind == "FULL_OBJECT"
	}
	if kind != "" && (sum.Algorithm == nil || kind != sum.Type()) {
		return s3wire.InvalidRequest.Withf("the checksum type %s does not go with the upload's checksum algorithm", kind)
	}
	upload, err := c.bucket.Begin(c.ctx, c.view, c.key, meta, sum)
	if err != nil {
		return err
	}
	if sum.Algorithm != nil {
		c.w.Header().Set("X-Amz-Checksum-Algorithm", sum.Algorithm.Name)
		c.w.Header().Set("X-Amz-Checksum-Type", sum.Type())
	}
	return c.send(c.uploadDocument("InitiateMultipartUploadResult").Text("UploadId", upload.ID))
}

func (c *call) putPart() error {
	number, err := c.partNumber()
	if err != nil {
		return err
	}
	upload, _, err := c.bucket.Parts(c.ctx, c.view, c.upload(), 0, 0)
	if bucket.MayBeDone(c.ctx, err) {
		return c.repeatPart(err)
	} else if err != nil {
		return err
	}
	algorithm := bucket.ChecksumOf(upload).Algorithm
	if c.Header.Get(copySourceHeader) != "" {
		return c.copyPart(number, algorithm)
	}
	entry, err := storePart(algorithm, func(also io.Writer) (*index.Entry, error) {
		return c.store(c.bucket.Store, nil, algorithm, also)
	})
	if err == nil {
		_, err = c.bucket.PutPart(c.ctx, c.view, c.upload(), number, entry, nil)
	}
	if err != nil && !errors.Is(err, errDone) {
		return err
	}
	return c.stored(entry)
}

// repeatPart answers a repeated request for a part of an upload that has ended.
func (c *call) repeatPart(refusal error) error {
	if c.Header.Get(copySourceHeader) != "" {
		return c.usingSource("CopyPartResult", func(index.Record) (*index.Entry, error) { return nil, refusal })
	}
	entry, err := c.store(func(context.Context, *branch.View, io.Reader) (*index.Entry, error) { return nil, refusal }, nil, nil, io.Discard)
	if !errors.Is(err, errDone) {
		return err
	}
	return c.stored(entry)
}

// storePart has store make a part of an upload that takes that kind of checksum, or none.
func storePart(algorithm *s3wire.Algorithm, store func(also io.Writer) (*index.Entry, error)) (*index.Entry, error) {
	if algorithm != nil {
		entry, err := store(io.Discard)
		if err == nil && bucket.ChecksumOf(entry).Algorithm != algorithm {
			err = s3wire.InvalidRequest.Withf("the upload takes %s checksums, not %s", algorithm.Name, bucket.ChecksumOf(entry).Algorithm.Name)
		}
		return entry, err
	}
	sum := s3wire.DefaultAlgorithm.New()
	entry, err := store(sum)
	if err == nil {
		bucket.SetDefaultChecksum(entry, s3wire.Encode(sum))
	}
	return entry, err
}

func (c *call) readChoices() ([]bucket.Choice, error) {
	var request struct {
		XMLName xml.Name `xml:"CompleteMultipartUpload"`
		Parts   []struct {
			PartNumber int
			ETag       string
			Checksum   string `xml:",any"`
		} `xml:"Part"`
	}
	if err := c.readXML(&request); err != nil {
		return nil, err
	}
	if n := len(request.Parts); n == 0 || n > bucket.MaxParts {
		return nil, s3wire.MalformedXML.Withf("an upload has from 1 to %d parts, not %d", bucket.MaxParts, n)
	}
	choices := make([]bucket.Choice, len(request.Parts))
	for i, part := range request.Parts {
		choices[i] = bucket.Choice{Number: part.PartNumber, ETag: strings.Trim(part.ETag, `"`), Checksum: part.Checksum}
	}
	return choices, nil
}

func (c *call) completeUpload() error {
	condition, err := c.writeCondition()
	if err != nil {
		return err
	}
	algorithm, wantSum, err := s3wire.HeaderChecksum(c.Header)
	if err != nil {
		return err
	}
	choices, err := c.readChoices()
	if err != nil {
		return err
	}
	verify := func(object *index.Entry) error {
		if size := c.Header.Get("X-Amz-Mp-Object-Size"); size != "" && size != strconv.FormatInt(object.Size, 10) {
			return s3wire.InvalidRequest.Withf("the parts make %d bytes, not %s", object.Size, size)
		}
		sum := bucket.ChecksumOf(object)
		if kind := c.Header.Get("X-Amz-Checksum-Type"); kind != "" && kind != sum.Type() {
			return s3wire.BadDigest.Withf("the upload's checksum is of type %s, not %s", sum.Type(), kind)
		}
		bare, _, _ := strings.Cut(sum.Value, "-")
		if algorithm != nil && (algorithm != sum.Algorithm || wantSum != sum.Value && wantSum != bare) {
			return s3wire.BadDigest.Withf("%s is not the checksum of the upload", algorithm.Header())
		}
		return nil
	}
	object, err := c.bucket.Complete(c.ctx, c.view, c.upload(), choices, verify, condition)
	if err != nil {
		return err
	}
	doc := c.uploadDocument("CompleteMultipartUploadResult").Text("Location", c.location()).Text("ETag", etag(object))
	return c.send(addChecksum(doc, object))
}

func (c *call) location() string {
	scheme := "http://"
	if c.TLS != nil {
		scheme = "https://"
	}
	return scheme + c.Host + s3wire.Escape(c.URL.Path)
}

func (c *call) abortUpload() error {
	if err := c.bucket.Abort(c.ctx, c.view, c.upload()); err != nil {
		return err
	}
	return c.noContent()
}

func (c *call) listParts() error {
	after, err := c.number("part-number-marker", 0, bucket.MaxParts)
	if err != nil {
		return err
	}
	limit, err := c.number("max-parts", maxPage, maxPage)
	if err != nil {
		return err
	}
	upload, parts, err := c.bucket.Parts(c.ctx, c.view, c.upload(), after, limit+1)
	if err != nil {
		return err
	}
	doc := describeUpload(c.uploadDocument("ListPartsResult"), c.upload(), upload)
	doc.Int("PartNumberMarker", int64(after)).Int("MaxParts", int64(limit)).Bool("IsTruncated", len(parts) > limit)
	for _, part := range parts[:min(limit, len(parts))] {
		doc.Open("Part").Int("PartNumber", int64(part.Number)).Time("LastModified", modified(part.Entry))
		addChecksum(doc.Text("ETag", etag(part.Entry)).Int("Size", part.Size), part.Entry).Close()
		after = part.Number
	}
	return c.send(doc.Int("NextPartNumberMarker", int64(after)))
}

func describeUpload(doc *s3wire.Document, upload bucket.Upload, entry *index.Entry) *s3wire.Document {
	addOwner(addOwner(doc.Text("UploadId", upload.ID), "Initiator"), "Owner")
	return addClass(doc, entry)
}
