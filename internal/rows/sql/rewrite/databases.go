package rewrite

import (
	"encoding/json"

	"github.com/tinedb/tine/internal/branch"
)

// DescribeDatabases returns the names of a branch's own databases, and a JSON object that gives tine_run.stored_as the suffixes of the real ones.
func DescribeDatabases(views []*branch.View) (names []string, suffixes string) {
	byName := map[string]string{}
	for _, view := range views {
		names = append(names, view.Database.Name)
		if view.IsReal() {
			byName[view.Database.Name] = view.Database.Real.Suffix()
		}
	}
	object, _ := json.Marshal(byName) // strings cannot fail
	return names, string(object)
}

// Databases spells, for a definition or a routine, what DatabasesSQL has been given.
func (t *Translation) Databases() (names, suffixes string) {
	t.space.databases.Store(true)
	return "nullif(pg_catalog.current_setting('tine.databases', true), '')::pg_catalog.text[]",
		"nullif(pg_catalog.current_setting('tine.real_databases', true), '')::pg_catalog.jsonb"
}
