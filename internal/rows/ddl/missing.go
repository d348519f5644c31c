package ddl

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// evaluateDefaults gives earlier rows the value that each new column's default has in the user's own transaction.
// A scratch database has another clock, role, name and settings, and shows only that all those rows share one value.
func (t *trial) evaluateDefaults(r Request, s *statement) error {
	if r.Evaluate == nil {
		return nil
	}
	for c, tried := range t.missing {
		if namesObjects.MatchString(c.Stored) { // the session would leave out the schema, and Tine reads the value by the server's own catalogs
			if slices.ContainsFunc(mentions(tried), func(name schema.Name) bool { return isBranchMade(r.Catalog, name) }) {
				return refuse("a %s default that names a table or type of the branch's own is not supported; add the column without it", c.Stored)
			}
			continue
		}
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

// namesObjects matches the aliases of oid that name a schema's objects.
var namesObjects = lazy.Compile(`^reg(class|type|proc|procedure)(\[\])?$`)

// isBranchMade reports whether a table or type is not in its schema, because a branch has made it.
func isBranchMade(c *schema.Catalog, name schema.Name) bool {
	if table := c.Table(name); table != nil {
		return table.Private
	}
	return slices.ContainsFunc(c.Types, func(t *schema.Type) bool { return t.Name == name && t.Real != nil })
}

// hasCustomSettings reports whether a trial needs an application's settings, whose names a connection never forgets.
func (r Request) hasCustomSettings() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(r.Settings)), func(name string) bool {
		return strings.Contains(name, ".") && !strings.HasPrefix(name, "plpgsql.")
	})
}
