package ddl

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A side that has left a change out still counts as having received it, so the next base has that change and the side
// lacks it. That must not pass for the side's own undoing of it. Receipts keep such changes piece by piece.

// Doubts are the ways in which Base may not be what the source started from.
type Doubts struct {
	Unseen   []branch.Piece // the changes in Base that the source has never had
	Declined []branch.Piece // the source's that the target has left out, which Base may lack
	Unsure   bool           // the source may have left out more than Unseen
	Unfit    bool           // Base may lack changes that both sides have had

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

// trueBase returns what to merge one thing from: ours if the target's is to stay, and theirs if the source's is to land.
func trueBase[T comparable](m *Merge, k kind[T], s *sides[T]) T {
	if m.Unseen == nil && m.Declined == nil && m.survey == nil && !m.Unsure && !m.Unfit {
		return s.base
	}
	var none T
	item := cmp.Or(s.ours, s.theirs, s.base, s.current)
	if k.divisible {
		m.within = k.id(item)
	}
	key, base, ours := k.id(item), k.digest(s.base), k.digest(s.ours)
	if k.table != "" {
		key = m.within + " " + key
	}
	if base == ours {
		return s.base
	} else if m.survey != nil {
		m.survey(branch.Piece{Key: key, Offered: ours, Kept: base}, k.holdsRows)
		return s.base
	}
	if slices.Contains(m.Declined, branch.Piece{Key: key, Offered: ours, Kept: base}) {
		return s.ours
	}
	var doubt string
	for _, piece := range m.Unseen {
		switch {
		case piece.Key != key:
		case ours == piece.Kept && (base == piece.Offered || k.holdsRows && s.ours == none):
			return s.ours
		case ours == piece.Kept || base == piece.Offered:
			doubt = "an earlier merge into the source left a change to this out"
		}
	}
	switch theirs := k.digest(s.theirs); {
	case m.Unfit && k.text(s.theirs) == k.text(s.ours):
		return s.ours
	case theirs != base || doubt != "":
	case m.Unfit:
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
