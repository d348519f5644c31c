// Package locking takes the FOR UPDATE of a query, and its kin, which a view of layers cannot. The query becomes
//
//	SELECT columns FROM (SELECT columns, rows FROM ... ORDER BY ... OFFSET 0) WHERE claim(rows) LIMIT ...
//
// which locks rows after the sort and before the limit, as PostgreSQL does.
package locking

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/rules"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Input is the statement that a query is in.
type Input struct {
	*analysis.Statement
	// Claim names the function that locks a row of a table.
	Claim func(*schema.Table) schema.Name
	// Include binds and judges a view's query that is about to be put into the statement.
	Include func(query *pg.Node) *pg.Node
}

// Locks are those of one query.
type Locks struct {
	columns []string
	Rows    []*pg.Node // results that must be translated with the query
	Tables  []*schema.Table
	claims  []*pg.Node
	Command string
	native  bool // it also locks a relation that PostgreSQL keeps by itself
}

var (
	lockCommands = []string{"", "FOR KEY SHARE", "FOR SHARE", "FOR NO KEY UPDATE", "FOR UPDATE"}
	waitPolicies = map[pg.LockWaitPolicy]string{pg.LockWaitPolicy_LockWaitSkip: "s", pg.LockWaitPolicy_LockWaitError: "n"}
)

// Plan returns nil if the query locks no versioned table.
func (in Input) Plan(s *pg.SelectStmt) *Locks {
	if len(s.LockingClause) == 0 {
		return nil
	}
	locks, items := new(Locks), syntax.Leaves(s.FromClause...)
	var known bool
	locks.columns, known = in.ResultColumns(&pg.SelectStmt{TargetList: s.TargetList, FromClause: s.FromClause})
	for _, item := range items {
		strength, wait := lockOn(s, syntax.NameOf(item))
		if strength == 0 {
			continue
		}
		locks.Command = lockCommands[strength]
		for _, row := range in.lockedRows(s, item, locks) {
			name := fmt.Sprint("tine_row", len(locks.Rows))
			locks.Rows = append(locks.Rows, syntax.Target(name, row.value))
			locks.Tables = append(locks.Tables, row.table)
			// As a subquery, this is evaluated before any row is read.
			locks.claims = append(locks.claims, syntax.Expression(fmt.Sprintf("(SELECT tine_run.join_first(%d, false))", row.table.ID)))
			// A claim is NULL for a row that the transaction has changed since the query began, which PostgreSQL passes over.
			locks.claims = append(locks.claims, syntax.Expression(fmt.Sprintf("%s(tine_locked.%s, %d, '%s') IS TRUE", in.Claim(row.table).SQL(), name, strength, wait)))
		}
	}
	if len(locks.Rows) == 0 {
		return nil
	}
	command := locks.Command
	for _, clause := range s.LockingClause {
		for _, n := range clause.GetLockingClause().LockedRels {
			if name := n.GetRangeVar().Relname; !slices.ContainsFunc(items, func(item *pg.Node) bool { return syntax.NameOf(item) == name }) {
				panic(sqlstate.Errorf(sqlstate.UndefinedTable, `relation "%s" in %s clause not found in FROM clause`, name, command))
			}
		}
	}
	in.checkLockable(s, command)
	if !known || locks.native || s.LimitOption == pg.LimitOption_LIMIT_OPTION_WITH_TIES {
		panic(sqlstate.Hinted(syntax.Unsupported("this form of %s", command), "Name the columns and the tables to lock, and leave out WITH TIES."))
	}
	return locks
}

func (in Input) checkLockable(s *pg.SelectStmt, command string) {
	if s.Larg != nil || len(s.GroupClause) > 0 || len(s.DistinctClause) > 0 || s.HavingClause != nil || slices.ContainsFunc(s.TargetList, in.Aggregates) {
		panic(sqlstate.Errorf(sqlstate.Unsupported, "%s is not allowed with UNION, grouping, DISTINCT, aggregates or window functions", command))
	}
}

// lockedRow is an untranslated expression for a whole row of a table.
type lockedRow struct {
	table *schema.Table
	value *pg.Node
}

