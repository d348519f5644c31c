package rewrite

import (
	"slices"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Reaches returns a test, by ID, for the tables whose rows a statement or its commit may read, or nil if that could be any.
func (b *Branch) Reaches(s *Statement) func(table int64) bool {
	readsOthers := func(t *schema.Table) bool { return t.RowSecurity || t.Inherited }
	if !s.Inert() || s.Writes && s.Write == nil || slices.ContainsFunc(s.tables, readsOthers) {
		return nil
	}
	reached := map[int64]bool{}
	for _, table := range s.tables {
		reached[table.ID] = true
	}
	if s.Write != nil { // which runs no code and sets off no action, but checks both ends of foreign keys
		written := s.Write.Table.ID
		reached[written] = true
		for _, child := range b.catalog.Tables {
			for _, part := range child.Parts() {
				for _, key := range part.ForeignKeys {
					parent := b.catalog.Table(key.Parent)
					if parent == nil { // such as a partition
						return nil
					} else if parent.ID == written || child.ID == written {
						reached[parent.ID], reached[child.ID] = true, true
					}
				}
			}
		}
	}
	return func(table int64) bool { return reached[table] }
}
