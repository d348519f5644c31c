package bucket

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

// A multipart upload is a record at KEY NUL ID in the Uploads space, and one for
// each part at 0xff ID NUMBER, past every key. Those records keep the parts'
// blobs, so the usual reclaim frees a part that is replaced, left out, aborted
// or discarded with its branch.

// S3's limits on parts.
const (
	MaxParts    = 10_000
	MinPartSize = 5 << 20
)

const uploadIDSize = 32

// Upload names a multipart upload.
type Upload struct{ Key, ID string }

func (u Upload) record() string { return u.Key + "\x00" + u.ID }

func (u Upload) parts() string { return past("") + u.ID }

func (u Upload) part(number int) string { return fmt.Sprintf("%s%05d", u.parts(), number) }

// UploadOf returns the upload behind a record from ListUploads, or behind its
// Page.Last. A common prefix gives an Upload with no ID.
func UploadOf(key string) Upload {
	if at := len(key) - uploadIDSize - 1; at >= 0 && key[at] == 0 {
		return Upload{key[:at], key[at+1:]}
	}
	return Upload{Key: key}
}

func (u Upload) get(r index.Reader) (*index.Entry, error) {
	if entry := r.Get(index.Uploads, u.record()).Entry; entry != nil && len(u.ID) == uploadIDSize {
		return entry, nil
	}
	return nil, s3wire.NoSuchUpload
}

func (u Upload) remove(txn index.Txn) {
	for record := range txn.Scan(index.Uploads, u.parts(), past(u.parts())) {
		txn.Put(index.Uploads, record.Key, nil)
	}
	txn.Put(index.Uploads, u.record(), nil)
}

// Begin starts an upload of an object that will have the given headers and kind of checksum.
func (b *Bucket) Begin(ctx context.Context, view *branch.View, key string, meta map[string]string, checksum Checksum) (Upload, error) {
	entry := &index.Entry{Modified: time.Now().UnixNano(), Meta: meta}
	SetChecksum(entry, checksum)
	u := Upload{key, fmt.Sprintf("%016x%016x", entry.Modified, rand.Uint64())}
	a, err := b.update(ctx, view, "", func(txn index.Txn) (answer, error) {
		txn.Put(index.Uploads, u.record(), entry)
		return answer{Upload: u.ID}, nil
	})
	return Upload{key, a.Upload}, err
}

// PutPart adds or replaces a part. Its entry comes from Store, or else shares
// the extents of source. It returns what Copy does.
func (b *Bucket) PutPart(ctx context.Context, view *branch.View, u Upload, number int, entry *index.Entry, source *index.Record) (*index.Entry, error) {
	body := entry.ETag
	if source != nil {
		body = ""
	}
	a, err := b.update(ctx, view, body, func(txn index.Txn) (answer, error) {
		if source != nil && txn.Get(index.Objects, source.Key).Stamp != source.Stamp {
			return answer{}, ErrReplaced
		}
		_, err := u.get(txn)
		if err == nil {
			txn.Put(index.Uploads, u.part(number), entry)
		}
		return summary(entry), err
	})
	return a.Entry, err
}

// Abort removes an upload and its parts.
func (b *Bucket) Abort(ctx context.Context, view *branch.View, u Upload) error {
	_, err := b.update(ctx, view, "", func(txn index.Txn) (answer, error) {
		_, err := u.get(txn)
		if err == nil {
			u.remove(txn)
		}
		return answer{}, err
	})
	return err
}

// Part is an uploaded part.
type Part struct {
	Number int
	*index.Entry
}

// Parts returns an upload's own entry, and up to limit of its parts after a number.
func (b *Bucket) Parts(ctx context.Context, view *branch.View, u Upload, after, limit int) (upload *index.Entry, parts []Part, err error) {
	err = b.index.Read(ctx, view, func(r index.Reader) (err error) {
		parts = nil
		for record := range r.Scan(index.Uploads, u.part(min(after, MaxParts)+1), past(u.parts())) {
			if len(parts) == limit {
				break
			}
			number, _ := strconv.Atoi(strings.TrimPrefix(record.Key, u.parts()))
			parts = append(parts, Part{number, record.Entry})
		}
		upload, err = u.get(r)
		return err
	})
	return upload, parts, err
}

