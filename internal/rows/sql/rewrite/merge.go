package rewrite

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/rules"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/internal/rows/views"
)

// merging translates a MERGE, clause by clause unless the order of its rows could show.
type merging struct {
	*Translation
	*pg.MergeStmt
	helpers *pg.WithClause
	source  *pg.Node      // what each write reads, untranslated
	variant views.Variant // of every write
}

func (t *Translation) merge(n *pg.Node) *pg.WithClause {
	m := &merging{Translation: t, MergeStmt: n.GetMergeStmt(), helpers: n.GetMergeStmt().WithClause}
	t.noteWrite("MERGE")
	rules.RefuseVersions(&t.Statement, m.ReturningList, slices.DeleteFunc([]string{"old", "new"}, func(name string) bool { return name == nameOf(m.SourceRelation) || name == aliasOf(m.Relation) })...)
	if name := aliasOf(m.Relation); name == nameOf(m.SourceRelation) {
		panic(sqlstate.Errorf("42712", `name "%s" specified more than once`, name))
	}
	m.checkClauses()
	m.surveyClauses()
	relation := m.ExistingTarget(m.Relation)
	byRows := m.goesByRows(relation)
	m.readSource(!byRows && m.showsOrder(relation))
	switch {
	case byRows:
		m.byRows(n)
	case relation.Temp && len(m.actions()) > 1 && nameOf(m.source) != "":
		m.intoTemporary()
	default:
		m.byClauses(n)
	}
	m.WithClause, t.result.Tag = nil, "MERGE" // the helpers have it
	return m.helpers
}

// checkClauses raises the errors of clauses that PostgreSQL will not see as they were written.
func (m *merging) checkClauses() {
	ended := map[pg.MergeMatchKind]bool{}
	for _, item := range m.MergeWhenClauses {
		when := item.GetMergeWhenClause()
		if m.Version < 170000 && (len(m.ReturningList) > 0 || isBySource(item)) {
			panic(sqlstate.Errorf(sqlstate.Syntax, "syntax error: RETURNING and BY SOURCE in MERGE need PostgreSQL 17"))
		}
		if ended[when.MatchKind] {
			panic(sqlstate.Errorf(sqlstate.Syntax, "unreachable WHEN clause specified after unconditional WHEN clause"))
		}
		ended[when.MatchKind] = when.Condition == nil
	}
}

// byClauses puts one write for each clause in the place of the statement. They share its snapshot and one reading
// of the source, so each row meets exactly the clause that MERGE would give it, but one clause's rows all come together.
func (m *merging) byClauses(n *pg.Node) {
	arms := m.arms(m.MergeWhenClauses)
	if len(arms) > 1 && m.callsVolatile(m.JoinCondition) {
		panic(errVolatileMerge)
	}
	if len(arms) == 0 {
		arms = append(arms, m.nothing())
	}
	m.unite(n, arms)
}

// arms adds the writes of some clauses, and returns a query for the rows that each gives the result.
func (m *merging) arms(clauses []*pg.Node) (arms []*pg.Node) {
	earlier := map[pg.MergeMatchKind][]*pg.Node{}
	for _, item := range clauses {
		when := item.GetMergeWhenClause()
		if when.CommandType != pg.CmdType_CMD_NOTHING {
			arms = append(arms, m.act(when, earlier[when.MatchKind]))
		}
		earlier[when.MatchKind] = append(earlier[when.MatchKind], when.Condition)
	}
	return arms
}

// unite puts such queries in the place of the statement.
func (m *merging) unite(n *pg.Node, arms []*pg.Node) {
	for _, arm := range arms[1:] {
		arms[0] = selectNode(&pg.SelectStmt{Op: pg.SetOperation_SETOP_UNION, All: true, Larg: arms[0].GetSelectStmt(), Rarg: arm.GetSelectStmt()})
	}
	n.Node = arms[0].Node
	if len(m.ReturningList) == 0 {
		n.Node = parse("INSERT INTO tine_run.tally SELECT").Node
		n.GetInsertStmt().SelectStmt = arms[0]
	}
}

