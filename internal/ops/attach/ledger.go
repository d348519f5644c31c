package attach

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/objects/bucket"
)

// mirror is one store that has real paths.
type mirror struct {
	index   *index.Index
	space   index.Space
	blobs   *blob.Store
	plain   blob.Plain
	reserve blob.Reserve

	reported   chan string // paths that a read on this node found changed
	attached   atomic.Bool
	digests    digests
	indexRoom  indexRoom
	digested   atomic.Bool
	rescues    rescues
	changes    changes
	warnings   warnings
	listed     atomic.Int64 // bytes, towards smallTree
	owner      atomic.Pointer[owner]
	pulse      atomic.Pointer[blob.Record]
	seen       atomic.Bool // the owner record was in the store at the last look
	writing    sync.Mutex  // keeps this node's jobs off each other's paths
	stragglers stragglers
	retried    string // the last mark that was tried again

	nextFormer string // the key at which forgetFormers goes on
}

func newMirror(x *index.Index, space index.Space, blobs *blob.Store) *mirror {
	m := &mirror{index: x, space: space, blobs: blobs, plain: blobs.Plain(), reserve: blobs.Plain(), reported: make(chan string, stepPaths), digests: newDigests()}
	m.rescues, m.changes, m.stragglers.paths = newRescues(), newChanges(), map[string]bool{}
	m.indexRoom = newIndexRoom()
	if space == index.Objects && m.plain.Mounted() {
		m.plain = objectDir{m.plain}
	}
	blobs.OnChanged, blobs.Retag, blobs.Guard, blobs.GuardDeletes = m.report, m.retag, m.present, m.owned
	blobs.Trusted, blobs.Change = m.seen.Load, m.change
	return m
}

// kind is the first byte of a ledger key. A path follows, in the order of a walk.
type kind string

const (
	// placed is what Tine last saw at a path: its tag in ETag, its mode, owner and time, a hash of
	// its attributes in Changed, a file's digest in Target, the file's number in main, what a git index stages in Meta, and the extents of an
	// original. The record's origin, or else its own stamp, is that of the version of main that the path holds.
	placed kind = "p"
	// intent is the entry that write-back may be putting at a path, or gone.
	intent kind = "i"
	// mark says in Target why a path is not as main has it. See also due.go.
	mark kind = "m"
	// linked is by identity, not by path. Of a real file with several names, it has one in Target, and the device in Inode.
	linked kind = "l"
	// waiting has, by a handle on some contents and then by path, a write that has failed. See order.go.
	waiting kind = "w"
	// former has, by path and then by first blob, the wrapped record of an original that has left. See former.go.
	former kind = "f"
	// owed has, by first blob, that of an original whose version has yet to be copied. See rescue.go.
	owed kind = "o"
	// state has the keys with which the first listing and the digests keep their places, and the store's owner.
	state kind = "s"
)

// gone is the intent to remove a path.
var gone = &index.Entry{Size: -1}

const pageSize = 1024

func (m *mirror) store() branch.Store {
	if m.space == index.Files {
		return branch.Files
	}
	return branch.Objects
}

func (m *mirror) key(k kind, name string) string {
	if m.space == index.Files {
		name = strings.ReplaceAll(name, "/", "\x00")
	}
	return string(k) + name
}

func (m *mirror) name(key string) string {
	if m.space == index.Files {
		return strings.ReplaceAll(key[1:], "\x00", "/")
	}
	return key[1:]
}

func (m *mirror) mainKey(name string) string {
	if m.space == index.Files {
		return tree.Key(treePath(name))
	}
	return name
}

// treePath returns main's name for a real path.
func treePath(name string) string {
	if name == blob.Root {
		return ""
	}
	return name
}

// path is what main and the ledger say of one real path.
type path struct {
	name                       string
	main, placed, intent, mark index.Record
}

func (m *mirror) load(r index.Reader, name string) *path {
	p := m.loadLedger(r, name)
	p.main = r.Get(m.space, m.mainKey(name))
	return p
}

// current is load as of now.
func (m *mirror) current(ctx context.Context, name string) (p *path, err error) {
	err = m.index.Read(ctx, mainView, func(r index.Reader) error { p = m.load(r, name); return nil })
	return p, err
}

// loadLedger leaves main out, so that a transaction does not conflict with main's writers.
func (m *mirror) loadLedger(r index.Reader, name string) *path {
	get := func(k kind) index.Record { return r.Get(m.space.Ledger(), m.key(k, name)) }
	return &path{name: name, placed: get(placed), intent: get(intent), mark: get(mark)}
}

