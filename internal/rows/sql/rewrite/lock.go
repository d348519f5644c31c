package rewrite

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// rowLocks is the FOR UPDATE of a query. It becomes
//
//	SELECT columns FROM (SELECT columns, rows FROM ... ORDER BY ... OFFSET 0) WHERE claim(rows) LIMIT ...
//
// which locks rows after the sort and before the limit, as PostgreSQL does.
type rowLocks struct {
	columns []string
	rows    []*pg.Node
	claims  []*pg.Node
	command string
	native  bool // it also locks a relation that PostgreSQL keeps by itself
}

var (
	lockCommands = []string{"", "FOR KEY SHARE", "FOR SHARE", "FOR NO KEY UPDATE", "FOR UPDATE"}
	waitPolicies = map[pg.LockWaitPolicy]string{pg.LockWaitPolicy_LockWaitSkip: "s", pg.LockWaitPolicy_LockWaitError: "n"}
)

// planLocks returns nil if the query locks no versioned table.
func (t *Translation) planLocks(s *pg.SelectStmt) *rowLocks {
	if len(s.LockingClause) == 0 {
		return nil
	}
	locks, items := new(rowLocks), leaves(s.FromClause...)
	var known bool
	locks.columns, known = t.ResultColumns(&pg.SelectStmt{TargetList: s.TargetList, FromClause: s.FromClause})
	for _, item := range items {
		strength, wait := lockOn(s, nameOf(item))
		if strength == 0 {
			continue
		}
		locks.command = lockCommands[strength]
		for _, row := range t.lockedRows(s, item, locks) {
			name := fmt.Sprint("tine_row", len(locks.rows))
			locks.rows = append(locks.rows, target(name, row.value))
			locks.claims = append(locks.claims, expression(fmt.Sprintf("%s(tine_locked.%s, %d, '%s') IS NOT FALSE", t.builder.Claim(row.table).SQL(), name, strength, wait)))
		}
	}
	if len(locks.rows) == 0 {
		return nil
	}
	command := locks.command
	for _, clause := range s.LockingClause {
		for _, n := range clause.GetLockingClause().LockedRels {
			if name := n.GetRangeVar().Relname; !slices.ContainsFunc(items, func(item *pg.Node) bool { return nameOf(item) == name }) {
				panic(sqlstate.Errorf(sqlstate.UndefinedTable, `relation "%s" in %s clause not found in FROM clause`, name, command))
			}
		}
	}
	t.checkLockable(s, command)
	if !known || locks.native || s.LimitOption == pg.LimitOption_LIMIT_OPTION_WITH_TIES {
		panic(sqlstate.Hinted(unsupported("this form of %s", command), "Name the columns and the tables to lock, and leave out WITH TIES."))
	}
	t.noteWrite("SELECT " + command)
	t.result.Retryable = true
	return locks
}

func (t *Translation) checkLockable(s *pg.SelectStmt, command string) {
	if s.Larg != nil || len(s.GroupClause) > 0 || len(s.DistinctClause) > 0 || s.HavingClause != nil || slices.ContainsFunc(s.TargetList, t.Aggregates) {
		panic(sqlstate.Errorf(sqlstate.Unsupported, "%s is not allowed with UNION, grouping, DISTINCT, aggregates or window functions", command))
	}
}

// lockedRow is an untranslated expression for a whole row of a table.
type lockedRow struct {
	table *schema.Table
	value *pg.Node
}

