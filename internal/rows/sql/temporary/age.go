package temporary

import (
	"reflect"
	"slices"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Extends reports whether what was translated for an earlier schema means the same in a later one.
func Extends(later, earlier *schema.Catalog, writes bool) bool {
	return allKept(later.Views, earlier.Views) && allKept(later.Functions, earlier.Functions) && allKept(later.Types, earlier.Types) &&
		!slices.ContainsFunc(earlier.Tables, func(was *schema.Table) bool {
			now := schema.Counterpart(later.Tables, was)
			if now == nil || writes {
				return !reflect.DeepEqual(now, was)
			}
			return now.ID != was.ID || slices.ContainsFunc(was.Columns, func(c schema.Column) bool {
				return !slices.ContainsFunc(now.Columns, func(kept schema.Column) bool { return kept.Field == c.Field })
			})
		})
}

func allKept[T schema.Described](later, earlier []T) bool {
	return !slices.ContainsFunc(earlier, func(was T) bool { return !reflect.DeepEqual(schema.Counterpart(later, was), was) })
}
