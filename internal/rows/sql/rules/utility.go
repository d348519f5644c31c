package rules

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Vacuumed checks the names of an item of VACUUM.
func Vacuumed(in *analysis.Statement, item *pg.VacuumRelation) {
	table := in.Existing(item.Relation).Table
	for _, name := range syntax.NameParts(item.VaCols) {
		if table != nil && table.Column(name) == nil {
			panic(sqlstate.Errorf(sqlstate.UndefinedColumn, `column "%s" of relation "%s" does not exist`, name, item.Relation.Relname))
		}
	}
}

// Deferrable finds the constraints of one name.
func Deferrable(in *analysis.Statement, constraint string) (deferrable, found bool) {
	note := func(name string, can bool) {
		if name == constraint {
			deferrable, found = deferrable || can, true
		}
	}
	for _, table := range in.Catalog.Tables {
		for _, key := range table.ForeignKeys {
			note(key.Name, key.Deferrable)
		}
		for _, index := range table.Indexes {
			note(index.Name, index.Deferrable)
		}
		for _, check := range table.Checks {
			note(check.Name, false)
		}
		for _, trigger := range table.Triggers {
			note(trigger.Name, strings.Contains(trigger.Definition, " DEFERRABLE INITIALLY") && !strings.Contains(trigger.Definition, " NOT DEFERRABLE"))
		}
	}
	return deferrable, found
}

func refersTo(child, parent *schema.Table) bool {
	keys := slices.Clone(child.ForeignKeys)
	for _, p := range child.Partitions {
		keys = append(keys, p.ForeignKeys...)
	}
	return slices.ContainsFunc(keys, func(key schema.ForeignKey) bool {
		return key.Parent == parent.Name || parent.Partition(key.Parent) != nil
	})
}

// StillReferenced is PostgreSQL's own message, and no refusal of Tine's, though it has the code of one.
const StillReferenced = "cannot truncate a table referenced in a foreign key constraint"

// Truncated adds to the relations of a TRUNCATE those that refer to them.
func Truncated(in *analysis.Statement, relations []bind.Relation, behavior pg.DropBehavior) []bind.Relation {
	for i := 0; i < len(relations); i++ {
		relation := relations[i]
		for _, child := range in.Catalog.Tables {
			if !refersTo(child, relation.Table) || slices.ContainsFunc(relations, func(r bind.Relation) bool { return r.Table == child && r.Partition == nil }) {
				continue
			}
			if behavior != pg.DropBehavior_DROP_CASCADE {
				err := sqlstate.Errorf(sqlstate.Unsupported, StillReferenced)
				err.Detail = fmt.Sprintf(`Table "%s" references "%s".`, child.Name.Name, relation.Name.Name)
				panic(sqlstate.Hinted(err, fmt.Sprintf(`Truncate table "%s" at the same time, or use TRUNCATE ... CASCADE.`, child.Name.Name)))
			}
			relations = append(relations, bind.Relation{Name: child.Name, Table: child})
		}
	}
	return relations
}