// readSource reads it once. A join has several names, so it is read by each write, and must give them the same rows.
// If the order of its rows would be lost, and would show, it must not have one.
func (m *merging) readSource(losesOrder bool) {
	m.source = m.SourceRelation
	name := nameOf(m.source)
	if name != "" {
		var unordered *pg.Node
		if losesOrder {
			unordered = m.refuseOrder()
		}
		query := &pg.SelectStmt{TargetList: m.sourceResults(name), FromClause: []*pg.Node{m.source}}
		m.source = pg.MakeFullRangeVarNode("", m.read(query), name, -1)
		query.WhereClause = and(query.WhereClause, unordered)
	} else if len(m.ReturningList) > 0 || contains(m.source, func(n *pg.Node) bool {
		return n.GetSelectStmt().GetLimitCount() != nil || n.GetFuncCall() != nil && m.volatile(n.GetFuncCall())
	}) {
		panic(sqlstate.Hinted(unsupported("MERGE from a join, with RETURNING, LIMIT or a volatile function,"), "Put the join in a subquery."))
	}
}

// add names a translated query.
func (m *merging) add(query *pg.Node) string {
	name := m.Fresh("merge")
	m.helpers = addCTE(m.helpers, name, query)
	m.CTEs = append(m.CTEs, m.helpers.Ctes[len(m.helpers.Ctes)-1].GetCommonTableExpr())
	return name
}

func (m *merging) read(query *pg.SelectStmt) string {
	m.selection(query, false)
	return m.add(selectNode(query))
}

// unmatched holds for a row of one side of the join that matches none in the other.
func (m *merging) unmatched(in *pg.Node) *pg.Node {
	test := expression("NOT EXISTS (SELECT)")
	lookup := test.GetBoolExpr().Args[0].GetSubLink().Subselect.GetSelectStmt()
	lookup.FromClause, lookup.WhereClause = []*pg.Node{m.Twin(in)}, m.Twin(m.JoinCondition)
	return test
}

// condition holds for the rows that a clause takes, in a query of from.
func (m *merging) condition(when *pg.MergeWhenClause, earlier []*pg.Node) (from []*pg.Node, where *pg.Node) {
	from = []*pg.Node{m.Twin(m.source)}
	switch when.MatchKind {
	case pg.MergeMatchKind_MERGE_WHEN_MATCHED:
		where = m.Twin(m.JoinCondition)
	case pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE:
		from, where = nil, m.unmatched(m.source)
	default:
		where = m.unmatched(&pg.Node{Node: &pg.Node_RangeVar{RangeVar: m.Relation}})
	}
	if slices.ContainsFunc(earlier, m.callsVolatile) {
		panic(errVolatileMerge)
	}
	own := m.Twin(when.Condition)
	if m.Guards.Safe(earlier...) && m.Guards.Safe(when.Condition) {
		for _, condition := range earlier {
			where = and(where, expression("coalesce($1, false) IS FALSE", m.Twin(condition)))
		}
		return from, and(where, own)
	}
	// What may fail or count its calls is tested in order, and only on the rows of this kind.
	for _, condition := range slices.Backward(earlier) {
		own = expression("CASE WHEN $1 THEN false ELSE $2 END", m.Twin(condition), cmp.Or(own, expression("true")))
	}
	if m.callsVolatile(m.JoinCondition) {
		panic(errVolatileMerge)
	}
	return from, and(where, expression("CASE WHEN $1 THEN $2 END", m.Twin(where), own))
}

var errVolatileMerge = sqlstate.Hinted(unsupported("a volatile function in a condition of MERGE that several WHEN clauses depend on"), "Call it in the source.")

func (m *merging) callsVolatile(e *pg.Node) bool {
	return contains(e, func(n *pg.Node) bool { return n.GetFuncCall() != nil && m.volatile(n.GetFuncCall()) })
}

// act adds the write of one clause, and returns a query for the rows that it gives the result.
func (m *merging) act(when *pg.MergeWhenClause, earlier []*pg.Node) *pg.Node {
	from, where := m.condition(when, earlier)
	returning, inserts := results("1"), when.CommandType == pg.CmdType_CMD_INSERT
	if len(m.ReturningList) > 0 {
		returning = results("ROW(%s.*)::%s AS tine_target", schema.Quote(aliasOf(m.Relation)), m.ExistingTarget(m.Relation).Name.SQL())
	}
	var fed string // the rows of the source that are inserted
	if len(m.ReturningList) > 0 && inserts {
		fed = m.read(&pg.SelectStmt{TargetList: results("*"), FromClause: from, WhereClause: where})
		from, where = []*pg.Node{pg.MakeFullRangeVarNode("", fed, nameOf(m.source), -1)}, nil
	} else if len(m.ReturningList) > 0 && from != nil {
		from = append(from, fromItem("LATERAL (SELECT tine_source FROM (SELECT %s.*) tine_source) tine_whole", schema.Quote(nameOf(m.source))))
		returning = append(returning, results("tine_source")...)
	}
	written := m.add(m.write(when, from, where, returning))

	const sourceRow = "LATERAL (SELECT (tine_source).*) %[3]s"
	switch {
	case len(m.ReturningList) == 0:
		return parse("SELECT 1 FROM " + written)
	case inserts:
		return m.project("INSERT", `(SELECT pg_catalog.row_number() OVER () AS tine_number, * FROM %[1]s) tine_t
			JOIN (SELECT pg_catalog.row_number() OVER () AS tine_number, tine_source FROM %[2]s tine_source) tine_s USING (tine_number), `+sourceRow, written, fed)
	case from == nil:
		return m.project(keyword(when.CommandType.String(), "CMD_"), "%[1]s LEFT JOIN %[2]s %[3]s ON false", written, m.source.GetRangeVar().Relname)
	}
	return m.project(keyword(when.CommandType.String(), "CMD_"), "%[1]s%[2]s, "+sourceRow, written, "")
}

