package views

// A migration leaves most tables as they were. What is generated for those goes in the schema of main's generation from
// which the branch's descends, where siblings find it, and a statement that needs nothing else is translated only once.
//
// What must hold: an object is named for its definition, so where it is put cannot make it wrong. But a statement is taken
// over on the strength of its Needs. So whatever reads one table's description on behalf of another must note that.

import (
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Needs are the parts of a catalog from which some objects were generated.
type Needs map[need]bool

// The zero need is for the whole generation.
type need struct {
	table     int64
	referrers bool   // it is for the foreign keys that point at the table
	sideIndex string // it is for that one to have been filled
	note      string // it is for that Note to have been made

	difference string // see Builder.Differs; no Inheritance meets it
}

// An Inheritance compares a branch's catalog with the one of main's from which it descends.
type Inheritance struct {
	From *schema.Catalog
	// Changed has the bare name of each object that only one of them has, or has otherwise.
	Changed []string
	met     Needs
}

// Inherit returns nil if the branch has changed what any table might rely on.
func Inherit(from, catalog *schema.Catalog) *Inheritance {
	h := &Inheritance{From: from, met: Needs{}}
	if from.Era != catalog.Era || !reflect.DeepEqual(from.Schemas, catalog.Schemas) || !reflect.DeepEqual(from.Subjects, catalog.Subjects) ||
		catalog.HasSecured() && catalog.MayBindOwners() || len(catalog.Extensions) > 0 ||
		!slices.EqualFunc(from.Moved, catalog.Moved, func(a, b schema.Move) bool { return reflect.DeepEqual(a, b) }) ||
		!onlyAdds(h, from.Types, catalog.Types) || !onlyAdds(h, from.Functions, catalog.Functions) {
		return nil
	}
	compare(h, from.Views, catalog.Views)
	sequences, _ := compare(h, from.Sequences, catalog.Sequences)
	gone, come := compare(h, from.Tables, catalog.Tables)
	changed := slices.Concat(gone, come)
	for _, s := range from.Sequences { // a draw lists all the columns that the sequence feeds
		if slices.ContainsFunc(changed, func(t *schema.Table) bool { return mayDraw(t, s) }) {
			sequences, h.Changed = append(sequences, s), append(h.Changed, s.Name.Name)
		}
	}
	for _, t := range from.Tables {
		if !t.Inherited && !slices.Contains(gone, t) && !slices.ContainsFunc(sequences, func(s *schema.Sequence) bool { return mayDraw(t, s) }) {
			h.met[need{table: t.ID}], h.met[need{table: t.ID, referrers: true}] = true, true
		}
	}
	for _, t := range changed {
		for _, part := range t.Parts() {
			h.Changed = append(h.Changed, part.Name.Name)
			for _, index := range part.Indexes {
				h.Changed = append(h.Changed, index.Name)
			}
			for _, key := range part.ForeignKeys {
				if parent := from.Table(key.Parent); parent != nil {
					delete(h.met, need{table: parent.ID, referrers: true})
				}
			}
		}
	}
	return h
}

type described interface{ Head() *schema.Object }

// compare returns the objects of each list that the other lacks or has otherwise, and notes their names.
func compare[T described](h *Inheritance, before, after []T) (gone, come []T) {
	left := map[uint32]T{}
	for _, o := range before {
		left[o.Head().OID] = o
	}
	for _, o := range after {
		if was, ok := left[o.Head().OID]; ok && reflect.DeepEqual(was, o) {
			delete(left, o.Head().OID)
		} else {
			come = append(come, o)
		}
	}
	gone = slices.Collect(maps.Values(left))
	for _, o := range slices.Concat(gone, come) {
		h.Changed = append(h.Changed, o.Head().Name.Name)
	}
	return gone, come
}

func onlyAdds[T described](h *Inheritance, before, after []T) bool {
	gone, _ := compare(h, before, after)
	return len(gone) == 0
}

func mayDraw(t *schema.Table, s *schema.Sequence) bool {
	draws := func(c schema.Column) bool {
		return c.Sequence != nil && *c.Sequence == s.Name || strings.Contains(c.Default, s.Name.Name) || c.Default != "" && strings.ContainsAny(s.Name.Name, `'"`)
	}
	return slices.ContainsFunc(t.Columns, draws) || slices.ContainsFunc(t.Partitions, func(p schema.Partition) bool { return slices.ContainsFunc(p.Own, draws) })
}

// Meets reports whether the two catalogs are alike in all those parts. A nil Inheritance meets none.
func (h *Inheritance) Meets(needs Needs) bool {
	if h == nil || len(needs) == 0 {
		return false
	}
	for n := range needs {
		if !h.met[n] {
			return false
		}
	}
	return true
}

// Needs returns those of all that has been required.
func (b *Builder) Needs() Needs { return b.needs }
