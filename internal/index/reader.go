package index

import (
	"context"
	"iter"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index/shard"
)

// reader is a layer over this node's copy of main. For main itself the layer
// is empty, but for a transaction's own writes.
type reader struct {
	ctx    context.Context
	index  *Index
	layer  *layer
	main   instant  // opened by the first call that gets past the layer
	intact bool     // the cut of main has been checked
	revert bool     // that cut may be a shard.Narrow's
	held   []string // keys of a closed merge, sorted
	// waits is set by a read of a held key: the result is void.
	waits bool
	err   error
}

func keyOf(space Space, key string) string { return string(rune(space)) + key }

func spanOf(space Space, from, to string) shard.Span {
	if to == "" {
		return shard.Span{From: keyOf(space, from), To: keyOf(space+1, "")}
	}
	return shard.Span{From: keyOf(space, from), To: keyOf(space, to)}
}

func (r *reader) close() {
	if r.main.View != nil {
		r.main.Close()
	}
}

// inherits reports whether the view shows versions in space by that branch.
func (r *reader) inherits(space Space, from branch.ID) bool {
	return shard.Inherited(byte(space)) || from == r.layer.id.branch
}

// openMain reports whether main can be read. The cut is checked in the very
// state that is then read, so no pause can let reclaim slip in between.
func (r *reader) openMain() bool {
	if !r.reachMain() || r.intact {
		return r.err == nil
	}
	r.intact = true
	// The check is remembered under the empty key, which no record has.
	checked := keyAt{cut: r.layer.main}
	if last := r.index.inherited.get(checked); last != nil && !r.main.machine.RetainedSince(last.seen) {
		return true
	}
	b := r.main.Branch(branch.Main)
	r.err = r.main.IntactFor(r.revert, branch.Main, &b, r.layer.main)
	if r.err == nil && !r.revert {
		r.index.inherited.put(checked, &sighting{seen: r.main.version()})
	}
	return r.err == nil
}

func (r *reader) reachMain() bool {
	if r.main.View == nil && r.err == nil {
		r.main, r.err = r.index.main(r.ctx, r.layer.main)
	}
	return r.err == nil
}

func (r *reader) decode(v shard.Version) Record {
	record, err := recordOf(branch.Main, v)
	if err != nil {
		r.err = err
	}
	return record
}

func (r *reader) touch(span shard.Span) {
	i, found := slices.BinarySearch(r.held, span.From)
	r.waits = r.waits || found || i < len(r.held) && r.held[i] < span.To
}

func (r *reader) Get(space Space, key string) Record {
	full := keyOf(space, key)
	r.touch(shard.Span{From: full})
	if record, ok := r.layer.tree.Get(full); ok && r.inherits(space, record.Stamp.Branch) {
		return *record
	}
	if !r.inherits(space, branch.Main) {
		return Record{Key: key}
	}
	if record := r.recall(full); record != nil {
		return record.Record
	}
	return r.fromMain(full)
}

// recall returns what main shows of a key, if this node remembers.
func (r *reader) recall(key string) *sighting {
	x, cut := r.index, r.layer.main
	if s := x.inherited.get(keyAt{key, shard.Latest}); s != nil && s.Stamp.From <= cut {
		if cut <= s.seen {
			return s
		}
		main := x.replica(branch.MainShard)
		if main != nil && main.group.Applied() >= uint64(cut) && main.StillSince(key, s.seen) {
			return s
		}
	}
	return x.inherited.get(keyAt{key, cut})
}

func (r *reader) fromMain(key string) Record {
	record, holdsAt := Record{Key: key[1:]}, r.layer.main
	if !r.reachMain() {
		return record
	}
	v, ok := r.main.Get(branch.Main, key, shard.Latest)
	switch {
	case ok && v.From <= r.layer.main: // and so it is right whatever has been reclaimed
		record = r.decode(v)
		if !v.Deleted() { // a deletion is swept without a write
			holdsAt = shard.Latest
		}
	case r.openMain() && ok:
		if v, ok := r.main.Get(branch.Main, key, r.layer.main); ok {
			record = r.decode(v)
		}
	}
	if r.err == nil && r.layer.id.branch != branch.Main {
		r.index.inherited.put(keyAt{key, holdsAt}, &sighting{record, r.main.version()})
	}
	return record
}

func (r *reader) Scan(space Space, from, to string) iter.Seq[Record] {
	return func(yield func(Record) bool) { r.scan(r.layer, space, from, to, yield) }
}

// scan merges l with main, and returns the span that it covered.
func (r *reader) scan(l *layer, space Space, from, to string, yield func(Record) bool) (span shard.Span) {
	span = spanOf(space, from, to)
	defer func() { r.touch(span) }()
	emit := func(record Record) bool {
		if record.Entry == nil || !r.inherits(space, record.Stamp.Branch) || yield(record) {
			return true
		}
		span.To = keyOf(space, record.Key) + "\x00"
		return false
	}
	own := l.tree.Iter()
	more := own.Seek(span.From)
	emitOwnBefore := func(key string) bool {
		for ; more && own.Key() < key; more = own.Next() {
			if !emit(*own.Value()) {
				return false
			}
		}
		return true
	}
	if span.From < span.To && r.inherits(space, branch.Main) && r.openMain() {
		for v := range r.index.gaps.scan(r.main.State, span, l.main) {
			if !emitOwnBefore(v.Key) {
				return span
			}
			if shadowed := more && own.Key() == v.Key; !shadowed && !emit(r.decode(v)) {
				return span
			}
		}
	}
	emitOwnBefore(span.To)
	return span
}
