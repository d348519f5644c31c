package ddl

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// evaluateDefaults gives earlier rows the value that each new column's default has in the user's own transaction.
// A scratch database has another clock, role, name and settings, and shows only that all those rows share one value.
func (t *trial) evaluateDefaults(r Request, s *statement) error {
	if r.Evaluate == nil {
		return nil
	}
	for c := range t.missing {
		expression := c.Default
		if slices.Contains(s.redefaulted, c.Name) {
			expression = s.addedDefaults[c.Name]
		}
		if expression == "" || constant.MatchString(expression) {
			continue
		}
		value, err := r.Evaluate(fmt.Sprintf("CAST((%s) AS %s)", expression, c.Stored))
		if err != nil {
			return err
		}
		t.missing[c] = ""
		if value != nil {
			t.missing[c] = schema.Literal(*value)
		}
	}
	return nil
}

// hasCustomSettings reports whether a trial needs an application's settings, whose names a connection never forgets.
func (r Request) hasCustomSettings() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(r.Settings)), func(name string) bool {
		return strings.Contains(name, ".") && !strings.HasPrefix(name, "plpgsql.")
	})
}
