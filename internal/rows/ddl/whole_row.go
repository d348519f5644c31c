package ddl

import (
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// checkWholeRows refuses a generated column beside a BEFORE trigger whose condition takes the whole new row. PostgreSQL
// allows the two only if the trigger came first. So no copy of the table could be made, by Tine or from a dump.
func checkWholeRows(t *schema.Table) error {
	if !slices.ContainsFunc(t.Columns, func(c schema.Column) bool { return c.Generated != "" }) {
		return nil
	}
	for _, p := range t.Parts() {
		for _, g := range p.Triggers {
			head, rest, _ := strings.Cut(g.Definition, " FOR EACH ROW WHEN ")
			condition, _, _ := strings.Cut(rest, " EXECUTE FUNCTION ")
			if strings.Contains(head, " BEFORE ") && strings.Contains(condition, "new.*") {
				refusal := refuse("a generated column beside trigger %q, whose condition takes the whole new row, is not supported", g.Name)
				refusal.Hint = "Name the columns in the trigger's WHEN, or test them in its function."
				return refusal
			}
		}
	}
	return nil
}
