package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// noteDefined lists those columns, of a table that a statement defines, whose types are sure. They serve only to rule out the user's casts.
func (b *binder) noteDefined(n *pg.Node) {
	if len(b.usersCasts) == 0 {
		return
	}
	for _, element := range n.GetCreateStmt().GetTableElts() {
		if column := element.GetColumnDef(); column != nil {
			b.defining = append(b.defining, Column{column.Colname, b.Type(column.TypeName)})
		}
	}
	table := n.GetIndexStmt().GetRelation()
	if alter := n.GetAlterTableStmt(); alter != nil && !slices.ContainsFunc(alter.Cmds, retypes) {
		table = alter.Relation
	}
	if table == nil || b.DefinedColumns == nil || !b.Relation(schema.Name{Schema: table.Schemaname, Name: table.Relname}).Temp {
		return
	}
	for _, c := range b.DefinedColumns(table.Relname) {
		b.defining = append(b.defining, Column{c[0], b.Type(syntax.Expression("NULL::" + c[1]).GetTypeCast().TypeName)})
	}
}

// NoteRetyped notes and returns the user's casts by which ALTER TABLE may convert a temporary table's columns, and that it does not write.
func (r *Result) NoteRetyped(s *pg.AlterTableStmt) (casts []*Function) {
	b := &binder{Scope: r.Scope, result: r}
	for _, n := range s.GetCmds() {
		command := n.GetAlterTableCmd()
		if command.GetSubtype() != pg.AlterTableType_AT_AlterColumnType || len(b.usersCasts) == 0 {
			continue
		}
		column := command.Def.GetColumnDef()
		from, to := r.Of(column.RawDefault).Value, b.Type(column.TypeName)
		if column.RawDefault == nil && b.DefinedColumns != nil {
			for _, c := range b.DefinedColumns(s.Relation.Relname) {
				if c[0] == command.Name {
					from = b.Type(syntax.Expression("NULL::" + c[1]).GetTypeCast().TypeName)
				}
			}
		}
		switch {
		case from.Untyped, from.Type != nil && from.Type == to.Type:
		case from.Type != nil && from.Type.Schema == "pg_catalog" && from.Type.Element == nil && to.Type != nil && to.Type.Schema == "pg_catalog":
			casts = union(casts, b.castsOf(from, to.Type)...)
		default:
			casts = union(casts, b.usersCastsTo(to)...)
		}
	}
	casts = slices.DeleteFunc(casts, func(f *Function) bool { return !f.Users })
	r.Implied = union(r.Implied, casts...)
	return casts
}

func retypes(command *pg.Node) bool {
	kind := command.GetAlterTableCmd().GetSubtype()
	return kind == pg.AlterTableType_AT_AlterColumnType || kind == pg.AlterTableType_AT_DropColumn
}

// usersCastsOf is usersCastsTo for an operand, which may be such a column.
func (b *binder) usersCastsOf(operand *pg.Node, to Value) []*Function {
	if parts := syntax.NameParts(operand.GetColumnRef().GetFields()); len(parts) == 1 {
		from, _ := find(b.defining, parts[0])
		if from.Type != nil && from.Type.Schema == "pg_catalog" && from.Type.Element == nil && to.Type != nil && to.Type.Schema == "pg_catalog" {
			return slices.DeleteFunc(slices.Clone(b.castsOf(from, to.Type)), func(f *Function) bool { return !f.Users })
		}
	}
	return b.usersCastsTo(to)
}
