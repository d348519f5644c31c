// Package lineage spells the SQL that reads a table as a stack of branches shows it, straight from the side tables.
// Merges, diffs and exports use it. A branch's own statements go through the views of package views.
package lineage

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlfile"
)

// Layer is one branch's own versions, as of a cut or, without one, now.
type Layer struct {
	Branch branch.ID
	Cut    *branch.Cut
}

// Snapshot spells the one that sees all of the layer.
func (l Layer) Snapshot() string {
	if l.Cut == nil {
		return schema.Open + ":" + schema.Open + ":"
	}
	return l.Cut.Rows.Snapshot.String()
}

// Sees is SQL for whether the layer holds the work of transaction xid.
func (l Layer) Sees(xid string) string {
	return fmt.Sprintf("pg_visible_in_snapshot(%s, '%s')", xid, l.Snapshot())
}

// Misses is the opposite of Sees, in a form that an index can serve.
func (l Layer) Misses(xid string) string {
	return fmt.Sprintf("%s >= '%d' AND NOT %s", xid, l.Cut.Rows.Snapshot.Xmin, l.Sees(xid))
}

// Layers are a stack of layers, nearest first. A whole one ends with main.
type Layers []Layer

// Of returns what view sees now, or saw at one of its own cuts.
func Of(view *branch.View, at *branch.Cut) Layers {
	layers := Layers{{view.Branch, at}}
	for ancestor, cut := range view.Ancestors() {
		layers = append(layers, Layer{ancestor.Branch, cut})
	}
	return layers
}

// FromCuts returns a layer for each cut.
func FromCuts(cuts []*branch.Cut) Layers {
	layers := make(Layers, len(cuts))
	for i, cut := range cuts {
		layers[i] = Layer{cut.Branch, cut}
	}
	return layers
}

// Main returns the last layer.
func (l Layers) Main() Layer { return l[len(l)-1] }

// IsMainNow reports whether the layers are main's own tables.
func (l Layers) IsMainNow() bool { return l[0] == Layer{Branch: branch.Main} }

// Branches returns the layers other than main's.
func (l Layers) Branches() Layers {
	if len(l) > 0 && l.Main().Branch == branch.Main {
		return l[:len(l)-1]
	}
	return l
}

// Arrays returns the lineage as the arguments of tine.generation.
func (l Layers) Arrays() (branches []int64, snapshots []string) {
	for _, layer := range l {
		branches, snapshots = append(branches, int64(layer.Branch)), append(snapshots, layer.Snapshot())
	}
	return branches, snapshots
}

func (l Layers) ids() string {
	return "'{" + sqlfile.Join(l, ",", func(l Layer) string { return strconv.FormatUint(uint64(l.Branch), 10) }) + "}'::int8[]"
}

// snapshotOf is SQL for the snapshot of a branch's layer, or NULL if it has none.
func (l Layers) snapshotOf(id string) string {
	snapshots := sqlfile.Join(l, ",", func(l Layer) string { return `"` + l.Snapshot() + `"` })
	return fmt.Sprintf("('{%s}'::pg_snapshot[])[array_position(%s, %s)]", snapshots, l.ids(), id)
}

// Has is SQL for whether some layer holds what a branch wrote in transaction xid.
func (l Layers) Has(id, xid string) string {
	if len(l) == 0 {
		return "false"
	}
	return fmt.Sprintf("coalesce(pg_visible_in_snapshot(%s, %s), false)", xid, l.snapshotOf(id))
}

// Holds is SQL for whether a row of a versions table is current in its layer.
func (l Layers) Holds(version string) string {
	l = l.Branches()
	if len(l) == 0 {
		return "false"
	}
	return fmt.Sprintf("%[1]s.tine_branch = ANY (%[2]s) AND pg_visible_in_snapshot(%[1]s.tine_from, %[3]s) AND NOT pg_visible_in_snapshot(%[1]s.tine_to, %[3]s)",
		version, l.ids(), l.snapshotOf(version+".tine_branch"))
}

// Table is a table as some layers show it.
type Table struct {
	*schema.Table
	Layers Layers
}

// Lookup is a search for the row that has the key of one of another generation of the table.
type Lookup struct {
	Rows Table
	Of   *schema.Table
}

// KeyedAs returns a lookup in the table.
func (t Table) KeyedAs(of *schema.Table) Lookup { return Lookup{t, of} }

// At returns what an instant shows.
func At(instant branch.Instant) Layers { return Of(instant.View, instant.Cut) }

// Known returns a layer for each cut of some knowledge, in no order.
func Known(known branch.Knowledge) Layers { return FromCuts(slices.Collect(maps.Values(known))) }

// Of returns a branch's layer, which has no cut if there is none.
func (l Layers) Of(id branch.ID) Layer {
	if i := slices.IndexFunc(l, func(l Layer) bool { return l.Branch == id }); i >= 0 {
		return l[i]
	}
	return Layer{Branch: id}
}

// Beyond returns the layers that hold more than other does.
func (l Layers) Beyond(other Layers) Layers {
	cuts := branch.Knowledge{}
	for _, layer := range other {
		cuts[layer.Branch] = layer.Cut
	}
	return slices.DeleteFunc(slices.Clone(l), func(l Layer) bool { return l.Cut != nil && cuts.Covers(l.Cut) })
}

// Generation names the schema that the layers show.
func (l Layers) Generation(ctx context.Context, db ask.Querier) (string, error) {
	branches, snapshots := l.Arrays()
	return ask.One[string](ctx, db, `SELECT tine.generation($1, $2::text[]::pg_snapshot[])`, branches, snapshots)
}
