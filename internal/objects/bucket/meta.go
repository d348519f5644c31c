package bucket

import (
	"fmt"
	"maps"
	"net/url"
	"strings"

	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/index"
)

// Besides an object's headers and tags, its Meta holds these.
const (
	metaAlgorithm = ":algorithm" // of its checksum
	metaChecksum  = ":checksum"
	metaParts     = ":parts"  // the sizes of its parts, as runs: "2x5242880 1x17"
	metaPartSums  = ":sums"   // the checksums of its parts, if its upload asked for any
	metaDefault   = ":crc64"  // of a part of an upload that did not
	metaUpload    = ":upload" // the id of the upload that made it
	metaFull      = ":full"   // of an upload: its checksum is to cover the contents, not the parts
	// metaEncryption is how an attached object was encrypted, as a URL query of headers. Its copies are written back alike.
	metaEncryption = ":encryption"
)

// DefaultContentType is that of an object whose Meta has none.
const DefaultContentType = "binary/octet-stream"

// MaxTags is how many tags S3 lets an object have.
const MaxTags = 10

// Described returns a copy of the part of meta that the object's writer chose: headers and tags.
func Described(meta map[string]string) map[string]string {
	out := map[string]string{}
	for name, value := range meta {
		if blob.ObjectHeader(name) || name == blob.TagsMeta {
			out[name] = value
		}
	}
	if out["content-type"] == DefaultContentType {
		delete(out, "content-type")
	}
	return out
}

// Adopted returns the Meta of an entry for a real object with those headers.
func Adopted(headers map[string]string) map[string]string {
	meta, encryption := Described(headers), url.Values{}
	for name, value := range blob.Encryption(headers) {
		encryption.Set(name, value)
	}
	if len(encryption) > 0 {
		meta[metaEncryption] = encryption.Encode()
	}
	return meta
}

// Headers is the inverse of Adopted.
func Headers(meta map[string]string) map[string]string {
	headers := Described(meta)
	encryption, _ := url.ParseQuery(meta[metaEncryption]) // Adopted wrote it
	for name := range encryption {
		headers[name] = encryption.Get(name)
	}
	return headers
}

// Redescribed returns a copy of meta with other headers and tags.
func Redescribed(meta, described map[string]string) map[string]string {
	out := Described(described)
	if encryption := described[metaEncryption]; encryption != "" {
		out[metaEncryption] = encryption
	}
	for name, value := range meta {
		if strings.HasPrefix(name, ":") && name != metaUpload {
			out[name] = value
		}
	}
	return out
}

// Checksum is that of an object, a part or an upload. An upload's has no Value.
type Checksum struct {
	Algorithm *s3wire.Algorithm // nil if there is no checksum
	Value     string
	Full      bool // it is of the contents, not of the parts' checksums
}

// Type is S3's name for what the checksum covers.
func (c Checksum) Type() string {
	if c.Full {
		return "FULL_OBJECT"
	}
	return "COMPOSITE"
}

// ChecksumOf returns an entry's checksum.
func ChecksumOf(entry *index.Entry) Checksum {
	algorithm, _ := s3wire.FindAlgorithm(entry.Meta[metaAlgorithm]) // SetChecksum wrote it
	value := entry.Meta[metaChecksum]
	return Checksum{algorithm, value, entry.Meta[metaFull] != "" || value != "" && !strings.Contains(value, "-")}
}

// SetChecksum gives a checksum to an entry that has not been put.
func SetChecksum(entry *index.Entry, c Checksum) {
	if c.Algorithm == nil {
		return
	}
	meta := map[string]string{}
	maps.Copy(meta, entry.Meta)
	meta[metaAlgorithm] = c.Algorithm.Name
	if c.Value != "" {
		meta[metaChecksum] = c.Value
	} else if c.Full {
		meta[metaFull] = "yes"
	}
	entry.Meta = meta
}

func encodeParts(parts []s3wire.PartSum) string {
	var runs []string
	for start, i := 0, 1; i <= len(parts); i++ {
		if i == len(parts) || parts[i].Size != parts[start].Size {
			runs, start = append(runs, fmt.Sprintf("%dx%d", i-start, parts[start].Size)), i
		}
	}
	return strings.Join(runs, " ")
}

// PartSizes returns the sizes of the parts that an object was uploaded in, or
// nothing if it came in one request.
func PartSizes(entry *index.Entry) []int64 {
	var sizes []int64
	for run := range strings.FieldsSeq(entry.Meta[metaParts]) {
		var count, size int64
		_, _ = fmt.Sscanf(run, "%dx%d", &count, &size) // encodeParts wrote it
		for range count {
			sizes = append(sizes, size)
		}
	}
	return sizes
}

// PartChecksums returns the checksums of an object's parts, if its upload asked for them.
func PartChecksums(entry *index.Entry) []string { return strings.Fields(entry.Meta[metaPartSums]) }

// SetDefaultChecksum gives a part that has not been put its share of the checksum
// that an object gets if its upload asked for none. Clients are not shown it.
func SetDefaultChecksum(part *index.Entry, value string) {
	meta := map[string]string{metaDefault: value}
	maps.Copy(meta, part.Meta)
	part.Meta = meta
}
