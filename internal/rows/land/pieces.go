package land

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// The pieces in a side's gaps say which of its differences from the base are no changes of its own. One that is heeded
// where it does not apply hides a real change, so this file finds which apply, and which no longer will.

// findDoubts works out how the agreed schema may differ from what the source started from.
func (st *staging) findDoubts(ctx context.Context, agreed common) error {
	plan := st.plan
	st.doubts = ddl.Doubts{Declined: declined(plan, agreed), Unsure: plan.Unsure, Unfit: agreed.inexact, Contested: agreed.contested}
	shared := plan.Unseen
	for _, unshared := range plan.Unshared {
		shared = shared.Where(func(o branch.Omission) bool { return !slices.Equal(o.Pieces, unshared.Pieces) })
		if err := st.weigh(ctx, unshared); err != nil {
			return err
		}
	}
	st.doubts.Unseen = append(st.doubts.Unseen, shared.Pieces()...)
	if plan.Partway == nil || agreed.Catalog == nil {
		return nil
	}
	before, err := st.readCommon(ctx, plan.Partway)
	if err == nil && before.Catalog != nil {
		st.doubts.Passing = slices.DeleteFunc(ddl.Omissions(before.Catalog, agreed.Catalog), func(p branch.Piece) bool {
			return plan.Entered.Where(func(o branch.Omission) bool { return mayHideUndoing(o, p.Key) }) == nil
		})
	}
	return err
}

// restoreUndone adds to an inexact agreed schema what the target has, and the source has had and undone. Without that, the undoing
// would pass for no change. With it, it is a conflict, as is any change from such a base.
func (st *staging) restoreUndone(ctx context.Context) error {
	target, err := st.CatalogAt(ctx, st.target)
	if err != nil {
		return err
	}
	ours := ddl.Omissions(st.agreed, st.ours)
	pieces := slices.DeleteFunc(ddl.Omissions(st.agreed, target), func(p branch.Piece) bool {
		return p.Offered == "" || slices.ContainsFunc(ours, func(own branch.Piece) bool { return own.Key == p.Key })
	})
	if len(pieces) == 0 {
		return nil
	}
	history, err := st.sourcesPast(ctx)
	if err != nil {
		return err
	}
	var undone []branch.Piece
	for _, read := range history {
		past, err := read()
		if err != nil {
			return err
		}
		had := ddl.Omissions(st.ours, past)
		for _, p := range pieces {
			if offers(had, p) && !slices.Contains(undone, p) {
				undone = append(undone, p)
			}
		}
	}
	if undone != nil {
		st.agreed, _ = ddl.Graft(st.agreed, target, undone)
		st.agreed.Generation = joinedGeneration
	}
	return nil
}

// sourcesPast returns a way to read each schema that the source's branches have had, and each that it has received as part of the base.
// Main keeps no list of its own, so only the second kind shows what main has had.
func (st *staging) sourcesPast(ctx context.Context) (history []func() (*schema.Catalog, error), err error) {
	branches, snapshots := lineage.Of(st.plan.Source, st.plan.Layers[0]).Branches().Arrays()
	generations, err := ask.All[string](ctx, st.Pool, `SELECT generation FROM unnest($1::int8[], $2::text[]::pg_snapshot[]) l (branch, snapshot)
		JOIN tine.schemas USING (branch) WHERE pg_visible_in_snapshot(from_xid, snapshot)`, branches, snapshots)
	for _, generation := range generations {
		history = append(history, func() (*schema.Catalog, error) { return st.CatalogOf(ctx, generation) })
	}
	for _, at := range st.plan.Common.Instants() {
		if st.plan.Known.Covers(at.Cut) {
			history = append(history, func() (*schema.Catalog, error) { return st.CatalogAt(ctx, lineage.At(at)) })
		}
	}
	return history, err
}

// mayHideUndoing reports whether a gap may hold both a change to a piece and its undoing, of which its Pieces say nothing.
func mayHideUndoing(o branch.Omission, key string) bool {
	return o.All || !slices.Contains(o.Settled, key) &&
		slices.ContainsFunc(o.Definitions, func(serial uint32) bool { return strings.HasPrefix(key, fmt.Sprint(serial, " ")) })
}

