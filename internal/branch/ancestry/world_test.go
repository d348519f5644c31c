package ancestry

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// world is one key in a tree of branches, stored as a real store would: a stamp for each write, and a pruned record for each merge.
// Both the scenarios and the model drive it. Keys do not affect each other, so one is enough.
type world struct {
	clock    uint64
	lastID   branch.ID
	branches []*fork // those that can still be read, main first
	writers  Writers
	written  map[uint64]uint64 // by stamp, when each of main's writes was made
}

// value is a sum of changes. A write of a keyed row or a file adds one of its own. A row without a key has only its number of copies.
type value map[string]int

func (v value) plus(other value, times int) value {
	sum := value{}
	maps.Copy(sum, v)
	for change, n := range other {
		sum[change] += n * times
		if sum[change] == 0 {
			delete(sum, change)
		}
	}
	return sum
}

// instant is a branch at one time.
type instant struct {
	of     *fork
	time   uint64
	layer  Layer
	value  value
	parent *instant
}

type fork struct {
	id        branch.ID
	now       instant
	cuts      []*instant // that are kept
	discarded bool
}

func newWorld() *world {
	w := &world{writers: NewWriters(), written: map[uint64]uint64{}}
	w.add(nil)
	return w
}

func (w *world) tick() uint64 {
	w.clock++
	return w.clock
}

func (w *world) add(parent *instant) *fork {
	w.lastID++
	f := &fork{id: w.lastID}
	f.now = instant{of: f, layer: Layer{Branch: f.id}, parent: parent}
	if parent != nil {
		f.now.value = parent.value
	}
	w.branches = append(w.branches, f)
	return f
}

// look returns a branch as it is, without keeping that.
func (w *world) look(f *fork) *instant {
	at := f.now
	at.time = w.tick()
	if at.layer.Latest.Stamp != 0 {
		at.layer.Latest.Seen = at.time
	}
	return &at
}

func (w *world) cut(f *fork) *instant {
	f.cuts = append(f.cuts, w.look(f))
	return f.cuts[len(f.cuts)-1]
}

func (at *instant) String() string {
	if at == nil {
		return "nothing"
	}
	return fmt.Sprintf("%d at %d", at.of.id, at.time)
}

func (at *instant) lineage() (ids []branch.ID) {
	for ; at != nil; at = at.parent {
		ids = append(ids, at.of.id)
	}
	return ids
}

func (w *world) fate(id branch.ID) branch.Fate {
	if slices.ContainsFunc(w.branches, func(f *fork) bool { return f.id == id }) {
		return branch.Readable
	}
	return w.writers.Fate(id)
}

func (w *world) horizon() Horizon {
	oldest := w.clock
	if cuts := w.branches[0].cuts; len(cuts) > 0 {
		oldest = cuts[0].time
	}
	return Horizon{w.fate, func(at Position) bool { return w.written[at.Stamp] <= oldest }}
}

// version reads the key. Reclaim has taken the stamps of main's ancient writes.
func (w *world) version(at *instant) Version {
	var layers []Layer
	for ; at != nil; at = at.parent {
		layers = append(layers, at.layer)
	}
	if len(layers) > 0 && w.horizon().Ancient(layers[len(layers)-1].Latest) {
		layers[len(layers)-1].Latest = Position{}
	}
	return w.horizon().Prune(Resolve(layers))
}

// store writes the key. Without a record, that is an ordinary write. Stamps are in no order, like transaction ids.
func (w *world) store(f *fork, v value, record *Record) {
	stamp := w.tick() * 0x9e3779b97f4a7c15
	if f.id == branch.Main {
		w.written[stamp] = w.clock
	}
	f.now.value, f.now.layer.Latest, f.now.layer.Merged = v, Position{Stamp: stamp}, record != nil
	if record != nil {
		f.now.layer.Record = record
	}
}

// merge returns the rule's argument. Since may be nil.
func (w *world) merge(source, target, since *instant) Merge {
	return Merge{Source: w.version(source), Target: w.version(target), Since: w.version(since), After: target.layer.Latest}
}

func (w *world) kept() (all []*instant) {
	for _, f := range w.branches {
		all = append(all, f.cuts...)
	}
	return all
}

// base returns a kept instant from which a merge can join, or nil.
func (w *world) base(m Merge) *instant {
	var versions []Version
	for _, at := range w.kept() {
		versions = append(versions, w.version(at))
	}
	if i := m.Base(versions); i >= 0 {
		return w.kept()[i]
	}
	return nil
}

// inherits reports whether some branch was forked from what a test accepts.
func (w *world) inherits(from func(*instant) bool) bool {
	return slices.ContainsFunc(w.branches, func(f *fork) bool { return f.now.parent != nil && from(f.now.parent) })
}

// discard also reclaims each branch that nothing reads any more.
func (w *world) discard(f *fork) {
	f.discarded = true
	for f.discarded && !w.inherits(func(at *instant) bool { return at.of == f }) {
		w.branches = slices.DeleteFunc(w.branches, func(other *fork) bool { return other == f })
		w.writers.Remove(f.id, true)
		f = f.now.parent.of
	}
}

// release lets go of a branch's oldest cuts, but for those that forks read.
func (w *world) release(f *fork, n int) {
	oldest := slices.Clone(f.cuts[:min(n, len(f.cuts))])
	f.cuts = slices.DeleteFunc(f.cuts, func(cut *instant) bool {
		return slices.Contains(oldest, cut) && !w.inherits(func(at *instant) bool { return at == cut })
	})
}
