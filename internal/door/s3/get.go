package s3

import (
	"cmp"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/objects/bucket"
)

func (c *call) find(key string) (index.Record, error) {
	record, err := c.bucket.Get(c.ctx, c.view, key)
	if err == nil && record.Entry == nil {
		err = s3wire.NoSuchKey
	}
	return record, err
}

// using runs fn on the key's version, and again on the next one if that is replaced too soon.
func (c *call) using(key string, fn func(index.Record) error) error {
	for {
		record, err := c.find(key)
		if err != nil {
			return err
		}
		if err := fn(record); err != bucket.ErrReplaced {
			return err
		}
	}
}

func (c *call) getObject() error {
	return c.using(c.key, func(record index.Record) error {
		entry := record.Entry
		if err := c.checkRead("", entry); err != nil {
			c.setValidators(entry)
			return err
		}
		span, err := c.span(entry)
		if err != nil {
			return err
		}
		if c.Method == http.MethodGet && span.Length > callBytes {
			leave, err := c.admission.admit(c.ctx, c.view.Branch, span.Length)
			if err != nil {
				return err
			}
			defer leave()
		}
		out := &download{call: c, entry: entry, span: span}
		if c.Method == http.MethodGet {
			err = c.read(out, record, span)
		}
		if err == nil {
			out.start()
		} else if out.started {
			c.countRefusal(translate(err))
			slog.Debug("a download was cut short", "key", c.key, "error", err)
			panic(http.ErrAbortHandler) // the client sees a body shorter than its length
		}
		return err
	})
}

// span returns the bytes that the request asks for, by Range or by part number.
func (c *call) span(entry *index.Entry) (s3wire.Range, error) {
	wanted := c.Header.Get("Range")
	if !c.Query.Has("partNumber") {
		if only := c.Header.Get("If-Range"); only != "" && only != etag(entry) {
			wanted = ""
		}
		return s3wire.ParseRange(wanted, entry.Size)
	}
	number, err := c.partNumber()
	sizes := bucket.PartSizes(entry)
	if sizes == nil {
		sizes = []int64{entry.Size}
	}
	switch {
	case err != nil:
		return s3wire.Range{}, err
	case wanted != "":
		return s3wire.Range{}, s3wire.InvalidRequest.Withf("a request cannot have both a Range and a partNumber")
	case number > len(sizes):
		return s3wire.Range{}, s3wire.InvalidPartNumber
	}
	span := s3wire.Range{Length: sizes[number-1], Partial: sizes[number-1] > 0}
	for _, size := range sizes[:number-1] {
		span.Offset += size
	}
	return span, nil
}

// download sends the response's header with the first bytes, so that a failure
// before then still gets an error response.
type download struct {
	*call
	entry   *index.Entry
	span    s3wire.Range
	started bool
}

func (d *download) Write(p []byte) (int, error) {
	d.start()
	d.limitStall()
	n, err := d.w.Write(p)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = s3wire.RequestTimeout
	}
	return n, err
}

func (d *download) start() {
	if d.started {
		return
	}
	d.started = true
	header, entry := d.w.Header(), d.entry
	d.setValidators(entry)
	header.Set("Content-Type", bucket.DefaultContentType)
	for name, value := range entry.Meta {
		if strings.HasPrefix(name, "x-amz-meta-") {
			header[name] = []string{value} // boto3 keeps the case of these names
		} else if blob.ObjectHeader(name) {
			header.Set(name, value)
		}
	}
	for name, values := range d.Query {
		if name, ok := strings.CutPrefix(name, "response-"); ok && blob.ObjectHeader(name) {
			header.Set(name, values[0])
		}
	}
	if tags := entry.Meta[blob.TagsMeta]; tags != "" {
		header.Set("X-Amz-Tagging-Count", strconv.Itoa(1+strings.Count(tags, "&")))
	}
	if d.Query.Has("partNumber") {
		if count := len(bucket.PartSizes(entry)); count > 0 {
			header.Set("X-Amz-Mp-Parts-Count", strconv.Itoa(count))
		}
	}
	if strings.EqualFold(d.Header.Get("X-Amz-Checksum-Mode"), "ENABLED") {
		sum, parts := bucket.ChecksumOf(entry), bucket.PartChecksums(entry)
		if number, err := d.partNumber(); err == nil && len(parts) > 0 {
			header.Set(sum.Algorithm.Header(), parts[number-1])
			header.Set("X-Amz-Checksum-Type", sum.Type())
		} else if d.span.Length == entry.Size {
			d.setChecksum(entry)
		}
	}
	d.span.Send(d.w, entry.Size)
}

