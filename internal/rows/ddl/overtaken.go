package ddl

import (
	"slices"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Overtaken returns the moves that a branch, theirs, is to follow no longer once a merge has brought it a later main. The names then
// mean what they do to the source, ours. One stays as it is while a column has what moved, or the branch's own changes name it.
func Overtaken(base, ours, theirs, merged *schema.Catalog) []schema.Move {
	if len(theirs.Moved) == 0 {
		return nil
	}
	agreed := map[uint32]object{}
	for _, o := range objectsOf(base) {
		agreed[o.Head().Serial()] = o
	}
	var named []schema.Name
	for _, o := range objectsOf(theirs) {
		if was := agreed[o.Head().Serial()]; was == nil || was != o && define(was) != define(o) {
			named = append(named, mentions(define(o))...)
		}
	}
	return slices.DeleteFunc(slices.Clone(theirs.Moved), func(move schema.Move) bool {
		return ours.Whereabouts(move.Kind, move.From) != nil || slices.Contains(named, move.From) || isHeld(merged, move)
	})
}

// Restored returns the moves that a branch, theirs, is to follow again once a revert has taken it back to ours. They are those that it
// had before the reverted merge and not after, in base, unless a column of merged has what goes by the name now.
func Restored(base, ours, theirs, merged *schema.Catalog) []schema.Move {
	return slices.DeleteFunc(slices.Clone(ours.Moved), func(move schema.Move) bool {
		present := schema.Move{To: move.From}
		if later := theirs.Whereabouts(move.Kind, move.From); later != nil {
			present = *later
		}
		return slices.Contains(base.Moved, move) || slices.Contains(theirs.Moved, move) || isHeld(merged, present)
	})
}

// Unrestored is Overtaken for a revert, which takes away only the moves that the reverted merge had restored.
func Unrestored(base, ours, theirs, merged *schema.Catalog) []schema.Move {
	return slices.DeleteFunc(Overtaken(base, ours, theirs, merged), func(move schema.Move) bool { return !slices.Contains(base.Moved, move) })
}

// HeldCollations returns the moves of the collations that the columns of merged still have. No copy of it can be made without them.
func HeldCollations(theirs, merged *schema.Catalog) []schema.Move {
	return slices.DeleteFunc(slices.Clone(theirs.Moved), func(move schema.Move) bool {
		return move.Kind != schema.MovedCollation || move.Lost || !isHeld(merged, move)
	})
}

func isHeld(c *schema.Catalog, move schema.Move) bool {
	holds := func(t *schema.Table) bool { return t != nil && holdsMoved(t, move) }
	return slices.ContainsFunc(c.Tables, holds) || slices.ContainsFunc(c.Views, func(v *schema.View) bool { return holds(v.Rows) })
}

// holdsMoved reports whether a table may have a column of a type or collation that has moved.
func holdsMoved(t *schema.Table, move schema.Move) bool {
	if move.Lost {
		return t.Refused != ""
	}
	for i := range t.Columns {
		for c := &t.Columns[i]; c != nil; c = c.Was {
			if slices.Contains(mentions(c.Type+" "+c.Stored+" "+c.Collation), move.To) {
				return true
			}
		}
	}
	return false
}

// movesOf returns the moves of the same names as some others, or else the rest.
func movesOf(moves, others []schema.Move, same bool) []schema.Move {
	return slices.DeleteFunc(slices.Clone(moves), func(move schema.Move) bool {
		return same != slices.ContainsFunc(others, func(other schema.Move) bool { return other.Kind == move.Kind && other.From == move.From })
	})
}
