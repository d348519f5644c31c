package answers

import (
	"context"

	"github.com/maypok86/otter/v2"

	"github.com/tinedb/tine/internal/branch"
)

// An inheritance is what all the children of one cut see of a table. It never changes.
type inheritance struct {
	chain *chain
	at    moment // of their cut of main
	marks marks  // of what their ancestors wrote
}

// A family is the children of one cut.
type family struct {
	parent branch.ID
	cut    string
}

func familyOf(view *branch.View) family {
	return family{view.Parent.Branch, view.Cut.Rows.Snapshot.String()}
}

type inheritanceKey struct {
	family family
	table  tableKey
}

func (c *Cache) inherit(ctx context.Context, view *branch.View, table *Table) (*inheritance, error) {
	load := func(ctx context.Context, _ inheritanceKey) (_ *inheritance, err error) {
		found := new(inheritance)
		if writers := ancestorsOf(view); len(writers) > 0 {
			found.marks, _, err = c.loadLayers(ctx, view, table, writers)
		}
		if err == nil {
			found.chain, found.at, err = c.link(ctx, view, table)
		}
		return found, err
	}
	return c.inheritances.Get(ctx, inheritanceKey{familyOf(view), table.key()}, otter.LoaderFunc[inheritanceKey, *inheritance](load))
}

func (i *inheritance) bytes() uint32 { return uint32(256 + markBytes*cap(i.marks)) }

// ancestorsOf leaves main out.
func ancestorsOf(view *branch.View) (ids []int64) {
	for ancestor := range view.Ancestors() {
		if ancestor.Parent != nil {
			ids = append(ids, int64(ancestor.Branch))
		}
	}
	return ids
}
