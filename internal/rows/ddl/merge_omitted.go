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

// A side that has left a change out still counts as having received it, so the next base has that change and the side
// lacks it. That must not pass for the side's own undoing of it. Receipts keep such changes piece by piece.

// Doubts are the ways in which Base may not be what the source started from.
type Doubts struct {
	Unseen   []branch.Piece // the changes in Base that the source has never had
	Declined []branch.Piece // the source's that the target has left out, which Base may lack
	Passing  []branch.Piece // changes in Base that the source may have left out, together with their undoing
	Unsure   bool           // the source may have left out more than Unseen
	Unfit    bool           // Base may lack changes that both sides have had
	// Contested are the keys of the only pieces in which it may.
	Contested []string

	only   []branch.Piece                           // see Graft
	within string                                   // the id of the table whose pieces are being merged
	survey func(piece branch.Piece, holdsRows bool) // see compare
}

// Omissions lists the pieces in which offered differs from kept.
func Omissions(kept, offered *schema.Catalog) (pieces []branch.Piece) {
	compare(kept, offered, func(piece branch.Piece, _ bool) { pieces = append(pieces, piece) })
	for _, table := range offered.Tables {
		if was := schema.Counterpart(kept.Tables, table); was != nil && !Related(was, table) {
			pieces = append(pieces, rewrite(was, table))
		}
	}
	return pieces
}

// rewrite is the piece for a table's new rows, which no definition shows.
func rewrite(kept, offered *schema.Table) branch.Piece {
	identify := func(t *schema.Table) string { return shortHash(fmt.Sprint(t.Family, define(t))) }
	return branch.Piece{Key: fmt.Sprint(kept.Serial(), " rows"), Offered: identify(offered), Kept: identify(kept)}
}

// Rebase returns base with the source's own table, wherever the two differ by nothing but a rewrite that has been left out.
func (d Doubts) Rebase(base, ours *schema.Catalog) *schema.Catalog {
	if d.Unseen == nil && d.Declined == nil {
		return base
	}
	rebased := *base
	rebased.Tables = slices.Clone(base.Tables)
	for i, table := range base.Tables {
		own := schema.Counterpart(ours.Tables, table)
		if own != nil && !Related(own, table) && (slices.Contains(d.Unseen, rewrite(own, table)) || slices.Contains(d.Declined, rewrite(table, own))) {
			rebased.Tables[i] = own
		}
	}
	return &rebased
}

// Unplaced lists the tables and columns that ours has added to base, and that a choice has kept out of merged.
func Unplaced(base, ours, merged *schema.Catalog) (pieces []branch.Piece) {
	added := Omissions(base, ours)
	compare(merged, ours, func(piece branch.Piece, holdsRows bool) {
		if holdsRows && piece.Kept == "" && slices.Contains(added, piece) {
			pieces = append(pieces, piece)
		}
	})
	return pieces
}

// Graft returns a base with some changes that it has left out, as far as donor shows them.
func Graft(base, donor *schema.Catalog, pieces []branch.Piece) (_ *schema.Catalog, changed bool) {
	m := Merge{Base: base, Ours: donor, Theirs: base, ToBranch: true, Joining: true, Doubts: Doubts{only: pieces}}
	m.Restate()
	return m.Run(base), len(m.Changes) > 0
}

// Lacks reports whether a key is that of an object that is not in a catalog, or of a column that is not in its table there.
func Lacks(c *schema.Catalog, key string) bool {
	owner, part, divided := strings.Cut(key, " ")
	serial, err := strconv.ParseUint(owner, 10, 32)
	if err != nil || slices.ContainsFunc(c.Schemas, func(n *schema.Namespace) bool { return n.Name == key }) {
		return false
	}
	o := bySerial(c)[uint32(serial)]
	if table, ok := o.(*schema.Table); ok && divided {
		return !strings.Contains(part, " ") && table.ColumnByID(part) == nil
	}
	return o == nil && !divided
}

// OfValues reports whether a piece is a rewrite of a table, or adds one of its columns.
func OfValues(p branch.Piece, table *schema.Table) bool {
	part, within := strings.CutPrefix(p.Key, fmt.Sprint(table.Serial(), " "))
	return within && (part == "rows" || p.Kept == "" && table.ColumnByID(part) != nil)
}

func compare(kept, offered *schema.Catalog, differs func(piece branch.Piece, holdsRows bool)) {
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
	whole := branch.Piece{Key: keyOf(m, k, s), Offered: k.digest(s.ours), Kept: k.digest(s.base)}
	divides := k.divisible && s.base != none && s.ours != none && !k.rebuilt(s.base, s.ours)
	if slices.ContainsFunc(m.only, func(p branch.Piece) bool { return p == whole || divides && strings.HasPrefix(p.Key, whole.Key+" ") }) {
		return s.base
	}
	return s.ours
}

// trueBase returns what to merge one thing from: ours if the target's is to stay, and theirs if the source's is to land.
func trueBase[T comparable](m *Merge, k kind[T], s *sides[T]) T {
	if m.only != nil {
		return graftBase(m, k, s)
	}
	if m.Unseen == nil && m.Declined == nil && m.Passing == nil && m.survey == nil && !m.Unsure && !m.Unfit && (m.Contested == nil || m.Joining) {
		return s.base
	}
	var none T
	item := cmp.Or(s.ours, s.theirs, s.base, s.current)
	key, base, ours := keyOf(m, k, s), k.digest(s.base), k.digest(s.ours)
	if base == ours {
		return s.base
	} else if m.survey != nil {
		m.survey(branch.Piece{Key: key, Offered: ours, Kept: base}, k.holdsRows)
		return s.base
	}
	if slices.Contains(m.Declined, branch.Piece{Key: key, Offered: ours, Kept: base}) {
		return s.ours
	}
	const leftOut = "an earlier merge into the source left a change to this out"
	var doubt string
	if slices.Contains(m.Passing, branch.Piece{Key: key, Offered: base, Kept: ours}) {
		doubt = leftOut
	}
	for _, piece := range m.Unseen {
		switch {
		case piece.Key != key:
		case ours == piece.Kept && (base == piece.Offered || k.holdsRows && s.ours == none):
			return s.ours
		case ours == piece.Kept || base == piece.Offered:
			doubt = leftOut
		}
	}
	switch theirs, unfit := k.digest(s.theirs), m.Unfit || slices.Contains(m.Contested, key); {
	case unfit && k.text(s.theirs) == k.text(s.ours):
		return s.ours
	case theirs != base || doubt != "":
	case unfit:
		doubt = "the two sides have no exact schema in common, so the target may have had this change and undone it"
	case m.Unsure && s.ours == none:
		doubt = "the source took the target's changes under an earlier release, and may have left this out rather than dropped it"
	}
	switch {
	case doubt == "" || k.digest(s.theirs) != base:
		return s.base
	case m.conflict(k.table, k.label(item), doubt, k.text(s.base), k.text(s.ours), k.text(s.theirs), true, true) == branch.Ours:
		return s.base
	}
	return s.ours
}
