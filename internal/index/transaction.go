package index

import (
	"iter"
	"slices"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/index/shard"
)

// The limits of one transaction, which is one entry of a Raft log unless it is a merge's.
const (
	MaxWrites = 250_000
	MaxBytes  = consensus.MaxCommand - 2<<20
)

// ErrTooLarge is the ErrLimit of a transaction that passes MaxBytes. It is returned as it is, and must be compared with ==.
var ErrTooLarge error = branch.ErrLimit.Withf("one step can change at most %d MiB of names and metadata; split it up", MaxBytes>>20)

// transaction is one run of a function against a reader. Its writes go into a
// private copy of the layer, which becomes the cached view if they commit.
type transaction struct {
	*reader
	answer   []byte // see Once
	repeat   bool   // as in Attempt
	before   *layer // as it was at the first write
	reads    []shard.Span
	seen     []*Entry // that were read, and have contents
	writes   []write
	slots    map[string]int // in writes, by key
	notes    int            // among them
	replaced []*Entry       // of the branch's own
	stored   []blob.Extent  // by a merge
}

type write struct {
	key    string
	record *Record // its Stamp has no From until it commits
}

func (t *transaction) see(record Record) {
	if record.Entry != nil && len(record.Entry.Extents) > 0 && record.Stamp.From != 0 {
		t.seen = append(t.seen, record.Entry)
	}
}

func (t *transaction) Get(space Space, key string) Record {
	record := t.reader.Get(space, key)
	if ownWrite := record.Stamp == (Stamp{Branch: t.layer.id.branch}); !ownWrite && !space.isPasts() { // which change only with their keys
		t.reads = append(t.reads, shard.Span{From: keyOf(space, key)})
		t.see(record)
	}
	return record
}

func (t *transaction) Scan(space Space, from, to string) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		frozen := t.layer
		if len(t.writes) > 0 {
			t.layer = frozen.edit() // the loop's body may write
		}
		span := t.scan(frozen, space, from, to, func(record Record) bool {
			t.see(record)
			return yield(record)
		})
		if span.From < span.To {
			t.reads = append(t.reads, span)
		}
	}
}

func (t *transaction) Put(space Space, key string, entry *Entry) { t.Land(space, key, entry, Stamp{}) }

func (t *transaction) Land(space Space, key string, entry *Entry, origin Stamp) {
	t.write(space, key, &Record{Entry: entry, Origin: origin})
}

func (t *transaction) Note(space Space, key string, note []byte) {
	before := len(t.writes)
	t.write(space, key, &Record{Note: note})
	t.notes += len(t.writes) - before
}

func (t *transaction) write(space Space, key string, record *Record) {
	if space < Files || space > ObjectPasts {
		t.err = branch.ErrInvalid.Withf("there is no space %d", space)
	}
	if len(t.writes) == 0 {
		t.before, t.layer, t.slots = t.layer, t.layer.edit(), map[string]int{}
	}
	w := write{keyOf(space, key), record}
	record.Key, record.Stamp = w.key[1:], Stamp{Branch: t.layer.id.branch}
	switch slot, again := t.slots[w.key]; {
	case again:
		t.writes[slot] = w
	case len(t.writes)-t.notes == MaxWrites && !space.isPasts():
		t.err = branch.ErrLimit.Withf("one step can change at most %d files or objects; split it up", MaxWrites)
		return
	default:
		t.slots[w.key] = len(t.writes)
		t.writes = append(t.writes, w)
	}
	if old := t.layer.set(w.key, w.record); old != nil && old.Entry != nil && old.Stamp.Branch == t.layer.id.branch {
		t.replaced = append(t.replaced, old.Entry)
	}
}

func (t *transaction) Upload(extents []blob.Extent) { t.stored = append(t.stored, extents...) }

// prepare fills in what the transaction read and wrote.
func (t *transaction) prepare(c *shard.Commit) error {
	c.Base, c.Reads, c.Answer = t.layer.head, shard.Join(t.reads), t.answer
	c.Writes = make([]shard.Version, len(t.writes))
	size := c.Reads.Bytes()
	for i, w := range t.writes {
		v := versionOf(w.key, w.record)
		if !v.Deleted() {
			c.Bytes += int64(len(v.Key) + len(v.Data))
		}
		c.Writes[i] = v
		size += weight(v)
		if size > MaxBytes && c.Merge == 0 { // at once, since versions that share their memory here do not once they are encoded
			return ErrTooLarge
		}
	}
	if c.Merge != 0 {
		c.Reads = c.Reads.Within(mergeReadBytes)
		c.Uploads = blobsOf(&Entry{Extents: t.stored}) // the merge's cuts keep the other blobs that it lands
		return nil
	}
	if size > MaxBytes {
		return ErrTooLarge
	}
	t.offerToTail(c)
	return t.findUploads(c)
}

// offerToTail lets a fork's commit be deferred, unless that would keep much garbage from being reclaimed.
func (t *transaction) offerToTail(c *shard.Commit) {
	if c.Branch == branch.Main || fault.Slow("tail") {
		return
	}
	kept := map[blob.ID]bool{}
	for _, v := range c.Writes {
		if Space(v.Key[0]) == Uploads { // whose parts are large, and soon garbage
			return
		}
		for _, id := range v.Blobs {
			kept[id] = true
		}
	}
	for _, entry := range t.replaced {
		for _, e := range entry.Extents {
			if e.Blob != "" && !kept[e.Blob] {
				c.Frees += e.Length
			}
		}
	}
	c.Defer = c.Frees <= blob.SmallSize
}

func versionOf(key string, record *Record) shard.Version {
	v := shard.Version{Key: key, OriginBranch: record.Origin.Branch, OriginFrom: record.Origin.From}
	if record.Entry != nil {
		v.Blobs, v.Data = blobsOf(record.Entry), codec.Marshal(record.Entry)
	}
	if record.Note != nil { // it follows the entry, or null
		v.Data = append(codec.Marshal(record.Entry), record.Note...)
	}
	return v
}

// weight is about how long a version is in a command.
func weight(v shard.Version) int { return len(v.Key) + len(v.Data) + 96*len(v.Blobs) + 16 }

// findUploads finds the blobs that the transaction did not get from a version
// that it read. Nothing keeps those, so the shard has to vouch for them.
func (t *transaction) findUploads(c *shard.Commit) error {
	known := map[blob.ID]bool{}
	for _, entry := range t.seen {
		for id := range blob.Needs(entry.Extents) {
			known[id] = true
		}
	}
	for _, v := range c.Writes {
		for _, id := range v.Blobs {
			if known[id] {
				continue
			}
			if id.Owner() != c.Branch {
				return branch.ErrInvalid.Withf("%q points into blob %s, which the branch neither uploaded nor read", v.Key[1:], id)
			}
			known[id] = true
			c.Uploads = append(c.Uploads, id)
			c.Bytes += id.Size()
			t.index.carry(c, Space(v.Key[0]), id)
		}
	}
	return nil
}

func blobsOf(entry *Entry) []blob.ID {
	return slices.Compact(slices.Sorted(blob.Needs(entry.Extents)))
}
