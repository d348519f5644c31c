package rewrite

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/internal/rows/views"
)

// An action is a WHEN clause that writes.
type action struct {
	*pg.MergeWhenClause
	command string
}

func (m *merging) actions() (actions []action) {
	for _, item := range m.MergeWhenClauses {
		if when := item.GetMergeWhenClause(); when.CommandType != pg.CmdType_CMD_NOTHING {
			actions = append(actions, action{when, strings.TrimPrefix(when.CommandType.String(), "CMD_")})
		}
	}
	return actions
}

// surveyClauses notes what triggers go by: the commands, and the assigned columns, of all clauses together.
func (m *merging) surveyClauses() {
	m.variant.Repeat = views.RepeatMerge
	for _, command := range []string{"INSERT", "UPDATE", "DELETE"} {
		for _, a := range m.actions() {
			if a.command == command {
				m.variant.Commands = slices.Compact(append(m.variant.Commands, command))
			}
			if a.command == command && command == "UPDATE" {
				m.variant.Set = append(m.variant.Set, targetNames(a.TargetList)...)
			}
		}
	}
}

// goesByRows reports whether the statement is worth taking row by row, and can be. Without an index
// on the key that costs a scan for each row, so it is then done only where the statement would be refused.
func (m *merging) goesByRows(relation Relation) bool {
	if len(m.actions()) < 2 || !m.canGoByRows(relation) {
		return false
	}
	order, shows := m.surveyed.orders[m.MergeStmt], m.showsOrder(relation)
	return shows && (order.sorted || order.temporary != nil) || (shows || order.sorted) && m.builder.LooksUp(relation.Table)
}

var errMergeOrder = sqlstate.Hinted(unsupported("MERGE with several actions and an ordered source, where a trigger or a unique index can tell the order,"),
	"This needs PostgreSQL 17 and a table with a primary key. If the order does not matter, copy the source to a temporary table. Otherwise use one statement for each step.")

// refuseOrder ends a MERGE whose source has an order. A temporary view's query is not known, so it returns a condition that fails on any.
func (m *merging) refuseOrder() (unordered *pg.Node) {
	order := m.surveyed.orders[m.MergeStmt]
	if order.sorted {
		panic(errMergeOrder)
	}
	for _, name := range order.temporary {
		unordered = and(unordered, expression(fmt.Sprintf(`(SELECT CASE WHEN EXISTS (SELECT FROM pg_catalog.pg_rewrite
			WHERE ev_class OPERATOR(pg_catalog.=) pg_catalog.to_regclass(%s)) THEN %s ELSE true END)`, schema.Literal(name.SQL()), refusal(errMergeOrder))))
	}
	return unordered
}

var sorts = lazy.Compile(`(?i)\bORDER\s+BY\b`)

// A sourceOrder says where the rows of a MERGE's source come from, at any depth.
type sourceOrder struct {
	sorted    bool          // from a query with ORDER BY
	temporary []schema.Name // from these relations
}

// surveyOrders finds that for each MERGE of a statement, while its WITH queries still name the user's views.
func (t *Translation) surveyOrders(statement *pg.Node) map[*pg.MergeStmt]sourceOrder {
	orders, bySource := map[*pg.MergeStmt]sourceOrder{}, map[*pg.Node]*pg.MergeStmt{}
	t.Scoped(statement, nil, func(n *pg.Node, _ []analysis.Item) bool {
		if merge := n.GetMergeStmt(); merge != nil {
			bySource[merge.SourceRelation] = merge
		} else if merge := bySource[n]; merge != nil {
			orders[merge] = t.orderOf(n)
		}
		return true
	})
	return orders
}

func (t *Translation) orderOf(source *pg.Node) (order sourceOrder) {
	seen := map[any]bool{}
	var item func(n *pg.Node, in *analysis.Statement)
	var query func(s *pg.SelectStmt, in *analysis.Statement)
	query = func(s *pg.SelectStmt, in *analysis.Statement) {
		if s == nil || seen[s] {
			return
		}
		seen[s], order.sorted = true, order.sorted || len(s.SortClause) > 0
		for _, cte := range s.WithClause.GetCtes() {
			in = in.Among(append(slices.Clip(in.CTEs), cte.GetCommonTableExpr()))
		}
		query(s.Larg, in)
		query(s.Rarg, in)
		for _, leaf := range leaves(s.FromClause...) {
			item(leaf, in)
		}
	}
	item = func(n *pg.Node, in *analysis.Statement) {
		query(n.GetRangeSubselect().GetSubquery().GetSelectStmt(), in)
		for _, f := range reachedIn(t.Catalog, calledIn(pg.MakeListNode(n.GetRangeFunction().GetFunctions()))) {
			order.sorted = order.sorted || sorts.MatchString(f.Definition)
		}
		if n.GetRangeVar() == nil {
			return
		}
		switch relation := in.Resolve(n.GetRangeVar()); {
		case relation.CTE != nil:
			query(relation.CTE.Ctequery.GetSelectStmt(), in)
		case relation.Temp:
			order.temporary = append(order.temporary, relation.Name)
		case relation.View != nil && relation.View.Kind == "v" && !seen[relation.View]:
			seen[relation.View] = true
			query(definition(relation.View).GetSelectStmt(), in.Among(nil))
		}
	}
	item(source, &t.Statement)
	return order
}

