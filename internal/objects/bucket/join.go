package bucket

import (
	"crypto/md5" //nolint:gosec // S3's ETag
	"encoding/base64"
	"encoding/hex"
	"maps"
	"time"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/index"
)

// Blobs returns the store of the bucket's contents.
func (b *Bucket) Blobs() *blob.Store { return b.blobs }

// Join returns the entry of an object that has the given contents and both sides' changes
// to its headers and tags, or nil if those meet. It is as if put in one part.
func Join(base, ours, theirs *index.Entry, contents []byte) *index.Entry {
	was, our, meta := Described(base.Meta), Described(ours.Meta), Described(theirs.Meta)
	names := maps.Clone(was)
	maps.Copy(names, our)
	for name := range names {
		switch value, kept := our[name]; {
		case value == was[name]:
		case meta[name] != was[name] && meta[name] != value:
			return nil
		case kept:
			meta[name] = value
		default:
			delete(meta, name)
		}
	}
	if encryption := theirs.Meta[metaEncryption]; encryption != "" {
		meta[metaEncryption] = encryption
	}
	etag := md5.Sum(contents) //nolint:gosec // S3's ETag
	joined := &index.Entry{Modified: time.Now().UnixNano(), ETag: hex.EncodeToString(etag[:]), Meta: meta}
	if algorithm := ChecksumOf(theirs).Algorithm; algorithm != nil {
		sum := algorithm.New()
		sum.Write(contents)
		SetChecksum(joined, Checksum{algorithm, base64.StdEncoding.EncodeToString(sum.Sum(nil)), true})
	}
	return joined
}