// lockedRows returns the rows behind one FROM item of s. A view or a subquery passes them up as further columns.
func (in Input) lockedRows(s *pg.SelectStmt, item *pg.Node, locks *Locks) (rows []lockedRow) {
	defer func() {
		if len(rows) > 0 && slices.Contains(nullable(s.FromClause...), item) {
			panic(sqlstate.Errorf(sqlstate.Unsupported, "%s cannot be applied to the nullable side of an outer join", locks.Command))
		}
	}()
	var relation bind.Relation
	if r := item.GetRangeVar(); r != nil {
		relation = in.Existing(r)
	}
	switch {
	case relation.Table != nil && relation.Table.Inherited && item.GetRangeVar().Inh:
		panic(syntax.Unsupported("%s of an inheritance tree", locks.Command))
	case relation.Table != nil:
		names, _ := in.ItemColumns(item)
		columns := make([]*pg.Node, len(names))
		for i, name := range names {
			columns[i] = syntax.Column(syntax.NameOf(item), name)
		}
		return []lockedRow{{relation.Table, analysis.TypedRow(relation.Table.Name, columns)}}
	case relation.View == nil && item.GetRangeSubselect() == nil:
		locks.native = locks.native || item.GetRangeVar() != nil && relation.CTE == nil
		return nil
	case relation.View != nil && relation.View.Kind != "v":
		panic(sqlstate.Errorf(sqlstate.WrongObject, `cannot lock rows in "%s"`, relation.Name.Name))
	}
	in.HideExtras(syntax.SelectNode(s), func(other *pg.Node) bool { return other == item })
	if relation.View != nil {
		rules.UnfilteredView(in.Statement, relation.View)
		rules.OneMeaning(in.Catalog.Bypasses(&relation.View.Object), in.Catalog.Functions)
		names, _ := in.ItemColumns(item)
		syntax.Replace(item, in.Include(in.ViewQuery(relation.View)))
		item.GetRangeSubselect().Alias.Colnames = syntax.NameNodes(names...)
	}
	inner := item.GetRangeSubselect().Subquery.GetSelectStmt()
	in.checkLockable(inner, locks.Command)
	if inner.WithClause != nil {
		panic(syntax.Unsupported("%s of a view or subquery that has a WITH clause", locks.Command))
	}
	for _, below := range syntax.Leaves(inner.FromClause...) {
		rows = append(rows, in.lockedRows(inner, below, locks)...)
	}
	if len(rows) > 0 && syntax.NameOf(item) == "" {
		item.GetRangeSubselect().Alias = &pg.Alias{Aliasname: in.Fresh("table")}
	}
	for i, row := range rows {
		name := in.Fresh("row")
		inner.TargetList, rows[i].value = append(inner.TargetList, syntax.Target(name, row.value)), syntax.Column(syntax.NameOf(item), name)
	}
	return rows
}

// In reports whether a query has any such clause.
func In(query *pg.Node) bool {
	return syntax.Contains(query, func(n *pg.Node) bool { return n.GetLockingClause() != nil })
}

// lockOn returns the strongest lock that the query asks for on a relation, as tine_run.lock_row takes it.
func lockOn(s *pg.SelectStmt, name string) (strength int, wait string) {
	policy := pg.LockWaitPolicy_LockWaitBlock
	for _, n := range s.LockingClause {
		clause := n.GetLockingClause()
		if len(clause.LockedRels) == 0 || slices.ContainsFunc(clause.LockedRels, func(r *pg.Node) bool { return r.GetRangeVar().Relname == name }) {
			strength, policy = max(strength, int(clause.Strength-pg.LockClauseStrength_LCS_NONE)), max(policy, clause.WaitPolicy)
		}
	}
	wait = waitPolicies[policy]
	if wait == "" {
		wait = "w"
	}
	return strength, wait
}

// nullable returns the items that an outer join may fill with nulls.
func nullable(from ...*pg.Node) (items []*pg.Node) {
	for _, n := range syntax.Joins(from...) {
		join := n.GetJoinExpr()
		if join.Jointype == pg.JoinType_JOIN_LEFT || join.Jointype == pg.JoinType_JOIN_FULL {
			items = append(items, syntax.Leaves(join.Rarg)...)
		}
		if join.Jointype == pg.JoinType_JOIN_RIGHT || join.Jointype == pg.JoinType_JOIN_FULL {
			items = append(items, syntax.Leaves(join.Larg)...)
		}
	}
	return items
}

// Wrap puts the locks around a query that has been translated.
func (l *Locks) Wrap(s *pg.SelectStmt) {
	inner := &pg.SelectStmt{
		TargetList: append(s.TargetList, l.Rows...), FromClause: s.FromClause, WhereClause: s.WhereClause, SortClause: s.SortClause,
		LimitOffset: syntax.Expression("0"), LimitOption: pg.LimitOption_LIMIT_OPTION_COUNT,
	}
	alias := &pg.Alias{Aliasname: "tine_locked"}
	s.TargetList = nil
	for i, name := range l.columns {
		field := fmt.Sprint("tine_column", i)
		alias.Colnames = append(alias.Colnames, pg.MakeStrNode(field))
		s.TargetList = append(s.TargetList, syntax.Target(name, syntax.Column("tine_locked", field)))
	}
	s.FromClause, s.WhereClause = []*pg.Node{syntax.Subquery(syntax.SelectNode(inner), alias)}, syntax.And(l.claims...)
	s.SortClause, s.LockingClause = nil, nil
}