// nothing is the result of a MERGE that has no action.
func (m *merging) nothing() *pg.Node {
	if len(m.ReturningList) == 0 {
		return parse("SELECT 1 WHERE false")
	}
	none := fmt.Sprintf("(SELECT NULL::%s AS tine_target WHERE false) tine_t", m.ExistingTarget(m.Relation).Name.SQL())
	return m.project("", "%[1]s, %[2]s %[3]s", none, m.source.GetRangeVar().Relname)
}

// project evaluates RETURNING. With a and b, and the source's name, from has the source and the column tine_target.
func (m *merging) project(action, from, a, b string) *pg.Node {
	source, written := schema.Quote(nameOf(m.source)), schema.Quote(aliasOf(m.Relation))
	m.spellReturnedStars()
	query := parse("SELECT FROM " + fmt.Sprintf(from, a, b, source) + ", LATERAL (SELECT (tine_target).*) " + written)
	s := query.GetSelectStmt()
	for _, n := range m.ReturningList {
		result := m.Twin(n)
		keepName(result.GetResTarget(), func() {
			inspect(result, func(part *pg.Node) bool {
				if part.GetMergeSupportFunc() != nil {
					part.Node = expression("'" + strings.ToUpper(action) + "'::pg_catalog.text").Node
				}
				return true
			})
		})
		s.TargetList = append(s.TargetList, result)
	}
	m.selection(s, false)
	return query
}

func (m *merging) write(when *pg.MergeWhenClause, from []*pg.Node, where *pg.Node, returning []*pg.Node) *pg.Node {
	into := clone(m.Relation)
	switch when.CommandType {
	case pg.CmdType_CMD_UPDATE:
		s := &pg.UpdateStmt{Relation: into, TargetList: when.TargetList, FromClause: from, WhereClause: where, ReturningList: returning}
		m.update(s, m.variant)
		return &pg.Node{Node: &pg.Node_UpdateStmt{UpdateStmt: s}}
	case pg.CmdType_CMD_DELETE:
		s := &pg.DeleteStmt{Relation: into, UsingClause: from, WhereClause: where, ReturningList: returning}
		m.delete(s, m.variant)
		return &pg.Node{Node: &pg.Node_DeleteStmt{DeleteStmt: s}}
	}
	into.Inh = true
	columns, table := when.TargetList, m.Existing(into).Table
	if len(m.ReturningList) > 0 && (table == nil || m.builder.MaySkipInserts(table)) { // rows are paired with their sources by number
		panic(unsupported("MERGE with RETURNING, that inserts through a view or a BEFORE trigger,"))
	}
	if len(columns) == 0 && table != nil {
		for _, name := range analysis.ColumnNames(table)[:min(len(when.Values), len(table.Columns))] {
			columns = append(columns, pg.MakeResTargetNodeWithName(name, -1))
		}
	}
	rows := &pg.SelectStmt{FromClause: from, WhereClause: where}
	s := &pg.InsertStmt{Relation: into, SelectStmt: selectNode(rows), Override: when.Override, ReturningList: returning}
	for i, value := range when.Values {
		if value.GetSetToDefault() == nil || i >= len(columns) {
			rows.TargetList = append(rows.TargetList, target("", value))
			s.Cols = append(s.Cols, columns[min(i, len(columns)):min(i+1, len(columns))]...)
		}
	}
	s.Cols = append(s.Cols, columns[min(len(when.Values), len(columns)):]...)
	n := &pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: s}}
	m.insert(n, views.Variant{Set: m.variant.Set, Commands: m.variant.Commands})
	return n
}

func (m *merging) volatile(f *pg.FuncCall) bool {
	return m.Traits(qualified(f.Funcname)).Volatile
}
