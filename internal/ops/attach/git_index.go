package attach

// Git rewrites its index when it only reads a tree, to renew what it caches there, and prompts and editors run it unasked. That must not
// stop write-back: the path would keep an index from before main's later commits, and whoever committed from that would undo them.
// So the placed record of an index says what it stages, and a real one that stages the same is unchanged.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/tinedb/tine/internal/blob"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/shard"
	"github.com/tinedb/tine/internal/protocol/merge/combine/gitrepo"
)

// The keys of such a record's Meta.
const (
	stagedKey = "staged" // a digest; empty if the file is no index
	sharedKey = "shared" // the path of the rest, if it is split
	formerKey = "former" // the digest of the last one at the path that staged something else
)

var errGitLock = errors.New("git has locked it outside Tine")

// mayBeGitIndex goes by the last name alone, since a git directory can have any. Only the contents tell.
func (m *mirror) mayBeGitIndex(name string) bool {
	_, last := filewire.Split(name)
	return m.space == index.Files && last == "index"
}

// isSharedIndex reports whether a path is the rest of a split index, to which git gives a new time whenever it reads it.
func isSharedIndex(name string) bool {
	_, last := filewire.Split(name)
	return strings.HasPrefix(last, "sharedindex.")
}

func isGitIndex(record *index.Entry) bool { return record != nil && record.Meta[stagedKey] != "" }

// unread reports whether a record has yet to say what its file stages, as one that was just adopted, or made before 0.7.0.
func (m *mirror) unread(name string, record *index.Entry) bool {
	return m.mayBeGitIndex(name) && record != nil && record.Mode.IsRegular() && record.Meta == nil
}

// readIndexes has the records of some paths say what they stage, if they have to.
func (m *mirror) readIndexes(ctx context.Context, names []string) error {
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !m.mayBeGitIndex(name) })
	if len(names) == 0 {
		return nil
	}
	return m.work(ctx, names, shard.Latest, examining)
}

// describeIndex returns the Meta for a record of some contents at a path.
func (m *mirror) describeIndex(ctx context.Context, name string, contents []blob.Extent) (map[string]string, error) {
	const magic = "DIRC"
	meta := map[string]string{stagedKey: ""}
	if size := blob.Size(contents); size < int64(len(magic)) || size > gitrepo.MaxIndex {
		return meta, nil
	}
	var start strings.Builder
	if err := m.blobs.Read(ctx, &start, contents, 0, int64(len(magic))); err != nil || start.String() != magic {
		return meta, err
	}
	own, others := holding{room: m.indexRoom[0]}, holding{room: m.indexRoom[1]}
	defer own.release()
	defer others.release()
	text, err := m.readWhole(ctx, &own, contents)
	if err != nil {
		return nil, err
	}
	var rest []byte
	var failure error // of the stores, which must not pass for a damaged index
	parsed, damage := gitrepo.ReadIndex(text, fileSource(func(shared string) ([]byte, error) {
		if dir, _ := filewire.Split(name); meta[sharedKey] == "" { // it is opened twice
			meta[sharedKey] = filewire.Join(dir, shared)
			rest, failure = m.readSharedIndex(ctx, &others, meta[sharedKey])
		}
		return rest, failure
	}))
	if damage == nil {
		meta[stagedKey] = parsed.Digest()
	}
	return meta, failure
}

// readSharedIndex takes the real file, or else main's. Its name is its hash, so either will do. It returns nil if there is none.
func (m *mirror) readSharedIndex(ctx context.Context, into *holding, name string) ([]byte, error) {
	item, err := m.look(ctx, name)
	if err != nil {
		return nil, err
	}
	if item != nil {
		return m.readWhole(ctx, into, blob.Adopt(*item))
	}
	p, err := m.current(ctx, name)
	if err != nil || p.main.Entry == nil {
		return nil, err
	}
	return m.readWhole(ctx, into, p.main.Entry.Extents)
}

// readWhole cuts short whatever is too large to be one of git's own files.
func (m *mirror) readWhole(ctx context.Context, into *holding, contents []blob.Extent) ([]byte, error) {
	size := min(blob.Size(contents), gitrepo.MaxIndex)
	if size == 0 {
		return nil, nil
	} else if err := into.room.Acquire(ctx, size); err != nil {
		return nil, err
	}
	into.size = size
	text := bytes.NewBuffer(make([]byte, 0, size))
	err := m.blobs.Read(ctx, text, contents, 0, size)
	return text.Bytes(), err
}

