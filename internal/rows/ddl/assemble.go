package ddl

import (
	"reflect"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Definitions maps the serial of each object in some catalogs to the part that defines it.
func Definitions(catalogs ...*schema.Catalog) map[uint32]branch.Part {
	parts := map[uint32]branch.Part{}
	for _, c := range catalogs {
		for serial := range bySerial(c) {
			parts[serial] = branch.DefinitionOf(serial)
		}
	}
	for _, c := range catalogs {
		for _, sequence := range c.Sequences {
			if name := sequence.OwnerTable; name != nil && c.Table(*name) != nil {
				parts[sequence.Serial()] = branch.DefinitionOf(c.Table(*name).Serial())
			}
		}
	}
	return parts
}

// Assemble returns the first of some catalogs, with each object and its grants as they are in the one that pick names, and whether that changes any.
func Assemble(catalogs []*schema.Catalog, pick func(serial uint32) *schema.Catalog) (_ *schema.Catalog, changed bool) {
	a := assembly{catalogs: catalogs, pick: pick}
	all := *catalogs[0]
	all.Tables = assemble(&a, func(c *schema.Catalog) []*schema.Table { return c.Tables })
	all.Views = assemble(&a, func(c *schema.Catalog) []*schema.View { return c.Views })
	all.Functions = assemble(&a, func(c *schema.Catalog) []*schema.Function { return c.Functions })
	all.Sequences = assemble(&a, func(c *schema.Catalog) []*schema.Sequence { return c.Sequences })
	all.Types = assemble(&a, func(c *schema.Catalog) []*schema.Type { return c.Types })
	all.Grants = slices.DeleteFunc(slices.Clone(all.Grants), func(g schema.Grant) bool {
		from := pick(g.Serial)
		return from != nil && from != catalogs[0] && !slices.ContainsFunc(from.Grants, func(had schema.Grant) bool { return had.ID == g.ID })
	})
	return &all, a.changed || len(all.Grants) != len(catalogs[0].Grants)
}

type assembly struct {
	catalogs []*schema.Catalog
	pick     func(uint32) *schema.Catalog
	changed  bool
}

func assemble[T schema.Described](a *assembly, list func(*schema.Catalog) []T) (picked []T) {
	first := map[uint32]T{}
	for _, o := range list(a.catalogs[0]) {
		first[o.Head().Serial()] = o
	}
	for i, c := range a.catalogs {
		for _, o := range list(c) {
			if serial := o.Head().Serial(); a.pick(serial) == c && slices.Index(a.catalogs, c) == i {
				picked, a.changed = append(picked, o), a.changed || !reflect.DeepEqual(o, first[serial])
			}
		}
	}
	a.changed = a.changed || len(picked) != len(first)
	return picked
}