// declined returns the pieces that the target has left out, other than in a gap that the source has too.
// If the source shows one of those changes all the same, it has made it anew. The same goes for a drop or an alteration
// that an exact base does not have, and has not left out: two branches can make those alike.
func declined(plan *branch.Merge, agreed common) (pieces []branch.Piece) {
	for _, gap := range plan.Declined {
		for _, p := range gap.Of.Pieces {
			if p.Kept != "" && !agreed.inexact && !slices.Contains(agreed.contested, p.Key) && !slices.Contains(plan.Lacking, p) {
				continue
			}
			if !slices.ContainsFunc(plan.Unseen, func(own branch.Gap) bool {
				return own.To.Rows.Marker == gap.To.Rows.Marker && slices.Contains(own.Of.Pieces, p)
			}) {
				pieces = append(pieces, p)
			}
		}
	}
	return pieces
}

// weigh heeds those of some pieces that the base has. A base that lacks a column may have its drop, or may never have had the
// column. It is the second if the two sides did not share the column before the drop was offered.
func (st *staging) weigh(ctx context.Context, unshared branch.Unshared) (err error) {
	var before common
	var now, then []branch.Piece
	if unshared.Before != nil {
		if before, err = st.readCommon(ctx, unshared.Before); err != nil {
			return err
		}
		now = ddl.Omissions(st.ours, st.agreed)
		then = now
		if before.Catalog != nil {
			then = ddl.Omissions(st.ours, before.Catalog)
		}
	}
	for _, p := range unshared.Pieces {
		switch {
		case p.Kept == "", unshared.Before != nil && (!offers(now, p) || !offers(then, p)):
			st.doubts.Unseen = append(st.doubts.Unseen, p)
		case unshared.Blurred || before.inexact || slices.Contains(before.contested, p.Key):
			st.doubts.Contested = append(st.doubts.Contested, p.Key)
		}
	}
	return nil
}

// offers reports whether some differences include one that leads to what a piece does, or that adds the same thing.
func offers(differences []branch.Piece, p branch.Piece) bool {
	return slices.ContainsFunc(differences, func(d branch.Piece) bool {
		return d.Key == p.Key && (d.Offered == p.Offered || d.Kept == "" && p.Kept == "")
	})
}

// findFilled sets the pieces that are to be in no gap of the target's after the merge: the source's, where the target
// has had the change, and its own, where it has left out something of which it now receives the drop.
func (st *staging) findFilled(ctx context.Context, offered *schema.Catalog) error {
	d := st.doubts
	if len(d.Unseen)+len(d.Declined) == 0 {
		return nil
	}
	target, err := st.CatalogAt(ctx, st.target)
	if err != nil {
		return err
	}
	exact := !d.Unfit && st.plan.Since == nil
	inBase, inTarget := ddl.Omissions(offered, st.agreed), ddl.Omissions(offered, target)
	among := func(pieces []branch.Piece, p branch.Piece) bool {
		return slices.ContainsFunc(pieces, func(other branch.Piece) bool { return other.Key == p.Key })
	}
	fill := func(p branch.Piece) {
		if !slices.Contains(st.omitted.Filled, p) && !slices.Contains(d.Contested, p.Key) {
			st.omitted.Filled = append(st.omitted.Filled, p)
		}
	}
	for _, p := range d.Unseen {
		if !among(st.plan.Declined.Pieces(), p) && (exact && offers(inBase, p) || p.Offered != "" && offers(inTarget, p)) {
			fill(p)
		}
	}
	for _, p := range d.Declined {
		if p.Kept == "" && exact && !d.Unsure && !among(st.plan.Unseen.Pieces(), p) && st.sourceDropped(p, offered, inBase) {
			fill(p)
		}
	}
	return nil
}

// sourceDropped reports whether the source has had something that the target left out, and lacks it. It has had it if the
// base has it, or if it has received every cut that may have made it.
func (st *staging) sourceDropped(p branch.Piece, offered *schema.Catalog, inBase []branch.Piece) bool {
	if slices.Contains(inBase, p) {
		return true
	}
	return ddl.Lacks(offered, p.Key) && (offers(inBase, p) || !slices.ContainsFunc(st.plan.Declined, func(gap branch.Gap) bool {
		return slices.Contains(gap.Of.Pieces, p) && !st.plan.Known.Covers(gap.To)
	}))
}
