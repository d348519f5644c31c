package attach

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/index"
)

// If Tine's state is lost, the real paths are all that is left. So contents that move reach their new
// path before they leave the old one, unless the old one is in the way. While they cannot, the old one stays.

// blocks reports whether another of main's paths cannot be written until this one has been removed.
func (m *mirror) blocks(r index.Reader, p *path) bool {
	if p.wanted() != nil {
		return true
	}
	// Some S3 servers keep keys as paths.
	return m.below(r, p.name) || m.space == index.Objects && len(firstOf(r.Scan(m.space, p.name+"/", p.name+"0"), 1)) > 0
}

// below reports whether main has something other than a directory above a path.
func (m *mirror) below(r index.Reader, name string) bool {
	for i := range len(name) {
		if name[i] != '/' {
			continue
		}
		if above := r.Get(m.space, m.mainKey(name[:i])).Entry; above != nil && !isDir(above) {
			return true
		}
	}
	return false
}

// nested reports whether a new key lies below another of main's, or above a real one.
func (m *mirror) nested(r index.Reader, p *path) bool {
	return m.space == index.Objects && p.placed.Entry == nil &&
		(m.below(r, p.name) || len(firstOf(r.Scan(m.space.Ledger(), m.key(placed, p.name+"/"), m.key(placed, p.name+"0")), 1)) > 0)
}

// caseTwins returns the names that, with all below them, a file system that ignores case would take for another of them.
func caseTwins(names []string) map[string]bool {
	first, twins := map[string]string{}, map[string]bool{}
	for _, name := range names {
		folded := strings.ToLower(name)
		if other, seen := first[folded]; seen {
			twins[name], twins[other] = true, true
		}
		first[folded] = name
	}
	return twins
}

// handles returns keys that an entry of main's shares with the placed record of a path that holds its contents.
func (m *mirror) handles(entry *index.Entry) (keys []string) {
	switch {
	case entry == nil || !entry.Mode.IsRegular():
		return nil
	case m.space == index.Objects:
		keys = append(keys, string(waiting)+"#"+entry.ETag+"\x00")
	case entry.Inode != 0:
		keys = append(keys, string(waiting)+"#"+strconv.FormatUint(entry.Inode, 16)+"\x00")
	}
	for _, e := range entry.Extents {
		if e.Original != nil {
			keys = append(keys, string(waiting)+"/"+e.Original.Path+"\x00")
		}
	}
	return slices.Compact(keys)
}

// noteWaiting records a write that has failed. One to a free path waits for no other path, and any other holds
// back only removals, for which nothing waits. So no two can wait for each other.
func (m *mirror) noteWaiting(txn index.Txn, j *job) {
	if j.err == nil || errors.Is(j.err, errUnchanged) || j.intent.Entry == nil || j.intent.Entry.Size <= 0 {
		return
	}
	for _, handle := range m.handles(j.intent.Entry) {
		if !slices.Contains(m.handles(j.placed.Entry), handle) && txn.Get(m.space.Ledger(), handle+j.name).Entry == nil {
			txn.Put(m.space.Ledger(), handle+j.name, &index.Entry{Target: j.name})
		}
	}
}

func (m *mirror) stillWaits(r index.Reader, record index.Record) bool {
	p := m.load(r, record.Entry.Target)
	handle := strings.TrimSuffix(record.Key, p.name)
	return !p.written() && slices.Contains(m.handles(p.wanted()), handle) && !slices.Contains(m.handles(p.placed.Entry), handle)
}

// awaited returns a path that should have the contents that are at this one, and does not yet.
func (m *mirror) awaited(r index.Reader, p *path) *path {
	kept := m.handles(p.wanted())
	for _, handle := range m.handles(p.placed.Entry) {
		if slices.Contains(kept, handle) {
			return nil
		}
		for record := range r.Scan(m.space.Ledger(), handle, strings.TrimSuffix(handle, "\x00")+"\x01") {
			if waiter := m.load(r, record.Entry.Target); m.stillWaits(r, record) && (waiter.placed.Entry == nil || p.wanted() == nil) {
				return waiter
			}
		}
	}
	return nil
}

// forgetWaiting removes the records of paths that wait no longer.
func (m *mirror) forgetWaiting(ctx context.Context) error {
	for from, more := string(waiting), true; more; {
		var last string
		err := m.update(ctx, func(txn index.Txn) error {
			page := firstOf(txn.Scan(m.space.Ledger(), from, string(waiting[0]+1)), stepPaths)
			more = len(page) == stepPaths
			for _, record := range page {
				last = record.Key
				if !m.stillWaits(txn, record) {
					txn.Put(m.space.Ledger(), record.Key, nil)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		from = last + "\x00"
	}
	return nil
}
