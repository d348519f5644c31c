package alias

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A row keeps an OID for longer than a branch's catalogs vouch for it. They have main's numbers only for tables, views and
// sequences, and number the rest anew. So a statement cannot name a column that stores any other kind, though it may carry
// its values along with the row. One that names a stored regclass is held to those relations; see Pass.Stores.

func errUnkept(column string) error {
	return sqlstate.Hinted(syntax.Unsupported("using column %q, whose type holds the OIDs of objects,", column),
		"Name the table's other columns, or change this one to text on main. A plain regclass or regconfig works.")
}

// checkStored refuses a statement that reads or sets such a column.
func (p *Pass) checkStored(statement *pg.Node) {
	if p.Given != nil { // Tine's own, which only carries a row
		return
	}
	var tables []bind.Column // of all that it names
	var unknownStar bool
	unread := map[*pg.Node]bool{}
	syntax.Inspect(statement, func(n *pg.Node) bool {
		if link := n.GetSubLink(); link.GetSubLinkType() == pg.SubLinkType_EXISTS_SUBLINK {
			for _, result := range link.Subselect.GetSelectStmt().GetTargetList() {
				unread[result.GetResTarget().Val] = syntax.IsStar(result.GetResTarget().Val)
			}
		}
		if r := cmp.Or(n.GetRangeVar(), written(n)); r != nil {
			tables = append(tables, p.Bound.Row(r).Fields...)
		}
		p.checkWrite(n)
		if unread[n] || n.GetColumnRef() == nil && n.GetAIndirection() == nil {
			return true
		}
		known := p.Bound.Of(n)
		p.use(bind.Column{Name: syntax.ColumnName(n), Value: known.Value})
		p.use(known.Fields...)
		unknownStar = unknownStar || syntax.IsStar(n) && known.Fields == nil && !known.Variable
		return true
	})
	if unknownStar {
		p.use(tables...)
	}
}

func (p *Pass) use(columns ...bind.Column) {
	for _, c := range columns {
		if c.Stores == bind.Unkept {
			panic(errUnkept(c.Name))
		}
		p.Stores = p.Stores || c.Stores == bind.Relations
	}
}

// written returns the relation that a write or a COPY names.
func written(n *pg.Node) *pg.RangeVar {
	return cmp.Or(n.GetInsertStmt().GetRelation(), n.GetUpdateStmt().GetRelation(), n.GetDeleteStmt().GetRelation(),
		n.GetMergeStmt().GetRelation(), n.GetCopyStmt().GetRelation())
}

// checkWrite uses the columns that a write sets, by name, by position or by their defaults, and those that a COPY reads.
func (p *Pass) checkWrite(n *pg.Node) {
	target := written(n)
	if target == nil {
		return
	}
	fields := p.Bound.Row(target).Fields
	table := cmp.Or(p.Relation(schema.Name{Schema: target.Schemaname, Name: target.Relname}).Table, &schema.Table{})
	set := func(names []string, inserts bool) {
		for _, field := range fields {
			c := cmp.Or(table.Column(field.Name), &schema.Column{})
			if slices.Contains(names, field.Name) || c.Default != "" && (inserts || c.Generated != "") {
				p.use(field)
			}
		}
	}
	first := func(count int) (names []string) {
		for _, field := range fields[:min(count, len(fields))] {
			names = append(names, field.Name)
		}
		return names
	}
	listed := func(names []string, count int) []string {
		if len(names) > 0 {
			return names
		}
		return first(count)
	}

	rewrites := n.GetUpdateStmt() != nil || n.GetDeleteStmt() != nil
	if s := n.GetCopyStmt(); s != nil {
		set(listed(syntax.NameParts(s.Attlist), len(fields)), s.IsFrom)
	} else if s := n.GetUpdateStmt(); s != nil {
		set(syntax.TargetNames(s.TargetList), false)
	} else if s := n.GetInsertStmt(); s != nil {
		count := 0
		if source := s.SelectStmt.GetSelectStmt(); source != nil {
			count = cmp.Or(len(p.Bound.Columns(source)), len(fields))
		}
		updated := syntax.TargetNames(s.OnConflictClause.GetTargetList())
		set(append(listed(syntax.TargetNames(s.Cols), count), updated...), true)
		rewrites = len(updated) > 0
	}
	for _, item := range n.GetMergeStmt().GetMergeWhenClauses() {
		clause := item.GetMergeWhenClause()
		inserts := clause.CommandType == pg.CmdType_CMD_INSERT
		set(listed(syntax.TargetNames(clause.TargetList), len(clause.Values)), inserts)
		rewrites = rewrites || !inserts
	}

	// A row host numbers objects for itself, so the value could not go back to main with its row.
	if i := slices.IndexFunc(fields, func(c bind.Column) bool { return c.Stores == bind.Unkept }); i >= 0 && rewrites && p.OnHost {
		panic(sqlstate.Hinted(syntax.Unsupported("on a row host, changing rows whose column %q holds the OIDs of objects", fields[i].Name),
			"Fork on main's server, or change that column to text on main."))
	}
}

// mayBeUnkept reports whether a node whose type is not known, such as NEW.x, has the name of a column that checkStored refuses.
func (p *Pass) mayBeUnkept(n *pg.Node) bool {
	name := fieldName(n)
	if parts := syntax.NameParts(n.GetColumnRef().GetFields()); len(parts) == 1 && !p.Bound.Of(n).Variable {
		name = parts[0]
	}
	return name != "" && p.Given == nil && p.Unkept(name)
}

// isTriggerRow reports whether a node is all of a trigger's NEW or OLD, and some table has a column that would be printed by main's names.
func (p *Pass) isTriggerRow(n *pg.Node) bool {
	fields := n.GetColumnRef().GetFields()
	whole := len(fields) == 1 || len(fields) == 2 && syntax.IsStar(n)
	return whole && p.Variables != nil && p.Site == analysis.Piece && p.Bound != nil && p.Bound.Of(n).From == "" &&
		slices.Contains([]string{"new", "old"}, fields[0].GetString_().GetSval()) && (len(p.Columns) > 0 || p.AnyUnkept())
}
