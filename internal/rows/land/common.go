package land

import (
	"context"

	"github.com/tinedb/tine/internal/branch"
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
}

func (c common) is(other common) bool {
	return c.Catalog != nil && other.Catalog != nil && c.Generation == other.Generation && (c.Generation != joinedGeneration || c.Catalog == other.Catalog)
}

func (ld *Lander) readCommon(ctx context.Context, described *branch.Common) (c common, err error) {
	if described.At != nil {
		c.at = lineage.At(*described.At)
		c.Catalog, err = ld.CatalogAt(ctx, c.at)
		return c, err
	} else if described.Base == nil {
		return common{inexact: true}, nil
	}
	var sides [3]common
	for i, side := range []*branch.Common{described.Base, described.Ours, described.Theirs} {
		if sides[i], err = ld.readCommon(ctx, side); err != nil {
			return c, err
		}
	}
	return joinCommon(sides[0], sides[1], sides[2]), nil
}

// joinCommon returns theirs with the changes from base to ours.
func joinCommon(base, ours, theirs common) common {
	c, inexact := theirs, ours.inexact || theirs.inexact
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
		m := &ddl.Merge{Base: base.Catalog, Ours: ours.Catalog, Theirs: theirs.Catalog, ToBranch: true}
		m.Restate()
		c.Catalog = m.Run(theirs.Catalog)
		c.Generation, inexact = joinedGeneration, inexact || base.inexact || len(m.Conflicts) > 0
	}
	c.inexact = inexact
	return c
}
