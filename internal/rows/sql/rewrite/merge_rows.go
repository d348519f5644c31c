package rewrite

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/rules"
	"github.com/tinedb/tine/internal/rows/views"
)

// From PostgreSQL 17, MERGE takes a view that has triggers, and so can go row by row. A join may give its rows in any order,
// so a query pairs them first and sorts the pairs, and the MERGE then looks up each pair's row by its key:
//
//	WITH paired AS (SELECT the source's row and the target's FROM their join ORDER BY the source's number)
//	MERGE INTO writer USING paired ON the key WHEN ...

// canGoByRows reports whether byRows can translate the statement.
func (m *merging) canGoByRows(relation Relation) bool {
	return m.Version >= 170000 && relation.Table != nil && len(relation.Table.Key) > 0 && nameOf(m.SourceRelation) != ""
}

// byRows translates the statement, which is n. The source has been read. The rows that only the target has are in no order of
// the source's, and their clauses cannot see it. So they come last, clause by clause.
func (m *merging) byRows(n *pg.Node) {
	last := m.arms(slices.DeleteFunc(slices.Clone(m.MergeWhenClauses), func(when *pg.Node) bool { return !isBySource(when) }))
	m.MergeWhenClauses = slices.DeleteFunc(m.MergeWhenClauses, isBySource)
	if len(last) > 0 && m.callsVolatile(m.JoinCondition) {
		panic(errVolatileMerge)
	}
	m.byPairs()
	if len(last) == 0 {
		return
	}
	paired := &pg.MergeStmt{
		Relation: m.Relation, SourceRelation: m.SourceRelation, JoinCondition: m.JoinCondition,
		MergeWhenClauses: m.MergeWhenClauses, ReturningList: m.ReturningList,
	}
	if len(paired.ReturningList) == 0 {
		paired.ReturningList = results("1")
	}
	first := parse("TABLE " + m.add(&pg.Node{Node: &pg.Node_MergeStmt{MergeStmt: paired}}))
	m.unite(n, append([]*pg.Node{first}, last...))
}

// byPairs makes the statement a MERGE from the pairs, in place.
func (m *merging) byPairs() {
	pairs := m.pairs()
	relation := m.target(m.Relation, "MERGE")
	columns := m.writtenColumns(relation, "MERGE")
	for _, item := range m.MergeWhenClauses {
		when := item.GetMergeWhenClause()
		switch when.CommandType {
		case pg.CmdType_CMD_UPDATE:
			s := &pg.UpdateStmt{TargetList: when.TargetList}
			m.admitUpdated(s, columns)
			rules.Updated(s, columns)
		case pg.CmdType_CMD_INSERT:
			values := &pg.SelectStmt{ValuesLists: []*pg.Node{pg.MakeListNode(when.Values)}} // which share their items
			s := &pg.InsertStmt{Cols: when.TargetList, SelectStmt: selectNode(values), Override: when.Override}
			m.admitInserted(s, columns)
			rules.Inserted(&m.Statement, s, columns)
			when.Override = s.Override
		}
	}
	m.spellReturnedStars()
	m.walkAll(m.MergeWhenClauses, m.ReturningList)

	// A clause that inserts makes it an outer join, and a condition that cannot be hashed a loop over the pairs.
	never := parse("MERGE INTO t USING s ON true WHEN NOT MATCHED AND false THEN INSERT DEFAULT VALUES").GetMergeStmt().MergeWhenClauses
	m.MergeWhenClauses = append(never, m.MergeWhenClauses...)
	m.SourceRelation = fromItem("%s tine_pair CROSS JOIN LATERAL (SELECT (tine_pair.tine_source).*) %s", pairs, schema.Quote(nameOf(m.source)))
	m.JoinCondition = expression(m.builder.Same(relation.Table, schema.Quote(aliasOf(m.Relation)), "(tine_pair.tine_target)"))
	if !m.builder.LooksUp(relation.Table) {
		m.JoinCondition = expression("$1 IS TRUE", m.JoinCondition)
	}
	m.probed[m.Relation] = views.ByKey
	m.pointAtWriter(m.Relation, relation, "MERGE", m.variant)
}

// pairs names a query of the rows of the join, in the source's order.
func (m *merging) pairs() string {
	source, rowType := schema.Quote(nameOf(m.source)), m.ExistingTarget(m.Relation).Name.SQL()
	numbered := m.add(parse("SELECT pg_catalog.row_number() OVER () AS tine_number, tine_source FROM " + m.source.GetRangeVar().Relname + " tine_source"))
	into, row := &pg.Node{Node: &pg.Node_RangeVar{RangeVar: m.Relation}}, fmt.Sprintf("ROW(%s.*)::%s AS tine_target", schema.Quote(aliasOf(m.Relation)), rowType)

	join := fromItem("%s tine_s CROSS JOIN LATERAL (SELECT (tine_s.tine_source).*) %s LEFT JOIN t ON true", numbered, source)
	join.GetJoinExpr().Rarg, join.GetJoinExpr().Quals = m.Twin(into), m.Twin(m.JoinCondition)
	matches := m.read(&pg.SelectStmt{TargetList: results("tine_s.tine_number, %s", row), FromClause: []*pg.Node{join}})
	return m.add(parse(fmt.Sprintf("SELECT * FROM %s LEFT JOIN %s USING (tine_number) ORDER BY tine_number", matches, numbered)))
}

func isBySource(when *pg.Node) bool {
	return when.GetMergeWhenClause().MatchKind == pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE
}

// spellReturnedStars keeps the columns of the pairs out of RETURNING *.
func (m *merging) spellReturnedStars() {
	var spelled []*pg.Node
	for _, n := range m.ReturningList {
		if value := n.GetResTarget().Val; isStar(value) && len(value.GetColumnRef().GetFields()) == 1 {
			spelled = append(spelled, results("%s.*, %s.*", schema.Quote(nameOf(m.source)), schema.Quote(aliasOf(m.Relation)))...)
		} else {
			spelled = append(spelled, n)
		}
	}
	m.ReturningList = spelled
}

// intoTemporary leaves a MERGE into a temporary table to PostgreSQL. The source has been read.
func (m *merging) intoTemporary() {
	m.target(m.Relation, "MERGE")
	m.SourceRelation = m.source
	m.walkAll([]*pg.Node{m.JoinCondition}, m.MergeWhenClauses, m.ReturningList)
}
