package rowstore

import (
	"fmt"
	"strconv"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

// layer is one branch's own versions, as of a cut or, without one, now.
type layer struct {
	Branch branch.ID
	Cut    *branch.Cut
}

func (l layer) snapshot() string {
	if l.Cut == nil {
		return schema.Open + ":" + schema.Open + ":"
	}
	return l.Cut.Rows.Snapshot.String()
}

// Sees is SQL for whether the layer holds the work of transaction xid.
func (l layer) Sees(xid string) string {
	return fmt.Sprintf("pg_visible_in_snapshot(%s, '%s')", xid, l.snapshot())
}

// Misses is the opposite of Sees, in a form that an index can serve.
func (l layer) Misses(xid string) string {
	return fmt.Sprintf("%s >= '%d' AND NOT %s", xid, l.Cut.Rows.Snapshot.Xmin, l.Sees(xid))
}

// lineage is a stack of layers, nearest first. A whole one ends with main.
type lineage []layer

// lineageOf returns what view sees now, or saw at one of its own cuts.
func lineageOf(view *branch.View, at *branch.Cut) lineage {
	layers := lineage{{view.Branch, at}}
	for ancestor, cut := range view.Ancestors() {
		layers = append(layers, layer{ancestor.Branch, cut})
	}
	return layers
}

// layersOf returns a layer for each cut.
func layersOf(cuts []*branch.Cut) lineage {
	layers := make(lineage, len(cuts))
	for i, cut := range cuts {
		layers[i] = layer{cut.Branch, cut}
	}
	return layers
}

func (l lineage) Main() layer { return l[len(l)-1] }

func (l lineage) IsMainNow() bool { return l[0] == layer{Branch: branch.Main} }

// Branches returns the layers other than main's.
func (l lineage) Branches() lineage {
	if len(l) > 0 && l.Main().Branch == branch.Main {
		return l[:len(l)-1]
	}
	return l
}

// arrays returns the lineage as the arguments of tine.generation.
func (l lineage) arrays() (branches []int64, snapshots []string) {
	for _, layer := range l {
		branches, snapshots = append(branches, int64(layer.Branch)), append(snapshots, layer.snapshot())
	}
	return branches, snapshots
}

func (l lineage) ids() string {
	return "'{" + join(l, ",", func(l layer) string { return strconv.FormatUint(uint64(l.Branch), 10) }) + "}'::int8[]"
}

// snapshotOf is SQL for the snapshot of a branch's layer, or NULL if it has none.
func (l lineage) snapshotOf(id string) string {
	snapshots := join(l, ",", func(l layer) string { return `"` + l.snapshot() + `"` })
	return fmt.Sprintf("('{%s}'::pg_snapshot[])[array_position(%s, %s)]", snapshots, l.ids(), id)
}

// Has is SQL for whether some layer holds what a branch wrote in transaction xid.
func (l lineage) Has(id, xid string) string {
	if len(l) == 0 {
		return "false"
	}
	return fmt.Sprintf("coalesce(pg_visible_in_snapshot(%s, %s), false)", xid, l.snapshotOf(id))
}

// Holds is SQL for whether a row of a versions table is current in its layer.
func (l lineage) Holds(version string) string {
	if l = l.Branches(); len(l) == 0 {
		return "false"
	}
	return fmt.Sprintf("%[1]s.tine_branch = ANY (%[2]s) AND pg_visible_in_snapshot(%[1]s.tine_from, %[3]s) AND NOT pg_visible_in_snapshot(%[1]s.tine_to, %[3]s)",
		version, l.ids(), l.snapshotOf(version+".tine_branch"))
}

// tableAt is a table as some layers show it.
type tableAt struct {
	*schema.Table
	Layers lineage
}

// lookup is a search for the row that has the key of one of another generation of the table.
type lookup struct {
	Rows tableAt
	Of   *schema.Table
}

// KeyedAs returns a lookup in the table.
func (t tableAt) KeyedAs(of *schema.Table) lookup { return lookup{t, of} }
