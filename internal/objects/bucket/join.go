package bucket

import (
	"crypto/md5" //nolint:gosec // S3's ETag
	"encoding/base64"
	"encoding/hex"
	"maps"
	"net/url"
	"time"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/index"
)

// Blobs returns the store of the bucket's contents.
func (b *Bucket) Blobs() *blob.Store { return b.blobs }

// Join returns the entry of an object that has the given contents and both sides' changes
// to its headers and tags, or nil if those meet or are too many. It is as if put in one part.
func Join(base, ours, theirs *index.Entry, contents []byte) *index.Entry {
	was, our, meta := Described(base.Meta), Described(ours.Meta), Described(theirs.Meta)
	wasTags, ourTags, tags := takeTags(was), takeTags(our), takeTags(meta)
	if !applyChanges(meta, was, our) || !applyChanges(tags, wasTags, ourTags) || len(tags) > MaxTags {
		return nil
	}
	if len(tags) > 0 {
		query := url.Values{}
		for name, value := range tags {
			query.Set(name, value)
		}
		meta[blob.TagsMeta] = query.Encode()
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

// takeTags removes the tags from meta, and returns them.
func takeTags(meta map[string]string) map[string]string {
	query, _ := url.ParseQuery(meta[blob.TagsMeta]) // Encode wrote it
	delete(meta, blob.TagsMeta)
	tags := map[string]string{}
	for name := range query {
		tags[name] = query.Get(name)
	}
	return tags
}

// applyChanges gives theirs the changes from base to ours, and reports whether none met one of its own. An empty value is a value.
func applyChanges(theirs, base, ours map[string]string) bool {
	names := maps.Clone(base)
	maps.Copy(names, ours)
	for name := range names {
		agree := func(a, b map[string]string) bool {
			x, inA := a[name]
			y, inB := b[name]
			return x == y && inA == inB
		}
		switch value, kept := ours[name]; {
		case agree(ours, base):
		case !agree(theirs, base) && !agree(theirs, ours):
			return false
		case kept:
			theirs[name] = value
		default:
			delete(theirs, name)
		}
	}
	return true
}
