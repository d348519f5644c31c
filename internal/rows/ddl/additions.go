package ddl

import (
	"reflect"
	"slices"

	"github.com/tinedb/tine/internal/rows/schema"
)

// OnlyAdds reports whether all that was translated for one catalog does the same in a later one. That has further relations and
// types, which hide no name and bind no earlier table. So the branch's open writers need not be waited for.
// previous is the catalog of which one statement has made after. A copy of one of its objects may stand for a change that no description shows.
func OnlyAdds(before, previous, after *schema.Catalog) bool {
	if !reflect.DeepEqual(before.Schemas, after.Schemas) || !reflect.DeepEqual(before.Functions, after.Functions) || !reflect.DeepEqual(before.Grants, after.Grants) {
		return false
	}
	earlier, names := map[schema.Name]object{}, map[string]bool{}
	for _, o := range relationsAndTypes(before) {
		earlier[o.Head().Name], names[o.Head().Name.Name] = o, true
	}
	for _, table := range before.Tables {
		for _, part := range table.Partitions {
			names[part.Name.Name] = true
		}
	}
	untouched := map[object]bool{}
	for _, o := range objectsOf(previous) {
		untouched[o] = true
	}
	for _, o := range relationsAndTypes(after) {
		name := o.Head().Name
		if untouched[o] && reflect.DeepEqual(earlier[name], o) {
			delete(earlier, name)
			continue
		}
		if names[name.Name] {
			return false
		}
		if table, ok := o.(*schema.Table); ok && (slices.ContainsFunc(table.Inherits, func(parent schema.Name) bool { return names[parent.Name] }) ||
			slices.ContainsFunc(table.ForeignKeys, func(key schema.ForeignKey) bool { return names[key.Parent.Name] }) ||
			slices.ContainsFunc(table.Partitions, func(part schema.Partition) bool { return names[part.Name.Name] || len(part.ForeignKeys) > 0 })) {
			return false
		}
	}
	return len(earlier) == 0
}

func relationsAndTypes(c *schema.Catalog) []object {
	return slices.DeleteFunc(objectsOf(c), func(o object) bool { _, is := o.(*schema.Function); return is })
}
