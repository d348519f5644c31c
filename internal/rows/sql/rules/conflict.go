package rules

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Arbiters returns the names of the indexes that ON CONFLICT means.
func Arbiters(a *analysis.Statement, conflict *pg.OnConflictClause, relation bind.Relation, ask Inferrer) (names []string) {
	infer, updates := conflict.Infer, conflict.Action == pg.OnConflictAction_ONCONFLICT_UPDATE
	if infer == nil && updates {
		panic(sqlstate.Errorf(sqlstate.Syntax, "ON CONFLICT DO UPDATE requires inference specification or constraint name"))
	}
	for _, element := range infer.GetIndexElems() {
		if name := element.GetIndexElem().Name; name != "" && relation.Table.Column(name) == nil {
			panic(sqlstate.Errorf(sqlstate.UndefinedColumn, `column "%s" does not exist`, name))
		}
	}
	var indexes []schema.Index
	var meant []string
	for _, part := range relation.Table.Parts() {
		if infer != nil && part.Name != relation.Table.Name && part.Name != relation.Name {
			continue
		}
		indexes = append(indexes, part.Indexes...)
		if len(infer.GetIndexElems()) > 0 {
			meant = append(meant, inferred(a, infer, part.Name, part.Indexes, ask)...)
		}
	}
	for _, index := range indexes {
		switch {
		case !index.Unique && index.Constraint != "x":
		case infer.GetConname() != "" && (index.Constraint == "" || index.Name != infer.Conname):
		case len(infer.GetIndexElems()) > 0 && !slices.Contains(meant, index.Name):
		case index.Deferrable:
			panic(sqlstate.Errorf(sqlstate.Prerequisite, "ON CONFLICT does not support deferrable unique constraints/exclusion constraints as arbiters"))
		case updates && index.Excludes():
			panic(sqlstate.Errorf(sqlstate.WrongObject, "ON CONFLICT DO UPDATE not supported with exclusion constraints"))
		default:
			names = append(names, index.Name)
		}
	}
	switch {
	case len(names) > 0 || infer == nil:
		return names
	case infer.Conname != "":
		panic(sqlstate.Errorf(sqlstate.UndefinedObject, `constraint "%s" for table "%s" does not exist`, infer.Conname, relation.Name.Name))
	}
	panic(sqlstate.Errorf(sqlstate.InvalidReference, "there is no unique or exclusion constraint matching the ON CONFLICT specification"))
}
