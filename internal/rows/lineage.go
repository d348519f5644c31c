package rows

import "github.com/tinedb/tine/internal/branch"

// layer is one branch's own versions, as of a cut or, without one, now.
type layer struct {
	Branch branch.ID
	Cut    *branch.Cut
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

// arrays returns the lineage as the arguments of tine.objects_of.
func (l lineage) arrays() (branches []int64, snapshots []*string) {
	for _, layer := range l {
		branches = append(branches, int64(layer.Branch))
		if layer.Cut == nil {
			snapshots = append(snapshots, nil)
		} else {
			snapshots = append(snapshots, new(layer.Cut.Rows.Snapshot.String()))
		}
	}
	return branches, snapshots
}