// set writes one of a path's records, unless that would only delete nothing.
func (m *mirror) set(txn index.Txn, k kind, name string, entry *index.Entry, origin index.Stamp) {
	if key := m.key(k, name); entry != nil || txn.Get(m.space.Ledger(), key).Entry != nil {
		txn.Land(m.space.Ledger(), key, entry, origin)
	}
}

func (m *mirror) update(ctx context.Context, fn func(index.Txn) error) error {
	return m.index.Update(ctx, mainView, index.WriteOptions{}, fn)
}

// records yields those of one kind whose paths follow after. Each page is from a later instant.
func (m *mirror) records(ctx context.Context, k kind, after string) iter.Seq2[index.Record, error] {
	return func(yield func(index.Record, error) bool) {
		for from := m.key(k, after); ; {
			var page []index.Record
			err := m.index.Read(ctx, mainView, func(r index.Reader) error {
				page = firstOf(r.Scan(m.space.Ledger(), from+"\x00", string(k[0]+1)), pageSize)
				return nil
			})
			if err != nil {
				yield(index.Record{}, err)
				return
			}
			for _, record := range page {
				from = record.Key
				if !yield(record, nil) {
					return
				}
			}
			if len(page) < pageSize {
				return
			}
		}
	}
}

func firstOf(records iter.Seq[index.Record], n int) (page []index.Record) {
	for record := range records {
		page = append(page, record)
		if len(page) == n {
			break
		}
	}
	return page
}

func (m *mirror) page(ctx context.Context, k kind, after string) (names []string, err error) {
	for record, err := range m.records(ctx, k, after) {
		if err != nil {
			return nil, err
		}
		names = append(names, m.name(record.Key))
		if len(names) == pageSize {
			break
		}
	}
	return names, nil
}

func (m *mirror) eachPage(ctx context.Context, k kind, fn func(names []string) error) error {
	for after := ""; ; {
		names, err := m.page(ctx, k, after)
		if err != nil || len(names) == 0 {
			return err
		}
		after = names[len(names)-1]
		if err := fn(names); err != nil {
			return err
		}
	}
}

func isDir(entry *index.Entry) bool { return entry != nil && entry.Mode.IsDir() }

// wanted returns what the path should hold, or nil.
func (p *path) wanted() *index.Entry {
	if entry := p.main.Entry; entry != nil && blob.Storable(entry.Mode) {
		return entry
	}
	return nil
}

// written reports whether, for all that the ledger knows, the path is as main has it.
func (p *path) written() bool {
	if p.wanted() == nil || p.placed.Entry == nil {
		return p.wanted() == nil && p.placed.Entry == nil
	}
	return p.holding() == p.main.Stamp
}

// holding returns the stamp of the version of main that the path holds.
func (p *path) holding() index.Stamp { return cmp.Or(p.placed.Origin, p.placed.Stamp) }

// look returns what is at a real path, or nil.
func (m *mirror) look(ctx context.Context, name string) (*blob.Item, error) {
	item, err := m.plain.Stat(ctx, name)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !blob.Storable(item.Mode) {
		return nil, nil
	}
	return &item, err
}

// adopted returns main's entry for an item that lies in extents, and its placed record.
func (m *mirror) adopted(item *blob.Item, extents []blob.Extent, digest string) (entry, record *index.Entry) {
	entry = &index.Entry{Size: item.Size, Modified: filewire.Nanoseconds(item.Modified), Extents: extents}
	if m.space == index.Files {
		entry.Mode, entry.UID, entry.GID, entry.Inode, entry.Changed = item.Mode, item.UID, item.GID, filewire.NewInode(), entry.Modified
		if item.Path == blob.Root {
			entry.Inode = filewire.RootInode
		}
		entry.Target, entry.Size = item.Target, item.Size+int64(len(item.Target))
		entry.Meta, entry.Vouched, entry.Owned = item.Meta, blob.Privileged(*item), true
	} else {
		entry.ETag, entry.Meta = item.Tag, bucket.Adopted(item.Meta)
	}
	record = m.sighting(item)
	record.Extents, record.Inode, record.Target, record.Vouched = extents, entry.Inode, digest, true
	return entry, record
}

// itemOf returns what Plain.Replace needs to put an entry at a path.
func (m *mirror) itemOf(name string, e *index.Entry) blob.Item {
	item := blob.Item{
		Path: name, Size: blob.Size(e.Extents), Modified: time.Unix(0, e.Modified),
		Mode: e.Mode, UID: e.UID, GID: e.GID, Target: e.Target, Meta: e.Meta,
		KeepAttributes: m.space == index.Files,
		KeepOwner:      e.Owned || slices.ContainsFunc(e.Extents, func(e blob.Extent) bool { return e.Original != nil }),
	}
	if m.space == index.Objects {
		item.Meta = bucket.Headers(e.Meta)
	}
	return item
}
