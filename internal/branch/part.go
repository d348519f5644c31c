package branch

import (
	"maps"
	"slices"
)

// Part is a key of the database that is larger than a row: the definition of one object, or all the rows of one table.
//
// No store knows which of its writes changed a definition, or which row of a table without a key a write replaced. So in the past
// of a part, every cut counts as a write. Most parts then have the same past, and the manifest keeps them all, in its receipts.
type Part uint64

// AnyPart stands for every part that has no past of its own.
const AnyPart Part = 0

// DefinitionOf returns the part that defines the object with a serial. A table's includes the sequences that it owns.
func DefinitionOf(serial uint32) Part { return Part(serial) << 2 }

// RowsOf returns the part that is the rows of the table with a serial.
func RowsOf(serial uint32) Part { return Part(serial)<<2 | 1 }

// EntriesOf is RowsOf for a table without a key, but its past has only the writes that no choice or trigger may have kept out on their way.
func EntriesOf(serial uint32) Part { return Part(serial)<<2 | 2 }

// IsDefinition reports whether DefinitionOf made the part.
func (p Part) IsDefinition() bool { return p&3 == 0 }

// Stretches is a set of writes, between cuts.
type Stretches = Spans[*Cut]

// Through returns all of a branch's writes that a cut holds. The cut may be nil.
func Through(cut *Cut) Stretches {
	if cut == nil {
		return nil
	}
	return Stretches{{Branch: cut.Branch, Through: cut}}
}

// Stretches returns the writes that k holds.
func (k Knowledge) Stretches() (all Stretches) {
	for _, id := range slices.Sorted(maps.Keys(k)) {
		all = append(all, Through(k[id])...)
	}
	return all
}

// Pasts has a set of writes for every Part.
type Pasts struct {
	Any Stretches          `cbor:"1,keyasint,omitempty"`
	Own map[Part]Stretches `cbor:"2,keyasint,omitempty"`
}

// Of returns one part's.
func (p Pasts) Of(part Part) Stretches {
	if own, ok := p.Own[part]; ok {
		return own
	}
	return p.Any
}

// Derive returns the pasts that a function gives, which must depend on the part only by way of some other pasts.
func Derive(of func(Part) Stretches, from ...Pasts) Pasts {
	derived := Pasts{Any: of(AnyPart), Own: map[Part]Stretches{}}
	for _, pasts := range from {
		for part := range pasts.Own {
			if _, done := derived.Own[part]; !done {
				derived.Own[part] = of(part)
			}
		}
	}
	maps.DeleteFunc(derived.Own, func(_ Part, own Stretches) bool { return own.Equal(derived.Any) })
	if len(derived.Own) == 0 {
		derived.Own = nil
	}
	return derived
}
