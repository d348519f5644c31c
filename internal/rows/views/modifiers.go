package views

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
)

var sideTable = lazy.Compile(`\btine_rows\.[lhv](\d+)\b`)

// withOwnModifiers has a script make its objects as if main had widened no column since the catalog's cut. A view
// keeps the modifiers that it was made with, and by those a branch refuses a value that is too long. See widen.sql.
func (b *Builder) withOwnModifiers(script string) string {
	named := map[string]bool{}
	for _, match := range sideTable.FindAllStringSubmatch(script, -1) {
		named[match[1]] = true
	}
	limited := map[int64]map[string]string{} // the types of each table's fields
	for _, t := range b.Catalog.Tables {
		if t.Private || !named[strconv.FormatInt(t.ID, 10)] {
			continue
		}
		types := map[string]string{}
		for i := range t.Columns {
			if c := ddl.Root(&t.Columns[i]); !c.Extra && strings.Contains(c.Stored, "(") {
				types[c.Field] = c.Stored
			}
		}
		if len(types) > 0 {
			limited[t.ID] = types
		}
	}
	var before, after strings.Builder
	for _, id := range slices.Sorted(maps.Keys(limited)) {
		types, _ := json.Marshal(limited[id])
		fmt.Fprintf(&before, "SELECT tine.show_types(%d, %s);\n", id, schema.Literal(string(types)))
		fmt.Fprintf(&after, "SELECT tine.show_types(%d);\n", id)
	}
	return before.String() + script + after.String()
}
