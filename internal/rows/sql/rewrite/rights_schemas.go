package rewrite

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// admitSchemas holds the names in a routine's text to its limited role's USAGE, before they are bound. PostgreSQL denies a name
// that spells out a schema which the role may not use, and passes over such a schema in the search path.
func (t *Translation) admitSchemas(statement *pg.Node) {
	role := t.builder.Lookup.Limited
	if role == "" || t.written == "" { // a stored definition looks no name up
		return
	}
	closed := func(name string) bool {
		return slices.ContainsFunc(t.Catalog.Schemas, func(s *schema.Namespace) bool {
			return s.Name == name && t.Catalog.Lacks(role, schema.Right{Object: s.OID, Privilege: "USAGE"})
		})
	}
	admit := func(name schema.Name) schema.Name {
		if closed(name.Schema) {
			panic(denied("schema", name.Schema))
		}
		return name
	}
	open := t.Scope
	open.Path, open.Routine = slices.DeleteFunc(slices.Clone(t.Path), closed), false
	relation := func(r *pg.RangeVar) {
		name := admit(schema.Name{Schema: r.Schemaname, Name: r.Relname})
		if closed(t.Relation(name).Name.Schema) && !t.mayBeQuery(r, statement) {
			t.Seeks(name)
			r.Schemaname = open.Relation(name).Name.Schema
			if r.Schemaname == "" {
				panic(sqlstate.Errorf(sqlstate.UndefinedTable, `relation "%s" does not exist`, name.Name))
			}
		}
	}
	call := func(f *pg.FuncCall) {
		name := admit(qualified(f.Funcname))
		usable := open.OwnFunctions(name)
		if len(usable) == len(t.OwnFunctions(name)) || len(t.Builtins(name.Name)) > 0 {
			return
		}
		t.sought.note(functionName, name)
		if len(usable) == 0 {
			panic(sqlstate.Errorf(sqlstate.UndefinedFunction, "function %s does not exist", name.Name))
		} else if usable[0].Schema == usable[len(usable)-1].Schema {
			f.Funcname = nameNodes(usable[0].Schema, name.Name)
		}
	}
	inspect(statement, func(n *pg.Node) bool {
		switch v := n.Node.(type) {
		case *pg.Node_RangeVar:
			relation(v.RangeVar)
		case *pg.Node_InsertStmt:
			relation(v.InsertStmt.Relation)
		case *pg.Node_UpdateStmt:
			relation(v.UpdateStmt.Relation)
		case *pg.Node_DeleteStmt:
			relation(v.DeleteStmt.Relation)
		case *pg.Node_MergeStmt:
			relation(v.MergeStmt.Relation)
		case *pg.Node_FuncCall:
			call(v.FuncCall)
		case *pg.Node_CallStmt:
			call(v.CallStmt.Funccall)
		case *pg.Node_TypeCast:
			admit(qualified(v.TypeCast.TypeName.Names))
		}
		return n.GetLockingClause() == nil // whose names are aliases
	})
}