// ListUploads returns a page of the uploads in progress, by key and then by
// age. With afterID it resumes among the uploads of the key q.After.
func (b *Bucket) ListUploads(ctx context.Context, view *branch.View, q Query, afterID string) (page Page, err error) {
	from := q.After + "\x01"
	if afterID != "" {
		from = Upload{q.After, afterID}.record() + "\x00"
	}
	err = b.index.Read(ctx, view, func(r index.Reader) error {
		page = q.page(r, index.Uploads, from, 1+uploadIDSize)
		return nil
	})
	return page, err
}

// Choice is a part as the client knows it.
type Choice struct {
	Number   int
	ETag     string
	Checksum string // optional
}

// Complete makes an object of the chosen parts, in one step with the end of the
// upload, if verify accepts it. A repeat succeeds while that object is current,
// so any client may retry after a lost reply. It returns what Copy does.
func (b *Bucket) Complete(ctx context.Context, view *branch.View, u Upload, choices []Choice, verify func(*index.Entry) error, condition Condition) (*index.Entry, error) {
	a, err := b.update(ctx, view, fmt.Sprint(choices), func(txn index.Txn) (answer, error) {
		upload, err := u.get(txn)
		if err != nil {
			if object := txn.Get(index.Objects, u.Key).Entry; object != nil && u.ID != "" && object.Meta[metaUpload] == u.ID {
				return summary(object), nil
			}
			return answer{}, err
		}
		object, err := u.assemble(txn, upload, choices)
		if err == nil {
			err = verify(object)
		}
		if err == nil {
			err = put(txn, u.Key, object, condition)
		}
		if err != nil {
			return answer{}, err
		}
		u.remove(txn)
		return summary(object), nil
	})
	return a.Entry, err
}

func (u Upload) assemble(r index.Reader, upload *index.Entry, choices []Choice) (*index.Entry, error) {
	for i := 1; i < len(choices); i++ {
		if choices[i].Number <= choices[i-1].Number {
			return nil, s3wire.InvalidPartOrder
		}
	}
	object := &index.Entry{Modified: time.Now().UnixNano(), Meta: Described(upload.Meta)}
	etags, sums, values := md5.New(), make([]s3wire.PartSum, len(choices)), make([]string, len(choices))
	checksum := ChecksumOf(upload)
	for i, choice := range choices {
		part := r.Get(index.Uploads, u.part(choice.Number)).Entry
		switch {
		case part == nil || part.ETag != choice.ETag || choice.Checksum != "" && choice.Checksum != ChecksumOf(part).Value:
			return nil, s3wire.InvalidPart.Withf("part %d was not uploaded, or has another ETag or checksum", choice.Number)
		case part.Size < MinPartSize && i < len(choices)-1:
			return nil, s3wire.EntityTooSmall
		}
		etag, _ := hex.DecodeString(part.ETag)
		etags.Write(etag)
		values[i] = ChecksumOf(part).Value
		if checksum.Algorithm == nil {
			values[i] = part.Meta[metaDefault]
		}
		sums[i] = s3wire.PartSum{Sum: values[i], Size: part.Size}
		object.Size, object.Extents = object.Size+part.Size, append(object.Extents, part.Extents...)
	}
	object.ETag = fmt.Sprintf("%x-%d", etags.Sum(nil), len(choices))
	object.Meta[metaParts], object.Meta[metaUpload] = encodeParts(sums), u.ID
	if checksum.Algorithm != nil {
		object.Meta[metaPartSums] = strings.Join(values, " ")
	} else if !slices.Contains(values, "") { // as a part from 0.1.0 has
		checksum = Checksum{Algorithm: s3wire.DefaultAlgorithm, Full: true}
	}
	if checksum.Full {
		checksum.Value = checksum.Algorithm.Join(sums)
	} else if checksum.Algorithm != nil {
		checksum.Value = checksum.Algorithm.Composite(sums)
	}
	SetChecksum(object, checksum)
	return object, nil
}