// indexRoom bounds the bytes that a node's jobs hold: of indexes, and of the shared parts of split ones. A job that has one may wait for the other.
type indexRoom [2]*semaphore.Weighted

func newIndexRoom() indexRoom {
	return indexRoom{semaphore.NewWeighted(gitrepo.MaxIndex), semaphore.NewWeighted(gitrepo.MaxIndex)}
}

// holding is the room that one file has taken.
type holding struct {
	room *semaphore.Weighted
	size int64
}

func (h *holding) release() { h.room.Release(h.size) }

// describeOriginal is describeIndex for an unchanged path. An original index is copied, since the next refresh will take it from main and every fork.
func (m *mirror) describeOriginal(ctx context.Context, record *index.Entry, item *blob.Item) (map[string]string, error) {
	meta, err := m.describeIndex(ctx, item.Path, blob.Adopt(*item))
	if err == nil && meta[stagedKey] != "" {
		err = m.secure(ctx, record)
	}
	return meta, err
}

// describeWrite is describeIndex for what a job is about to put at its path. It refuses while a git outside Tine has read the old index, and is yet to write its own.
func (m *mirror) describeWrite(ctx context.Context, j *job) (map[string]string, error) {
	if !m.mayBeGitIndex(j.name) || !j.intent.Entry.Mode.IsRegular() {
		return nil, nil
	}
	meta, err := m.describeIndex(ctx, j.name, j.intent.Entry.Extents)
	if err != nil || !isGitIndex(j.placed.Entry) {
		return meta, err
	}
	if old := j.placed.Entry.Meta; old[stagedKey] == meta[stagedKey] {
		meta[formerKey] = old[formerKey]
	} else {
		meta[formerKey] = old[stagedKey]
	}
	lock, err := m.current(ctx, j.name+".lock")
	if err != nil || lock.placed.Entry != nil || lock.intent.Entry != nil { // it is main's own
		return meta, err
	}
	held, err := m.look(ctx, lock.name)
	if err == nil && held != nil {
		err = fmt.Errorf("%w; if none is running, remove %q", errGitLock, lock.name)
	}
	return meta, err
}

// stagedBy returns the digest of a real index, or "" if it is none. The audit meets a refreshed one on every round, so that is remembered.
func (m *mirror) stagedBy(ctx context.Context, item *blob.Item) (string, error) {
	if item == nil || !item.Mode.IsRegular() {
		return "", nil
	}
	key := item.Tag + " " + stagedKey
	if digest, ok := m.digests.GetIfPresent(key); ok {
		return digest, nil
	}
	meta, err := m.describeIndex(ctx, item.Path, blob.Adopt(*item))
	if err == nil && meta[stagedKey] != "" {
		m.digests.Set(key, meta[stagedKey])
	}
	return meta[stagedKey], err
}

// changeAt is outsideChange for those who may leave a refreshed index as it is, or replace it.
func (m *mirror) changeAt(ctx context.Context, p *path, item *blob.Item) (refreshed bool, _ error) {
	changed := m.outsideChange(ctx, p.placed.Entry, item)
	if !isOutside(changed) || !isGitIndex(p.placed.Entry) {
		return false, changed
	}
	record := p.placed.Entry
	if staged, err := m.stagedBy(ctx, item); err != nil {
		return false, err
	} else if staged != record.Meta[stagedKey] {
		return false, changed
	}
	if same, err := m.sameContents(ctx, record, item); err != nil || same && errors.Is(changed, errRelabeled) { // which no git does
		return false, errors.Join(err, changed)
	}
	// In time git removes the rest of a split index that it no longer uses. If a rescan adopts that, main needs this index too.
	if shared := record.Meta[sharedKey]; shared != "" && p.written() {
		if rest, err := m.look(ctx, shared); err != nil || rest == nil {
			return false, errors.Join(err, changed)
		}
	}
	return true, nil
}

// fileSource is a directory whose files a function reads. It returns nil for one that is not there.
type fileSource func(name string) ([]byte, error)

func (source fileSource) Open(name string) (fs.File, error) {
	text, err := source(name)
	if err == nil && text == nil {
		err = fs.ErrNotExist
	}
	return sourceFile{Reader: bytes.NewReader(text), size: int64(len(text))}, err
}

// sourceFile is its own fs.FileInfo, of which only the size may be asked.
type sourceFile struct {
	io.Reader
	fs.FileInfo
	size int64
}

func (f sourceFile) Stat() (fs.FileInfo, error) { return f, nil }
func (f sourceFile) Size() int64                { return f.size }
func (sourceFile) Close() error                 { return nil }
