package index

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/tidwall/btree"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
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
	files   *Record        // the newest version in Files, in the nearest branch that has any
	head    branch.Version // the tree has the branch's versions through this one
	bytes   int64          // of memory, beyond the parent's
	names   int64          // bytes of the tree's records of files and objects, its ancestors' included
	shared  int64          // bytes of the nodes that it may yet copy
	checked time.Time      // when head was last known to be the branch's
}

type layerID struct {
	branch branch.ID
	at     branch.Version // a cut, or shard.Latest
}

// treeDegree trades the depth of a search against the bytes that a write copies.
const treeDegree = 8

// Estimates of memory, in bytes.
const (
	layerBytes  = 512
	recordBytes = 128 // a Record and its place in a node
	entryBytes  = 192
	itemBytes   = 96   // an extent, a link or a header
	pathBytes   = 1536 // the nodes that one write copies
	slotBytes   = 64   // a record's place in a copied node
)

// edit returns a copy of l that may be changed.
func (l *layer) edit() *layer {
	next := *l
	next.tree = *next.tree.Copy() // Copy writes to its receiver, so never call it on l's
	return &next
}

// set returns the record that it replaces, or nil.
func (l *layer) set(key string, record *Record) (old *Record) {
	if Space(key[0]) == Files && (l.files == nil || l.files.Stamp.Branch != record.Stamp.Branch || record.Stamp.From == 0 || record.Stamp.From > l.files.Stamp.From) {
		l.files = record // a transaction's has no version yet, and is given it in place
	}
	copied := min(pathBytes, l.shared)
	l.bytes, l.shared = l.bytes+copied+record.bytes(), l.shared-copied
	old, _ = l.tree.Set(key, record)
	if old != nil && old.Stamp.Branch == l.id.branch {
		l.bytes -= old.bytes()
	}
	if Space(key[0]) == Files || Space(key[0]) == Objects {
		l.names += record.bytes()
		if old != nil {
			l.names -= old.bytes()
		}
	}
	return old
}

func (r *Record) bytes() int64 {
	n := recordBytes + len(r.Key) + len(r.Note)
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
	if len(v.Data) == 0 {
		return record, nil
	}
	rest, err := codec.UnmarshalFirst(v.Data, &record.Entry)
	if err == nil && len(rest) > 0 {
		record.Note = bytes.Clone(rest)
	}
	if err != nil {
		return Record{}, fmt.Errorf("the index entry of %q is damaged: %w", record.Key, err)
	}
	return record, nil
}

var fetchCut = onAnyCopy("cut", func(r *replica, ctx context.Context, q *shard.Query) (*shard.Delta, error) {
	delta, err := r.deltaFrom(ctx, q.At, q)
	if err != shard.ErrUnsettled {
		return delta, err
	}
	settled, err := settleTail.call(ctx, r.index, r.home.Shard, &q.Branch)
	if err != nil {
		return nil, err
	}
	return r.deltaFrom(ctx, *settled, q)
})

// deltaFrom answers a query from a state that includes a version.
func (r *replica) deltaFrom(ctx context.Context, version branch.Version, q *shard.Query) (*shard.Delta, error) {
	now, err := r.reach(ctx, version)
	if err != nil {
		return nil, err
	}
	defer now.Close()
	return now.Delta(q)
}

func (x *Index) delta(ctx context.Context, home branch.ShardID, q shard.Query) (*shard.Delta, error) {
	if q.At != shard.Latest {
		// A follower is often half a second of commands behind, and a new fork's first read would wait for them all.
		if r := x.replica(home); r != nil && r.group.Applied() < uint64(q.At) {
			return fetchCut.callLeader(ctx, x, home, &q)
		}
		return fetchCut.call(ctx, x, home, &q)
	}
	reply, err := x.askLeader(ctx, home, &q)
	if err != nil {
		return nil, err
	}
	return reply.Delta, nil
}

// catchUp returns l as of the version in its id, and the keys that a closed
// merge holds. For shard.Latest that is an instant during the call.
func (x *Index) catchUp(ctx context.Context, home branch.ShardID, l *layer, request string) (*layer, []string, error) {
	q := shard.Query{Branch: l.id.branch, Since: l.head, At: l.id.at, Request: request}
	next := l
	for {
		delta, err := x.delta(ctx, home, q)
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
		q.From = delta.Next
		if q.From == "" {
			q.Since = next.head
		}
	}
}

// blank returns the view of a branch that has written nothing.
func (x *Index) blank(ctx context.Context, view *branch.View) (*layer, error) {
	var parent *layer
	if view.Parent.Branch != branch.Main {
		var err error
		parent, err = x.layerAt(ctx, view.Parent, view.Cut.Index)
		if err != nil {
			return nil, err
		}
	}
	return blankOver(parent, view.Cut.Index, layerID{view.Branch, shard.Latest}), nil
}

func blankOver(parent *layer, cut branch.Version, id layerID) *layer {
	l := &layer{id: id, parent: parent, main: cut, bytes: layerBytes}
	if parent == nil {
		l.tree = *btree.NewMap[string, *Record](treeDegree)
	} else {
		l.files, l.names = parent.files, parent.names
		l.main, l.tree, l.shared = parent.main, parent.tree, slotBytes*int64(parent.tree.Len())
	}
	return l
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
			l, err = x.blank(x.ctx, view)
			if err != nil {
				return nil, err
			}
		}
		l = l.edit()
		l.id = id
		l, _, err = x.catchUp(x.ctx, view.Shard, l, "")
		if err != nil {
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
