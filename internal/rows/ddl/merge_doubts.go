package ddl

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Piece is a difference between two schemas in one thing, such as a function, a table as a whole, or one of its columns.
// A digest is empty where there is no such thing.
type Piece struct {
	Key           string
	Before, After string // digests of its definition
}

// Serial returns that of the object which the piece is, or is in. A namespace has none.
func (p Piece) Serial() uint32 {
	first, _, _ := strings.Cut(p.Key, " ")
	serial, _ := strconv.ParseUint(first, 10, 32)
	return uint32(serial)
}

// EndsAs reports whether two differences lead to the same definition, or add the same thing.
func (p Piece) EndsAs(other Piece) bool {
	return p.Key == other.Key && (p.After == other.After || p.Before == "" && other.Before == "")
}

// Doubts are the ways in which Base may not be what both sides started from.
type Doubts struct {
	Unsure bool // the source may have left out some of Base, under a release that did not record that
	Unfit  bool // Base may lack changes that both sides have had
	// Inexact are the serials of the only objects in which it may, and Contested the keys of the only pieces.
	Inexact   []uint32
	Contested []string
	// Apart are the serials of objects of which a merge has left something out. The rest may have landed, and not be in Base.
	Apart []uint32

	only   []Piece                           // see Graft
	within string                            // the id of the table whose pieces are being merged
	survey func(piece Piece, holdsRows bool) // see compare
}

// Differences lists the pieces in which after differs from before.
func Differences(before, after *schema.Catalog) (pieces []Piece) {
	compare(before, after, func(piece Piece, _ bool) { pieces = append(pieces, piece) })
	identify := func(t *schema.Table) string { return shortHash(fmt.Sprint(t.Family, define(untrimmed(t)))) }
	for _, table := range after.Tables {
		if was := schema.Counterpart(before.Tables, table); was != nil && !Related(was, table) { // no definition shows a rewrite
			pieces = append(pieces, Piece{Key: fmt.Sprint(was.Serial(), " rows"), Before: identify(was), After: identify(table)})
		}
	}
	return pieces
}

// Unplaced lists the tables and columns that ours has added to base, and that a choice has kept out of merged.
func Unplaced(base, ours, merged *schema.Catalog) (pieces []Piece) {
	added := Differences(base, ours)
	compare(merged, ours, func(piece Piece, holdsRows bool) {
		if holdsRows && piece.Before == "" && slices.Contains(added, piece) {
			pieces = append(pieces, piece)
		}
	})
	return pieces
}

// Graft returns a base with some changes that it lacks, as far as donor shows them.
func Graft(base, donor *schema.Catalog, pieces []Piece) *schema.Catalog {
	m := Merge{Base: base, Ours: donor, Theirs: base, ToBranch: true, Joining: true, Doubts: Doubts{only: pieces}}
	m.Restate()
	return m.Run(base)
}

func compare(kept, offered *schema.Catalog, differs func(piece Piece, holdsRows bool)) {
	m := Merge{Base: kept, Ours: offered, Theirs: kept, Doubts: Doubts{survey: differs}}
	m.Restate()
	m.Run(kept)
}

// digest identifies a definition. What is divisible is told apart by its pieces.
func (k kind[T]) digest(item T) string {
	var none T
	if item == none {
		return ""
	} else if k.divisible {
		return "whole"
	}
	return shortHash(k.define(item))
}

func shortHash(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:8])
}

// keyOf returns the key of a piece.
func keyOf[T comparable](m *Merge, k kind[T], s *sides[T]) string {
	key := k.id(cmp.Or(s.ours, s.theirs, s.base, s.current))
	if k.table != "" {
		key = m.within + " " + key
	}
	return key
}

// graftBase is trueBase for a merge that lands only some pieces.
func graftBase[T comparable](m *Merge, k kind[T], s *sides[T]) T {
	var none T
	whole := Piece{Key: keyOf(m, k, s), After: k.digest(s.ours), Before: k.digest(s.base)}
	divides := k.divisible && s.base != none && s.ours != none && !k.rebuilt(s.base, s.ours)
	if slices.ContainsFunc(m.only, func(p Piece) bool { return p == whole || divides && strings.HasPrefix(p.Key, whole.Key+" ") }) {
		return s.base
	}
	return s.ours
}

// trueBase returns what to merge one thing from: ours if the target's is to stay, and theirs if the source's is to land.
func trueBase[T comparable](m *Merge, k kind[T], s *sides[T]) T {
	if m.only != nil {
		return graftBase(m, k, s)
	}
	if m.Apart == nil && m.survey == nil && !m.Unsure && !m.Unfit && (m.Contested == nil || m.Joining) {
		return s.base
	}
	var none T
	item := cmp.Or(s.ours, s.theirs, s.base, s.current)
	key, base, ours := keyOf(m, k, s), k.digest(s.base), k.digest(s.ours)
	if base == ours {
		return s.base
	} else if m.survey != nil {
		m.survey(Piece{Key: key, After: ours, Before: base}, k.holdsRows)
		return s.base
	}
	var doubt string
	serial := Piece{Key: key}.Serial()
	switch unfit := m.Unfit || slices.Contains(m.Inexact, serial) || slices.Contains(m.Contested, key); {
	case (unfit || slices.Contains(m.Apart, serial)) && k.text(s.theirs) == k.text(s.ours):
		return s.ours
	case k.digest(s.theirs) != base:
	case unfit:
		doubt = "the two sides have no exact schema in common, so the target may have had this change and undone it"
	case m.Unsure && s.ours == none:
		doubt = "the source took the target's changes under an earlier release, and may have left this out rather than dropped it"
	}
	if doubt == "" || m.conflict(k.table, k.label(item), doubt, k.text(s.base), k.text(s.ours), k.text(s.theirs), true, true) == branch.Ours {
		return s.base
	}
	return s.ours
}
