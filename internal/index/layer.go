package index

import (
	"context"
	"fmt"
	"time"

	"github.com/tidwall/btree"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/codec"
	"github.com/tinedb/tine/internal/index/shard"
)

// layer is a branch's view at one version, less main: its own versions over
// those of every other ancestor, in one tree that shares nodes with its
// parent's. A lookup is therefore one search here and one in main, at any
// depth. A layer never changes once others can see it.
type layer struct {
	id      layerID
	parent  *layer         // nil for a child of main
	main    branch.Version // the cut of main beneath
	tree    btree.Map[string, *Record]
	head    branch.Version // the tree has the branch's versions through this one
	bytes   int64          // of memory, beyond the parent's
	checked time.Time      // when head was last known to be the branch's
}

type layerID struct {
	branch branch.ID
	at     branch.Version // a cut, or shard.Latest
}

// Estimates of memory, in bytes.
const (
	layerBytes  = 512
	recordBytes = 128 // a Record and its place in a node
	entryBytes  = 192
	itemBytes   = 96   // an extent, a link or a header
	pathBytes   = 4096 // the nodes that a branch's first write copies
)

// edit returns a copy of l that may be changed.
func (l *layer) edit() *layer {
	next := *l
	next.tree = *next.tree.Copy() // Copy writes to its receiver, so never call it on l's
	return &next
}

func (l *layer) set(key string, record *Record) {
	if l.bytes == layerBytes {
		l.bytes += pathBytes
	}
	l.bytes += record.bytes()
	if old, _ := l.tree.Set(key, record); old != nil && old.Stamp.Branch == l.id.branch {
		l.bytes -= old.bytes()
	}
}

func (r *Record) bytes() int64 {
	n := recordBytes + len(r.Key)
	if e := r.Entry; e != nil {
		n += entryBytes + len(e.Target) + itemBytes*(len(e.Extents)+len(e.Links))
		for name, value := range e.Meta {
			n += itemBytes + len(name) + len(value)
		}
	}
	return int64(n)
}

func (l *layer) add(versions []shard.Version) error {
	for _, v := range versions {
		record, err := recordOf(l.id.branch, v)
		if err != nil {
			return err
		}
		l.set(v.Key, &record)
	}
	return nil
}

func recordOf(id branch.ID, v shard.Version) (Record, error) {
	record := Record{Key: v.Key[1:], Stamp: Stamp{id, v.From}, Origin: Stamp{v.OriginBranch, v.OriginFrom}}
	if v.Deleted() {
		return record, nil
	}
	record.Entry = new(Entry)
	if err := codec.Unmarshal(v.Data, record.Entry); err != nil {
		return Record{}, fmt.Errorf("the index entry of %q is damaged: %w", record.Key, err)
	}
	return record, nil
}

var fetchDelta = onAnyCopy("delta", func(r *replica, ctx context.Context, q *shard.Query) (*shard.Delta, error) {
	var err error
	if q.At == shard.Latest {
		_, err = r.group.Barrier(ctx)
	} else {
		err = r.group.WaitApplied(ctx, uint64(q.At))
	}
	if err != nil {
		return nil, err
	}
	now := r.applied()
	defer now.Close()
	return now.Delta(q)
})

// catchUp returns l as of the version in its id, and the keys that a closed
// merge holds. For shard.Latest that is an instant during the call.
func (x *Index) catchUp(ctx context.Context, home branch.ShardID, l *layer, request string) (*layer, []string, error) {
	q := shard.Query{Branch: l.id.branch, Since: l.head, At: l.id.at, Request: request}
	next := l
	for {
		delta, err := fetchDelta.call(ctx, x, home, &q)
		if err != nil {
			return nil, nil, err
		}
		head := min(delta.Head, q.At)
		if next == l {
			if head <= l.head && time.Since(l.checked) < trustedFor/2 {
				return l, delta.Held, nil
			}
			next = l.edit()
		}
		if err := next.add(delta.Versions); err != nil {
			return nil, nil, err
		}
		if q.From == "" {
			next.head, next.checked = max(head, l.head), time.Now()
			if delta.Next == "" {
				return next, delta.Held, nil
			}
		}
		// Pages come from different instants, so follow the last of them with
		// whatever has changed since the first.
		if q.From = delta.Next; q.From == "" {
			q.Since = next.head
		}
	}
}

// blank returns the view of a branch that has written nothing.
func (x *Index) blank(ctx context.Context, view *branch.View) (*layer, error) {
	l := &layer{main: view.Cut.Index}
	if view.Parent.Branch != branch.Main {
		parent, err := x.layerAt(ctx, view.Parent, view.Cut.Index)
		if err != nil {
			return nil, err
		}
		l = &layer{parent: parent, main: parent.main, tree: parent.tree}
	}
	l.id, l.bytes = layerID{view.Branch, shard.Latest}, layerBytes
	return l, nil
}

// layerAt returns the view of a branch other than main as of one of its cuts.
func (x *Index) layerAt(ctx context.Context, view *branch.View, at branch.Version) (*layer, error) {
	id := layerID{view.Branch, at}
	if l := x.cache.get(id); l != nil {
		return l, nil
	}
	// Siblings arrive together, and none of them should fail because the first gave up.
	loaded := x.loading.DoChan(fmt.Sprint(id), func() (_ any, err error) {
		l := x.cache.get(layerID{view.Branch, shard.Latest})
		if l == nil || l.head > at {
			if l, err = x.blank(x.ctx, view); err != nil {
				return nil, err
			}
		}
		l = l.edit()
		l.id = id
		if l, _, err = x.catchUp(x.ctx, view.Shard, l, ""); err != nil {
			return nil, err
		}
		x.cache.put(l)
		return l, nil
	})
	select {
	case result := <-loaded:
		l, _ := result.Val.(*layer)
		return l, result.Err
	case <-ctx.Done():
		return nil, branch.ErrUnavailable.Withf("loading a cut of branch %d: %v", view.Branch, ctx.Err())
	}
}
