package ddl

import (
	"slices"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A dump makes the index of a partitioned table in steps: on ONLY the table, then on each partition, and then it
// attaches those. Until the last step the index is invalid and enforces nothing, so it is one of the table's Trimmings.

var unfinishedIndex = lazy.Compile(`(?m)^(?:CREATE (?:UNIQUE )?INDEX|ALTER TABLE ONLY .* ADD CONSTRAINT) ` + identifier)

// unfinished returns the names of a table's invalid partitioned indexes.
func unfinished(t *schema.Table) (names []string) {
	for _, statement := range t.Trimmings {
		for _, match := range unfinishedIndex.FindAllStringSubmatch(statement, -1) {
			names = append(names, unquote(match[1]))
		}
	}
	return names
}

var unenforced = lazy.Compile(`(?s)^ALTER TABLE \S.*? ADD CONSTRAINT ` + identifier + ` .* NOT ENFORCED$`)

// checkUnenforced refuses a statement that names a constraint which is NOT ENFORCED. It is only a trimming, which a merge does not carry.
func (s *statement) checkUnenforced(t *schema.Table) error {
	for _, trimming := range t.Trimmings {
		if match := unenforced.FindStringSubmatch(trimming); match != nil && wordsOf(s.sql)[unquote(match[1])] {
			return refuse("changing a constraint that is not enforced is not supported")
		}
	}
	return nil
}

// checkUnfinished reports those that the source has begun, which a merge would not carry.
func (m *Merge) checkUnfinished() {
	for _, table := range m.Ours.Tables {
		base := schema.Counterpart(m.Base.Tables, table)
		for _, name := range unfinished(table) {
			if base == nil || !slices.Contains(unfinished(base), name) {
				m.conflict(table.Display(), "index "+name, "it is not valid yet; attach an index of each partition to it, or drop it", "", name, "", false, false)
			}
		}
	}
}
