package ddl

import (
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// MayRead reports whether an expression over a table may depend on a column, also through a generated one or the whole row.
func MayRead(table *schema.Table, expression string, column *schema.Column) bool {
	names := func(text, name string) bool {
		return slices.ContainsFunc(anyName.FindAllString(text, -1), func(word string) bool { return unquote(word) == name })
	}
	return strings.Contains(expression, ".*") || names(expression, column.Name) || slices.ContainsFunc(table.Columns, func(c schema.Column) bool {
		return c.Generated != "" && names(expression, c.Name) && names(c.Default, column.Name)
	})
}
