package ancestry

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// Writer is what has to be remembered of one branch. One that has had no part in a merge needs nothing.
type Writer struct {
	ID      branch.ID `cbor:"1,keyasint"`
	Gone    bool      `cbor:"2,keyasint,omitempty"`
	Forgets int       `cbor:"3,keyasint,omitempty"` // how many merges it has forgotten
	Takers  []Taker   `cbor:"4,keyasint,omitempty"` // in order
}

// Taker is a readable branch through whose landings a writer's work has passed. After it has forgotten a merge, it can take the same work by another.
type Taker struct {
	Branch  branch.ID `cbor:"1,keyasint"`
	Forgets int       `cbor:"2,keyasint,omitempty"`
}

// Writers knows the fates of branches. Its size follows those that are not pruned, and each change costs what it touches.
// A method that changes it returns the branches whose Writer has changed, or gone.
type Writers struct {
	all     map[branch.ID]*Writer
	sources map[branch.ID]map[branch.ID]bool // by taker
}

// NewWriters returns an empty one.
func NewWriters() Writers {
	return Writers{all: map[branch.ID]*Writer{}, sources: map[branch.ID]map[branch.ID]bool{}}
}

// Get returns a branch's Writer, or nil.
func (w Writers) Get(id branch.ID) *Writer { return w.all[id] }

// Load adds a Writer that was stored.
func (w Writers) Load(writer *Writer) {
	w.all[writer.ID] = writer
	w.addTakers(writer)
}

// Fate returns that of a branch which has been removed.
func (w Writers) Fate(id branch.ID) branch.Fate {
	if w.all[id] != nil {
		return branch.Gone
	}
	return branch.Pruned
}

func (w Writers) writer(id branch.ID) *Writer {
	if w.all[id] == nil {
		w.all[id] = &Writer{ID: id}
	}
	return w.all[id]
}

func (w Writers) addTakers(writer *Writer, takers ...Taker) {
	takers = slices.DeleteFunc(slices.Concat(writer.Takers, takers), func(t Taker) bool { return t.Branch == writer.ID })
	slices.SortFunc(takers, func(a, b Taker) int { return cmp.Or(cmp.Compare(a.Branch, b.Branch), a.Forgets-b.Forgets) })
	writer.Takers = slices.Compact(takers)
	for _, t := range writer.Takers {
		if w.sources[t.Branch] == nil {
			w.sources[t.Branch] = map[branch.ID]bool{}
		}
		w.sources[t.Branch][writer.ID] = true
	}
}

// Merged notes a merge from a lineage, whatever it left out.
func (w Writers) Merged(lineage []branch.ID, target branch.ID) (changed []branch.ID) {
	taker := Taker{Branch: target}
	if own := w.all[target]; own != nil {
		taker.Forgets = own.Forgets
	}
	for _, id := range lineage {
		if id != target && id != branch.Main && !slices.Contains(w.writer(id).Takers, taker) {
			w.addTakers(w.writer(id), taker)
			changed = append(changed, id)
		}
	}
	return changed
}

// Forgot notes an earlier release's revert that gave work back.
func (w Writers) Forgot(target branch.ID) (changed []branch.ID) {
	w.writer(target).Forgets++
	return []branch.ID{target}
}

// Remove notes that no version of a branch's can be read any more, and so none of its descendants'.
// Without keepSpent, it prunes every writer that this leaves spent.
func (w Writers) Remove(id branch.ID, keepSpent bool) (changed []branch.ID) {
	if w.all[id] == nil && w.sources[id] == nil {
		return nil
	}
	removed := w.writer(id)
	removed.Gone, changed = true, slices.Sorted(maps.Keys(w.sources[id]))
	delete(w.sources, id)
	for _, source := range changed { // what it took now lives on in those that took from it
		writer := w.all[source]
		writer.Takers = slices.DeleteFunc(writer.Takers, func(t Taker) bool { return t.Branch == id })
		w.addTakers(writer, removed.Takers...)
	}
	changed = append(changed, id)
	for _, each := range changed {
		switch writer := w.all[each]; {
		case writer == nil || !writer.isSpent():
		case !keepSpent || len(writer.Takers) == 0 || writer.Takers[0].Branch == branch.Main:
			w.prune(writer)
		default:
			changed = append(changed, w.pruneOldest(writer.Takers[0].Branch)...)
		}
	}
	return changed
}

// isSpent reports whether its work can no longer reach any key by two routes, so that no merge needs its name.
func (writer *Writer) isSpent() bool { return writer.Gone && len(writer.Takers) <= 1 }

func (w Writers) prune(writer *Writer) {
	delete(w.all, writer.ID)
	for _, t := range writer.Takers {
		delete(w.sources[t.Branch], writer.ID)
	}
}

// maxSpent bounds the spent writers that stay named for one taker. Commands since format 7 have kept so many, and must replay alike.
const maxSpent = 32

func (w Writers) pruneOldest(taker branch.ID) (pruned []branch.ID) {
	spent := slices.DeleteFunc(slices.Sorted(maps.Keys(w.sources[taker])), func(id branch.ID) bool { return !w.all[id].isSpent() })
	pruned = spent[:max(len(spent)-maxSpent, 0)]
	for _, id := range pruned {
		w.prune(w.all[id])
	}
	return pruned
}
