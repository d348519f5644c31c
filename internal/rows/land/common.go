package land

import (
	"context"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// joinedGeneration names a schema that no branch has had.
const joinedGeneration = "joined"

// common is the schema that a branch.Common describes.
type common struct {
	*schema.Catalog                // nil if nothing is known of it
	at              lineage.Layers // the instant whose rows come nearest to it
	inexact         bool           // it may lack changes
	contested       []string       // the keys of pieces in which it may
}

func (c common) is(other common) bool {
	return c.Catalog != nil && other.Catalog != nil && c.Generation == other.Generation && (c.Generation != joinedGeneration || c.Catalog == other.Catalog)
}

// commonReader reads each part of a branch.Common once.
type commonReader struct {
	*Lander
	known map[*branch.Common]common
}

func (r *commonReader) read(ctx context.Context, described *branch.Common) (c common, err error) {
	c, known := r.known[described]
	if !known {
		c, err = r.readPart(ctx, described)
		r.known[described] = c
	}
	return c, err
}

func (r *commonReader) readPart(ctx context.Context, described *branch.Common) (c common, err error) {
	if described.At != nil {
		c.at = lineage.At(*described.At)
		c.Catalog, err = r.CatalogAt(ctx, c.at)
		return c, err
	} else if lost := described.Lost; lost != nil { // the history of a branch's own schemas outlasts its cuts
		branches, snapshots := lineage.Layers{{Branch: lost.Branch, Cut: lost}}.Arrays()
		c.inexact, err = ask.One[bool](ctx, r.Pool, `SELECT tine.inherited_generation($1, $2::text[]::pg_snapshot[]) IS NOT NULL`, branches, snapshots)
		return c, err
	} else if described.Base == nil {
		return common{inexact: true}, nil
	}
	var sides [3]common
	for i, side := range []*branch.Common{described.Base, described.Ours, described.Theirs} {
		if sides[i], err = r.read(ctx, side); err != nil {
			return c, err
		}
	}
	return joinCommon(sides[0], sides[1], sides[2]), nil
}

// joinCommon returns theirs with the changes from base to ours.
func joinCommon(base, ours, theirs common) common {
	c, inexact := theirs, ours.inexact || theirs.inexact
	contested := slices.Concat(base.contested, ours.contested, theirs.contested)
	switch {
	case theirs.Catalog == nil:
		c = ours
	case ours.Catalog == nil:
	case theirs.is(base) && !base.inexact:
		c = ours
	case ours.is(theirs):
	case base.Catalog == nil:
		inexact = inexact || len(ddl.Diff(theirs.Catalog, ours.Catalog)) > 0
	case ours.is(base):
		inexact = inexact || base.inexact
	default:
		m := &ddl.Merge{Base: base.Catalog, Ours: ours.Catalog, Theirs: theirs.Catalog, ToBranch: true, Joining: true}
		m.Restate()
		c.Catalog = m.Run(theirs.Catalog)
		c.Generation, inexact = joinedGeneration, inexact || base.inexact || len(m.Conflicts) > 0
		contested = append(contested, m.Contested...)
	}
	slices.Sort(contested)
	c.inexact, c.contested = inexact, slices.Compact(contested)
	return c
}
