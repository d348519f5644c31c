package tree

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// Same reports whether two entries differ at most in times and inode numbers,
// so that it is no conflict for each side of a merge to have written one.
func (t *Tree) Same(ctx context.Context, a, b *index.Entry) (bool, error) {
	a, b = withRoots(a, b)
	if a == nil || b == nil {
		return a == b, nil
	}
	if !sameAttributes(a, b) {
		return false, nil
	}
	return t.blobs.Equal(ctx, a.Extents, b.Extents)
}

func sameAttributes(a, b *index.Entry) bool {
	return a.Mode == b.Mode && a.UID == b.UID && a.GID == b.GID && (isDir(a) || a.Size == b.Size) &&
		a.Target == b.Target && slices.Equal(a.Links, b.Links) && sameLabels(a, b)
}

// Land writes a merge's records, sets the times of the directories that gain or
// lose a name, and reports each record that breaks an invariant of the tree.
// Unused are those of the records' NewNumbers that the tree is known not to have.
func Land(txn index.Txn, records []index.Record, unused map[uint64]bool) []branch.Conflict {
	if len(records) == 0 {
		return nil
	}
	MarkWritten(txn)
	replaced := make([]index.Record, len(records))
	for i, record := range records {
		replaced[i] = txn.Get(index.Files, record.Key)
	}
	records = renumber(records, replaced, unused)
	// The tree is judged only once it is whole: a subdirectory's times lie among its parent's entries.
	for i, record := range records {
		txn.Land(index.Files, record.Key, record.Entry, record.Origin)
		if isDir(replaced[i].Entry) && !isDir(record.Entry) {
			dropTimes(txn, Path(record.Key))
		}
	}
	now := time.Now().UnixNano()
	var conflicts []branch.Conflict
	for i, record := range records {
		path, ours, theirs := Path(record.Key), record.Entry, replaced[i].Entry
		if detail := flaw(txn, path, ours, theirs); detail != "" && len(conflicts) < branch.MaxConflicts {
			conflicts = append(conflicts, branch.Conflict{
				ID:    branch.ConflictID(branch.Files, string(branch.TreeShape), path, fmt.Sprint(replaced[i].Stamp)),
				Store: branch.Files, Kind: branch.TreeShape, Key: path, Detail: detail,
				Base: Describe(theirs), Ours: Describe(ours), Theirs: Describe(theirs),
			})
		}
		if dir, _ := filewire.Split(path); path != "" && inode(ours) != inode(theirs) && isDir(get(txn, dir)) {
			txn.Put(index.Files, timesKey(dir), &index.Entry{Modified: now, Changed: now})
		}
	}
	return conflicts
}

// flaw says what is wrong with the merged tree in which ours has replaced theirs.
func flaw(merged index.Reader, path string, ours, theirs *index.Entry) string {
	if dir, _ := filewire.Split(path); ours != nil && !isDir(get(merged, dir)) {
		return fmt.Sprintf("%q would not be a directory after the merge", dir)
	}
	if isDir(theirs) && !isDir(ours) {
		if child := firstChild(merged, path); child != "" {
			return fmt.Sprintf("the directory would be removed, but would still hold %q", child)
		}
	}
	for _, entry := range []*index.Entry{ours, theirs} {
		if entry == nil {
			continue
		}
		for _, link := range entry.Links {
			other := get(merged, link)
			listed := other != nil && slices.Contains(other.Links, path)
			lists := ours != nil && slices.Contains(ours.Links, link)
			if listed != lists || listed && (other.Inode != ours.Inode || other.Changed != ours.Changed) {
				return fmt.Sprintf("it is a hard link of %q, which would not be merged with it", link)
			}
		}
	}
	return ""
}

func inode(entry *index.Entry) uint64 {
	if entry == nil {
		return 0
	}
	return entry.Inode
}

// Describe renders an entry for a diff or a conflict report. Nil gives null.
func Describe(entry *index.Entry) json.RawMessage {
	if entry == nil {
		return json.RawMessage("null")
	}
	described, _ := json.Marshal(struct { //nolint:errchkjson // nanoseconds in an int64 are always a valid year
		Mode     string    `json:"mode"`
		Size     int64     `json:"size"`
		Modified time.Time `json:"modified"`
		Target   string    `json:"target,omitempty"`
		Links    []string  `json:"links,omitempty"`
	}{entry.Mode.String(), entry.Size, time.Unix(0, entry.Modified).UTC(), entry.Target, entry.Links})
	return described
}

// KeepDirTimes is for the same two trees as KeepNumbers, and follows it. A directory has its old times if it lists what it did, and otherwise later ones.
func KeepDirTimes(txn index.Txn, old index.Reader, keys []string) {
	differs := map[string]bool{}
	for _, key := range keys {
		key = strings.TrimSuffix(key, "\x00")
		if !Mergeable(key) { // the root's own key has no name to end in
			key = Key("")
		}
		path := Path(key)
		dir, _ := filewire.Split(path)
		differs[dir] = differs[dir] || inode(get(txn, path)) != inode(get(old, path))
		if _, met := differs[path]; !met {
			differs[path] = false
		}
	}
	now := time.Now().UnixNano()
	for dir, changed := range differs {
		is, was := stat(txn, dir), stat(old, dir)
		var times *index.Entry
		switch {
		case !isDir(is) || !isDir(was):
		case changed && is.Modified <= was.Modified:
			times = &index.Entry{Modified: now, Changed: now}
		case !changed && sameAttributes(is, was) && (is.Modified != was.Modified || is.Changed != was.Changed):
			times = &index.Entry{Modified: was.Modified, Changed: was.Changed}
		}
		if times != nil {
			MarkWritten(txn)
			txn.Put(index.Files, timesKey(dir), times)
		}
	}
}

// MarkWritten goes with each write of a merge to a tree.
func MarkWritten(txn index.Txn) { txn.Put(index.Files, writtenKey, &index.Entry{}) }
