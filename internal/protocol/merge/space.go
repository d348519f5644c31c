package merge

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/objects/bucket"
	"github.com/tinedb/tine/internal/protocol/merge/combine"
	"github.com/tinedb/tine/internal/protocol/merge/combine/gitrepo"
)

// Space is what a merge must be told about one of the index's maps. Files and
// objects are merged by the same code; they differ only in this.
type Space struct {
	id        index.Space
	store     branch.Store
	mergeable func(key string) bool
	name      func(key string) string // as users write it
	under     func(name, prefix string) bool
	describe  func(*index.Entry) json.RawMessage
	same      func(ctx context.Context, a, b *index.Entry) (bool, error)
	blobs     *blob.Store
	joinEntry func(base, ours, theirs *index.Entry, contents []byte) *index.Entry
	joins     map[string]joinedText    // by key; see remembering
	digests   map[string]digest        // by extents
	tallies   map[string]combine.Tally // the same
	hashes    gitrepo.Hashes
	findings  map[[sha256.Size]byte]bool // about SQLite's files; see recall
}

// remembering returns a copy for one merge. Its transaction runs again whenever the target
// writes a key that it has read, and would never end if each run read all the contents anew.
func (s Space) remembering() Space {
	same, compared := s.same, map[[sha256.Size]byte]bool{}
	s.joins, s.digests, s.hashes = map[string]joinedText{}, map[string]digest{}, gitrepo.Hashes{}
	s.tallies, s.findings = map[string]combine.Tally{}, map[[sha256.Size]byte]bool{}
	s.same = func(ctx context.Context, a, b *index.Entry) (bool, error) {
		pair := sha256.Sum256(codec.Marshal([]*index.Entry{a, b}))
		if equal, known := compared[pair]; known {
			return equal, nil
		}
		equal, err := same(ctx, a, b)
		if err == nil {
			compared[pair] = equal
		}
		return equal, err
	}
	return s
}

// Files returns the Space of a file tree.
func Files(t *tree.Tree) Space {
	return Space{
		id: index.Files, store: branch.Files,
		mergeable: tree.Mergeable, name: tree.Path, describe: tree.Describe, same: t.Same,
		under: underPath, blobs: t.Blobs(), joinEntry: tree.Join,
	}
}

// Objects returns the Space of a bucket.
func Objects(b *bucket.Bucket) Space {
	return Space{
		id: index.Objects, store: branch.Objects,
		mergeable: func(string) bool { return true }, name: func(key string) string { return key },
		under: strings.HasPrefix, describe: describeObject, same: b.Same, blobs: b.Blobs(), joinEntry: bucket.Join,
	}
}

// landObjects gives each the time of landing: the target's readers ask whether it has changed since they last saw it.
func landObjects(txn index.Txn, records []index.Record) {
	now := time.Now().UnixNano()
	for _, record := range records {
		if record.Entry != nil {
			record.Entry = new(*record.Entry)
			record.Entry.Modified = now
		}
		txn.Land(index.Objects, record.Key, record.Entry, record.Origin)
	}
}

func describeObject(e *index.Entry) json.RawMessage {
	if e == nil {
		return json.RawMessage("null")
	}
	text, _ := json.Marshal(map[string]any{"size": e.Size, "etag": e.ETag, "modified": time.Unix(0, e.Modified).UTC()})
	return text
}
