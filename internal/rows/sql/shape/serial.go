package shape

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// noteRead returns a condition that notes an inline read, or nil if the transaction needs no notes.
// The general views take their own.
func (p *planner) noteRead(src *analysis.Source, pinned map[string]*pg.Node) *pg.Node {
	if !p.Serializable {
		return nil
	}
	var values []string
	for _, c := range src.Table.KeyColumns() {
		if value := pinned[c.Name]; value != nil && syntax.Constant(value) && value.GetAConst().GetFval() == nil && hashesAs(c) != "" {
			values = append(values, "("+syntax.DeparseExpression(value)+")::"+hashesAs(c))
		}
	}
	key := "NULL"
	if len(values) == len(src.Table.Key) {
		key = "pg_catalog.hash_record_extended(ROW(" + strings.Join(values, ", ") + "), 0)"
	}
	return syntax.Expression(fmt.Sprintf("(SELECT tine_run.note_read(%d, %s))", src.Table.ID, key))
}

// hashesAs returns a type in which a value has the hash that it would have in a column, or "".
func hashesAs(c *schema.Column) string {
	switch {
	case c.Extra:
	case slices.Contains(analysis.Integers, c.Stored):
		return "pg_catalog.int8"
	case c.Stored == "uuid", c.Stored == "date":
		return "pg_catalog." + c.Stored
	case c.Stored == "text", strings.HasPrefix(c.Stored, "character varying") && !strings.HasSuffix(c.Stored, "]"):
		return "pg_catalog.text COLLATE " + c.Collation
	}
	return ""
}
