package s3

import (
	"encoding/base64"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/door/pace"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/objects/bucket"
)

const maxPage = 1000

// number reads a parameter that is not negative, and lowers it to most.
func (c *call) number(name string, otherwise, most int) (int, error) {
	if !c.Query.Has(name) {
		return otherwise, nil
	}
	n, err := strconv.ParseUint(c.Query.Get(name), 10, 31)
	if err != nil {
		return 0, s3wire.InvalidArgument.Withf("%s must be a whole number", name)
	}
	return min(int(n), most), nil
}

// listing is the response to any of the four kinds of listing.
type listing struct {
	*s3wire.Document
	query   bucket.Query
	escaped bool
}

func (c *call) beginListing(root, limitName, after string) (*listing, error) {
	limit, err := c.number(limitName, maxPage, maxPage)
	q := bucket.Query{Prefix: c.Query.Get("prefix"), Delimiter: c.Query.Get("delimiter"), After: after, Limit: limit, Within: c.scope.Prefix}
	encoding := c.Query.Get("encoding-type")
	switch {
	case err != nil:
		return nil, err
	case encoding != "" && encoding != "url":
		return nil, s3wire.InvalidArgument.Withf("encoding-type can only be url")
	case !utf8.ValidString(q.Prefix) || !utf8.ValidString(q.Delimiter) || !utf8.ValidString(after):
		return nil, s3wire.InvalidArgument.Withf("a prefix, delimiter or marker must be UTF-8")
	}
	l := &listing{s3wire.NewDocument(root).Optional("EncodingType", encoding), q, encoding != ""}
	l.Text("Prefix", l.key(q.Prefix)).Optional("Delimiter", l.key(q.Delimiter))
	return l, nil
}

func (l *listing) key(key string) string {
	if l.escaped {
		return s3wire.Escape(key)
	}
	return key
}

func (l *listing) end(page bucket.Page) *s3wire.Document {
	for _, prefix := range page.Prefixes {
		l.Open("CommonPrefixes").Text("Prefix", l.key(prefix)).Close()
	}
	return l.Bool("IsTruncated", page.Truncated)
}

// addObject leaves the element open.
func (l *listing) addObject(element string, record index.Record, withOwner bool) *s3wire.Document {
	entry := record.Entry
	l.Open(element).Text("Key", l.key(record.Key)).Time("LastModified", modified(entry)).Text("ETag", etag(entry)).Int("Size", entry.Size)
	if withOwner {
		addOwner(l.Document, "Owner")
	}
	return addClass(l.Document, entry)
}

func addClass(doc *s3wire.Document, entry *index.Entry) *s3wire.Document {
	if sum := bucket.ChecksumOf(entry); sum.Algorithm != nil {
		doc.Text("ChecksumAlgorithm", sum.Algorithm.Name).Text("ChecksumType", sum.Type())
	}
	return doc.Text("StorageClass", storageClass(entry))
}

func (c *call) beginObjects(root, after string) (*listing, bucket.Page, error) {
	l, err := c.beginListing(root, "max-keys", after)
	if err != nil {
		return nil, bucket.Page{}, err
	}
	l.Text("Name", c.config.Name).Int("MaxKeys", int64(l.query.Limit))
	settle, err := c.config.Pacer.Estimate(c.ctx, c.view.Branch)
	if err != nil {
		return nil, bucket.Page{}, err
	}
	page, err := c.bucket.List(c.ctx, c.view, l.query)
	settle(time.Duration(len(page.Records)+len(page.Prefixes)) * pace.Listed)
	return l, page, err
}

func (c *call) listObjects() error {
	l, page, err := c.beginObjects("ListBucketResult", c.Query.Get("marker"))
	if err != nil {
		return err
	}
	l.Text("Marker", l.key(l.query.After))
	if page.Truncated && l.query.Delimiter != "" {
		l.Text("NextMarker", l.key(page.Last))
	}
	for _, record := range page.Records {
		l.addObject("Contents", record, true).Close()
	}
	return c.send(l.end(page))
}

func (c *call) listObjectsV2() error {
	if c.Query.Get("list-type") != "2" {
		return s3wire.InvalidArgument.Withf("list-type can only be 2")
	}
	after, token := c.Query.Get("start-after"), c.Query.Get("continuation-token")
	if token != "" {
		last, err := base64.RawURLEncoding.DecodeString(token)
		after = string(last)
		if err != nil {
			return s3wire.InvalidArgument.Withf("the continuation token is not one that a listing returned")
		}
	}
	l, page, err := c.beginObjects("ListBucketResult", after)
	if err != nil {
		return err
	}
	l.Optional("StartAfter", l.key(c.Query.Get("start-after"))).Optional("ContinuationToken", token)
	l.Int("KeyCount", int64(len(page.Records)+len(page.Prefixes)))
	if page.Truncated {
		l.Text("NextContinuationToken", base64.RawURLEncoding.EncodeToString([]byte(page.Last)))
	}
	withOwner := c.Query.Get("fetch-owner") == "true"
	for _, record := range page.Records {
		l.addObject("Contents", record, withOwner).Close()
	}
	return c.send(l.end(page))
}

func (c *call) listVersions() error {
	l, page, err := c.beginObjects("ListVersionsResult", c.Query.Get("key-marker"))
	if err != nil {
		return err
	}
	l.Text("KeyMarker", l.key(l.query.After)).Text("VersionIdMarker", c.Query.Get("version-id-marker"))
	if page.Truncated {
		l.Text("NextKeyMarker", l.key(page.Last)).Text("NextVersionIdMarker", "null")
	}
	for _, record := range page.Records {
		l.addObject("Version", record, true).Text("VersionId", "null").Bool("IsLatest", true).Close()
	}
	return c.send(l.end(page))
}

func (c *call) listUploads() error {
	l, err := c.beginListing("ListMultipartUploadsResult", "max-uploads", c.Query.Get("key-marker"))
	if err != nil {
		return err
	}
	afterID := c.Query.Get("upload-id-marker")
	page, err := c.bucket.ListUploads(c.ctx, c.view, l.query, afterID)
	if err != nil {
		return err
	}
	last := bucket.UploadOf(page.Last)
	l.Text("Bucket", c.config.Name).Int("MaxUploads", int64(l.query.Limit))
	l.Text("KeyMarker", l.key(l.query.After)).Text("UploadIdMarker", afterID)
	l.Text("NextKeyMarker", l.key(last.Key)).Text("NextUploadIdMarker", last.ID)
	for _, record := range page.Records {
		upload := bucket.UploadOf(record.Key)
		l.Open("Upload").Text("Key", l.key(upload.Key)).Time("Initiated", modified(record.Entry))
		describeUpload(l.Document, upload, record.Entry).Close()
	}
	return c.send(l.end(page))
}