// showsOrder reports whether a trigger or an index could tell that the rows of several actions are taken clause by clause.
func (m *merging) showsOrder(relation Relation) bool {
	actions := m.actions()
	if len(actions) < 2 || relation.Table == nil && relation.View == nil {
		return false
	}
	fires := func(g schema.Trigger) bool { return m.firesAmong(g, actions) }
	tables := []*schema.Table{relation.Table}
	if relation.View != nil {
		if slices.ContainsFunc(relation.View.Triggers, fires) {
			return true
		}
		tables = m.TablesOf(m.Relation)
	}
	return slices.ContainsFunc(tables, func(table *schema.Table) bool {
		return slices.ContainsFunc(table.Parts(), func(part schema.Partition) bool {
			return slices.ContainsFunc(part.Triggers, fires) || slices.ContainsFunc(part.Indexes, func(index schema.Index) bool {
				renamed := relation.View != nil && (index.Unique || index.Excludes()) && index.Constraint != "p" // its columns may have other names there
				return renamed || m.passesValue(table, index, actions)
			})
		})
	})
}

// onlyStamps matches the definition of a trigger function that does no more than give its row the transaction's time.
var onlyStamps = lazy.Compile(`(?i)\sAS \$\w*\$\s*BEGIN\s+(NEW\.("\w+"|\w+)\s*:?=\s*(now\(\)|current_timestamp)\s*;\s*)+RETURN\s+NEW\s*;\s*END\s*;?\s*\$\w*\$\s*$`)

// firesAmong reports whether a trigger fires among the rows of the actions.
func (m *merging) firesAmong(stored schema.Trigger, actions []action) bool {
	g := translator{m.Translation}.Trigger(stored)
	return g.Row && stored.Enabled != "D" && slices.ContainsFunc(actions, func(a action) bool { return slices.Contains(g.Operations, a.command) }) &&
		slices.ContainsFunc(m.OwnFunctions(stored.Function), func(f *schema.Function) bool { return f.Interpreted() && !onlyStamps.MatchString(f.Definition) })
}

// passesValue reports whether one action may free a value of an index that another takes.
func (m *merging) passesValue(table *schema.Table, index schema.Index, actions []action) bool {
	if !index.Unique && !index.Excludes() || index.Deferrable {
		return false
	}
	changes := func(a action) bool {
		return a.command == "UPDATE" && slices.ContainsFunc(targetNames(a.TargetList), func(name string) bool {
			return strings.Contains(index.Predicate, name) || slices.ContainsFunc(index.Keys, func(key schema.IndexKey) bool {
				c := table.Column(key.Column)
				return key.Column == name || c == nil && strings.Contains(key.Expression, name) || c != nil && c.Generated != "" && strings.Contains(c.Default, name)
			})
		})
	}
	for _, frees := range actions {
		for _, takes := range actions {
			if frees != takes && (changes(frees) || frees.command == "DELETE") && (changes(takes) || takes.command == "INSERT") &&
				(changes(frees) || changes(takes) || !m.isJoinedBy(index) && !isDrawn(table, index, takes)) {
				return true
			}
		}
	}
	return false
}

// isJoinedBy reports whether the join names each column of an index. A row that is inserted has then matched none that is deleted.
func (m *merging) isJoinedBy(index schema.Index) bool {
	return !slices.ContainsFunc(index.Keys, func(key schema.IndexKey) bool {
		return !contains(m.JoinCondition, func(n *pg.Node) bool {
			return n.GetColumnRef() != nil && qualified(n.GetColumnRef().Fields).Name == key.Column
		})
	})
}

// isDrawn reports whether an INSERT leaves a column of an index to its sequence.
func isDrawn(table *schema.Table, index schema.Index, insert action) bool {
	return len(insert.TargetList) > 0 && slices.ContainsFunc(index.Keys, func(key schema.IndexKey) bool {
		c := table.Column(key.Column)
		return c != nil && c.Sequence != nil && !slices.Contains(targetNames(insert.TargetList), c.Name)
	})
}
