package rewrite

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/rules"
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

// byRows translates the statement in place. The source has been read.
func (m *merging) byRows() {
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
	m.matchBySource()

	// A clause that inserts makes it an outer join, and a condition that cannot be hashed a loop over the pairs.
	never := parse("MERGE INTO t USING s ON true WHEN NOT MATCHED AND false THEN INSERT DEFAULT VALUES").GetMergeStmt().MergeWhenClauses
	m.MergeWhenClauses = append(never, m.MergeWhenClauses...)
	m.SourceRelation = fromItem("%s tine_pair CROSS JOIN LATERAL (SELECT (tine_pair.tine_source).*) %s", pairs, schema.Quote(nameOf(m.source)))
	m.JoinCondition = expression(m.builder.Same(relation.Table, schema.Quote(aliasOf(m.Relation)), "(tine_pair.tine_target)"))
	if !m.builder.LooksUp(relation.Table) {
		m.JoinCondition = expression("$1 IS TRUE", m.JoinCondition)
	}
	m.probed[m.Relation] = true
	m.pointAtWriter(m.Relation, relation, "MERGE", m.variant)
}

// pairs names a query of the rows of the join, in the source's order. Those of the target alone come last, and have no number.
func (m *merging) pairs() string {
	source, rowType := schema.Quote(nameOf(m.source)), m.ExistingTarget(m.Relation).Name.SQL()
	numbered := m.add(parse("SELECT pg_catalog.row_number() OVER () AS tine_number, tine_source FROM " + m.source.GetRangeVar().Relname + " tine_source"))
	into, row := &pg.Node{Node: &pg.Node_RangeVar{RangeVar: m.Relation}}, fmt.Sprintf("ROW(%s.*)::%s AS tine_target", schema.Quote(aliasOf(m.Relation)), rowType)

	join := fromItem("%s tine_s CROSS JOIN LATERAL (SELECT (tine_s.tine_source).*) %s LEFT JOIN t ON true", numbered, source)
	join.GetJoinExpr().Rarg, join.GetJoinExpr().Quals = m.Twin(into), m.Twin(m.JoinCondition)
	matches := "TABLE " + m.read(&pg.SelectStmt{TargetList: results("tine_s.tine_number, %s", row), FromClause: []*pg.Node{join}})
	if slices.ContainsFunc(m.MergeWhenClauses, isBySource) {
		if m.callsVolatile(m.JoinCondition) {
			panic(errVolatileMerge)
		}
		alone := &pg.SelectStmt{TargetList: results("NULL::pg_catalog.int8, %s", row), FromClause: []*pg.Node{m.Twin(into)}, WhereClause: m.unmatched(m.source)}
		matches += " UNION ALL TABLE " + m.read(alone)
	}
	return m.add(parse(fmt.Sprintf("SELECT * FROM (%s) tine_m LEFT JOIN %s USING (tine_number) ORDER BY tine_number", matches, numbered)))
}

func isBySource(when *pg.Node) bool {
	return when.GetMergeWhenClause().MatchKind == pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE
}

// matchBySource tells the two kinds of clause apart that both find a row of the target, now that every such row has a pair.
func (m *merging) matchBySource() {
	if !slices.ContainsFunc(m.MergeWhenClauses, isBySource) {
		return
	}
	for _, item := range m.MergeWhenClauses {
		when, kind := item.GetMergeWhenClause(), "tine_pair.tine_number IS NOT NULL"
		if isBySource(item) {
			when.MatchKind, kind = pg.MergeMatchKind_MERGE_WHEN_MATCHED, "tine_pair.tine_number IS NULL"
		}
		if when.MatchKind == pg.MergeMatchKind_MERGE_WHEN_MATCHED {
			when.Condition = and(expression(kind), when.Condition)
		}
	}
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