// lockedRows returns the rows behind one FROM item of s. A view or a subquery passes them up as further columns.
func (t *Translation) lockedRows(s *pg.SelectStmt, item *pg.Node, locks *rowLocks) (rows []lockedRow) {
	defer func() {
		if len(rows) > 0 && slices.Contains(nullable(s.FromClause...), item) {
			panic(sqlstate.Errorf(sqlstate.Unsupported, "%s cannot be applied to the nullable side of an outer join", locks.command))
		}
	}()
	var relation Relation
	if r := item.GetRangeVar(); r != nil {
		relation = t.existing(r)
	}
	switch {
	case relation.Table != nil && relation.Table.Inherited && item.GetRangeVar().Inh:
		panic(unsupported("%s of an inheritance tree", locks.command))
	case relation.Table != nil:
		names, _ := t.ItemColumns(item)
		columns := make([]*pg.Node, len(names))
		for i, name := range names {
			columns[i] = column(nameOf(item), name)
		}
		return []lockedRow{{relation.Table, analysis.TypedRow(relation.Table.Name, columns)}}
	case relation.View == nil && item.GetRangeSubselect() == nil:
		locks.native = locks.native || item.GetRangeVar() != nil && relation.CTE == nil
		return nil
	case relation.View != nil && relation.View.Kind != "v":
		panic(sqlstate.Errorf(sqlstate.WrongObject, `cannot lock rows in "%s"`, relation.Name.Name))
	}
	t.HideExtras(selectNode(s), func(other *pg.Node) bool { return other == item })
	if relation.View != nil {
		names, _ := t.ItemColumns(item)
		replace(item, t.include(definition(relation.View)))
		item.GetRangeSubselect().Alias.Colnames = nameNodes(names...)
	}
	inner := item.GetRangeSubselect().Subquery.GetSelectStmt()
	if t.checkLockable(inner, locks.command); inner.WithClause != nil {
		panic(unsupported("%s of a view or subquery that has a WITH clause", locks.command))
	}
	for _, below := range leaves(inner.FromClause...) {
		rows = append(rows, t.lockedRows(inner, below, locks)...)
	}
	if len(rows) > 0 && nameOf(item) == "" {
		item.GetRangeSubselect().Alias = &pg.Alias{Aliasname: t.Fresh("table")}
	}
	for i, row := range rows {
		name := t.Fresh("row")
		inner.TargetList, rows[i].value = append(inner.TargetList, target(name, row.value)), column(nameOf(item), name)
	}
	return rows
}

func locksRows(query *pg.Node) bool {
	return contains(query, func(n *pg.Node) bool { return n.GetLockingClause() != nil })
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
	if wait = waitPolicies[policy]; wait == "" {
		wait = "w"
	}
	return strength, wait
}

// nullable returns the items that an outer join may fill with nulls.
func nullable(from ...*pg.Node) (items []*pg.Node) {
	for _, n := range joins(from...) {
		join := n.GetJoinExpr()
		if join.Jointype == pg.JoinType_JOIN_LEFT || join.Jointype == pg.JoinType_JOIN_FULL {
			items = append(items, leaves(join.Rarg)...)
		}
		if join.Jointype == pg.JoinType_JOIN_RIGHT || join.Jointype == pg.JoinType_JOIN_FULL {
			items = append(items, leaves(join.Larg)...)
		}
	}
	return items
}

// wrap puts the locks around a query that has been translated.
func (l *rowLocks) wrap(s *pg.SelectStmt) {
	inner := &pg.SelectStmt{
		TargetList: append(s.TargetList, l.rows...), FromClause: s.FromClause, WhereClause: s.WhereClause, SortClause: s.SortClause,
		LimitOffset: expression("0"), LimitOption: pg.LimitOption_LIMIT_OPTION_COUNT,
	}
	alias := &pg.Alias{Aliasname: "tine_locked"}
	s.TargetList = nil
	for i, name := range l.columns {
		field := fmt.Sprint("tine_column", i)
		alias.Colnames = append(alias.Colnames, pg.MakeStrNode(field))
		s.TargetList = append(s.TargetList, target(name, column("tine_locked", field)))
	}
	s.FromClause, s.WhereClause = []*pg.Node{subquery(selectNode(inner), alias)}, and(l.claims...)
	s.SortClause, s.LockingClause = nil, nil
}

func (t *Translation) lockTables(n *pg.Node) {
	s := n.GetLockStmt()
	wait := map[bool]string{true: "n", false: "w"}[s.Nowait]
	var steps []string
	for _, item := range s.Relations {
		r := item.GetRangeVar()
		busy := refusal(sqlstate.Errorf(sqlstate.LockNotAvailable, `could not obtain lock on relation "%s"`, r.Relname))
		for _, table := range t.tablesOf(r) {
			steps = append(steps, fmt.Sprintf("tine_run.lock_table(%d, %d, '%s') OR %s", table.ID, s.Mode, wait, busy))
		}
	}
	t.perform(n, "LOCK TABLE", steps...)
}

// tablesOf returns the tables that hold a relation's rows.
func (t *Translation) tablesOf(r *pg.RangeVar) (tables []*schema.Table) {
	switch relation := t.existing(r); {
	case relation.Table != nil && r.Inh:
		return t.family(relation.Table)
	case relation.Table != nil:
		return []*schema.Table{relation.Table}
	case relation.View != nil && relation.View.Kind == "v":
		inspect(definition(relation.View), func(n *pg.Node) bool {
			if n.GetRangeVar().GetSchemaname() != "" {
				tables = append(tables, t.tablesOf(n.GetRangeVar())...)
			}
			return true
		})
	}
	return tables
}
