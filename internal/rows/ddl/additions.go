package ddl

import (
	"reflect"
	"slices"

	"github.com/tinedb/tine/internal/rows/schema"
)

// OnlyAdds reports whether all that was translated for one catalog does the same in a later one. That has further relations, types and
// functions, which hide no name and bind no earlier table. So the branch's open writers need not be waited for.
// previous is the catalog of which one statement has made after. A copy of one of its objects may stand for a change that no description shows.
func OnlyAdds(before, previous, after *schema.Catalog, builtin func(function string) bool) bool {
	if !reflect.DeepEqual(before.Schemas, after.Schemas) || !reflect.DeepEqual(Stated(before.Grants), Stated(after.Grants)) || !slices.Equal(before.Extensions, after.Extensions) {
		return false
	}
	earlier, names, unmet := map[schema.Name][]object{}, map[string]bool{}, 0
	for _, o := range objectsOf(before) {
		name := o.Head().Name
		earlier[name], names[name.Name] = append(earlier[name], o), true
		unmet++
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
	for _, o := range objectsOf(after) {
		name := o.Head().Name
		if untouched[o] && slices.ContainsFunc(earlier[name], func(was object) bool { return reflect.DeepEqual(was, o) }) {
			unmet--
			continue
		}
		if _, isFunction := o.(*schema.Function); names[name.Name] || isFunction && builtin(name.Name) {
			return false
		}
		if table, ok := o.(*schema.Table); ok && (slices.ContainsFunc(table.Inherits, func(parent schema.Name) bool { return names[parent.Name] }) ||
			slices.ContainsFunc(table.ForeignKeys, func(key schema.ForeignKey) bool { return names[key.Parent.Name] }) ||
			slices.ContainsFunc(table.Partitions, func(part schema.Partition) bool { return names[part.Name.Name] || len(part.ForeignKeys) > 0 })) {
			return false
		}
	}
	return unmet == 0
}
