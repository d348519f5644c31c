// Package rules applies those of PostgreSQL's rules for tables that it would not apply to the views which stand for them.
//
// Each function takes a part of a statement that has not been translated, and gives up with the error that PostgreSQL
// would raise, or with a refusal where a branch could not do the same.
package rules

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Usable refuses a table whose rows a branch could not read and write as PostgreSQL would.
func Usable(in *analysis.Statement, relation bind.Relation) {
	reason := ""
	if relation.Partition != nil {
		reason = relation.Partition.Refused
	} else if relation.Table != nil {
		reason = relation.Table.Refused
	}
	if reason != "" && in.Given == nil {
		panic(syntax.Unsupported("using table %s, which has %s,", relation.Name.Name, reason))
	}
}

// Inserted keeps the rules of identity and generated columns, which a view does not know.
func Inserted(in *analysis.Statement, s *pg.InsertStmt, table *schema.Table) {
	source, override := s.SelectStmt.GetSelectStmt(), s.Override
	s.Override = pg.OverridingKind_OVERRIDING_NOT_SET
	if source == nil {
		return
	}
	names := syntax.TargetNames(s.Cols)
	if len(names) == 0 {
		names = analysis.ColumnNames(table)
		if results, ok := in.ResultColumns(source); ok {
			names = names[:min(len(names), len(results))]
		}
	}
	for i, name := range names {
		c := table.Column(name)
		if c == nil || c.Generated == "" && c.Identity == "" {
			continue
		}
		given := len(source.ValuesLists) == 0
		for _, row := range source.ValuesLists {
			if items := row.GetList().Items; i < len(items) && items[i].GetSetToDefault() == nil {
				given = true
				if c.Identity != "" && override == pg.OverridingKind_OVERRIDING_USER_VALUE && syntax.Constant(items[i]) && !syntax.Contains(items[i], func(n *pg.Node) bool { return n.GetParamRef() != nil }) {
					items[i], given = syntax.Default(), false
				}
			}
		}
		switch {
		case !given:
		case c.Identity != "" && override == pg.OverridingKind_OVERRIDING_USER_VALUE:
			panic(syntax.Unsupported("OVERRIDING USER VALUE with computed values"))
		case c.Generated != "" || c.Identity == "a" && override != pg.OverridingKind_OVERRIDING_SYSTEM_VALUE:
			panic(generatedError(c, `cannot insert a non-DEFAULT value into column "%s"`))
		}
	}
}

// Updated does the same for an UPDATE. The table is nil if its columns are not known.
func Updated(s *pg.UpdateStmt, table *schema.Table) {
	for _, n := range s.TargetList {
		assignment := n.GetResTarget()
		value := assignment.Val
		if multiple := value.GetMultiAssignRef(); int(multiple.GetColno()) > 0 && int(multiple.Colno) <= len(multiple.Source.GetRowExpr().GetArgs()) {
			value = multiple.Source.GetRowExpr().Args[multiple.Colno-1]
		}
		if table == nil || value.GetSetToDefault() != nil {
			continue
		}
		if c := table.Column(assignment.Name); c != nil && (c.Generated != "" || c.Identity == "a") {
			panic(generatedError(c, `column "%s" can only be updated to DEFAULT`))
		}
	}
}

func generatedError(c *schema.Column, message string) error {
	err := sqlstate.Errorf(sqlstate.GeneratedAlways, message, c.Name)
	err.Detail = fmt.Sprintf(`Column "%s" is a generated column.`, c.Name)
	if c.Identity != "" {
		err.Detail = fmt.Sprintf(`Column "%s" is an identity column defined as GENERATED ALWAYS.`, c.Name)
	}
	return err
}

// RefuseVersions is for a RETURNING that no longer belongs to the write, and so lacks PostgreSQL 18's old and new.
func RefuseVersions(in *analysis.Statement, returning []*pg.Node, names ...string) {
	if in.Version >= 180000 && !in.Routine && syntax.Contains(pg.MakeListNode(returning), func(n *pg.Node) bool {
		return len(n.GetColumnRef().GetFields()) > 0 && slices.Contains(names, syntax.NameParts(n.GetColumnRef().Fields)[0])
	}) {
		panic(syntax.Unsupported("returning the old row of an upsert, or old and new in MERGE,"))
	}
}

// RefuseWholeVersions keeps PostgreSQL 18's old and new from showing the columns that a relation gains for ctid.
func RefuseWholeVersions(in *analysis.Statement, returning []*pg.Node) {
	if in.Version >= 180000 && syntax.Contains(pg.MakeListNode(returning), func(n *pg.Node) bool {
		parts := syntax.NameParts(n.GetColumnRef().GetFields())
		return len(parts) > 0 && (parts[0] == "old" || parts[0] == "new") && (len(parts) == 1 || syntax.IsStar(n))
	}) {
		panic(syntax.Unsupported("returning the whole of old or new, beside ctid,"))
	}
}