func (c *call) setValidators(entry *index.Entry) {
	c.w.Header()["ETag"] = []string{etag(entry)}
	c.w.Header().Set("Last-Modified", modified(entry).Format(http.TimeFormat))
}

func (c *call) setChecksum(entry *index.Entry) {
	if sum := bucket.ChecksumOf(entry); sum.Algorithm != nil {
		c.w.Header().Set(sum.Algorithm.Header(), sum.Value)
		c.w.Header().Set("X-Amz-Checksum-Type", sum.Type())
	}
}

func addChecksum(doc *s3wire.Document, entry *index.Entry) *s3wire.Document {
	if sum := bucket.ChecksumOf(entry); sum.Algorithm != nil {
		doc.Text("Checksum"+sum.Algorithm.Name, sum.Value).Text("ChecksumType", sum.Type())
	}
	return doc
}

func storageClass(entry *index.Entry) string {
	return cmp.Or(entry.Meta[storageClassHeader], standardClass)
}

func (c *call) getAttributes() error {
	record, err := c.find(c.key)
	if err != nil {
		return err
	}
	entry, doc := record.Entry, s3wire.NewDocument("GetObjectAttributesResponse")
	for name := range strings.SplitSeq(strings.Join(c.Header.Values("X-Amz-Object-Attributes"), ","), ",") {
		name = strings.TrimSpace(name)
		switch name {
		case "ETag":
			doc.Text(name, entry.ETag)
		case "ObjectSize":
			doc.Int(name, entry.Size)
		case "StorageClass":
			doc.Text(name, storageClass(entry))
		case "Checksum":
			addChecksum(doc.Open(name), entry).Close()
		case "ObjectParts":
			err = errors.Join(err, c.addParts(doc, entry))
		default:
			err = errors.Join(err, s3wire.InvalidArgument.Withf("an object has no attribute %q", name))
		}
	}
	if err != nil {
		return err
	}
	c.w.Header().Set("Last-Modified", modified(entry).Format(http.TimeFormat))
	return c.send(doc)
}

// addParts lists the parts only if their upload asked for checksums, as S3 does.
func (c *call) addParts(doc *s3wire.Document, entry *index.Entry) error {
	after, afterErr := strconv.ParseUint(cmp.Or(c.Header.Get("X-Amz-Part-Number-Marker"), "0"), 10, 31)
	limit, limitErr := strconv.ParseUint(cmp.Or(c.Header.Get("X-Amz-Max-Parts"), strconv.Itoa(maxPage)), 10, 31)
	if afterErr != nil || limitErr != nil {
		return s3wire.InvalidArgument.Withf("x-amz-part-number-marker and x-amz-max-parts must be whole numbers")
	}
	sizes, sums := bucket.PartSizes(entry), bucket.PartChecksums(entry)
	if len(sizes) == 0 {
		return nil
	}
	defer doc.Open("ObjectParts").Int("PartsCount", int64(len(sizes))).Close()
	if len(sums) == 0 {
		return nil
	}
	last := min(int(after)+min(int(limit), maxPage), len(sums))
	doc.Int("PartNumberMarker", int64(after)).Int("NextPartNumberMarker", int64(last)).Int("MaxParts", int64(limit)).Bool("IsTruncated", last < len(sums))
	for i := int(after); i < last; i++ {
		doc.Open("Part").Int("PartNumber", int64(i+1)).Int("Size", sizes[i]).Text("Checksum"+bucket.ChecksumOf(entry).Algorithm.Name, sums[i]).Close()
	}
	return nil
}
