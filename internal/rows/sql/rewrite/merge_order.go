package rewrite

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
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

// refuseOrder ends a MERGE that asks for its rows in an order, if it could show that they are taken clause by clause.
func (m *merging) refuseOrder() {
	actions := m.actions()
	if len(actions) < 2 || !m.asksForOrder() {
		return
	}
	table := m.ExistingTarget(m.Relation).Table
	if table != nil && slices.ContainsFunc(table.Parts(), func(part schema.Partition) bool {
		return slices.ContainsFunc(part.Triggers, func(g schema.Trigger) bool { return m.showsOrder(g, actions) }) ||
			slices.ContainsFunc(part.Indexes, func(index schema.Index) bool { return m.passesValue(table, index, actions) })
	}) {
		panic(sqlstate.Hinted(unsupported("MERGE with several actions and an ordered source, where a trigger or a unique index can tell the order,"),
			"If the order does not matter, leave out ORDER BY, or read an ordered view in a subquery. Otherwise use one statement for each step."))
	}
}

// asksForOrder reports whether the source has an ORDER BY that does not serve to choose its rows.
func (m *merging) asksForOrder() bool {
	query := m.SourceRelation.GetRangeSubselect().GetSubquery().GetSelectStmt()
	if r := m.SourceRelation.GetRangeVar(); r != nil {
		if view := m.Resolve(r).View; view != nil && view.Kind == "v" {
			query = definition(view).GetSelectStmt()
		}
	}
	for _, cte := range m.CTEs {
		if r := m.SourceRelation.GetRangeVar(); r != nil && r.Schemaname == "" && r.Relname == cte.Ctename {
			query = cte.Ctequery.GetSelectStmt()
		}
	}
	return len(query.GetSortClause()) > 0 && query.LimitCount == nil && query.LimitOffset == nil &&
		!slices.ContainsFunc(query.DistinctClause, func(on *pg.Node) bool { return on.GetNode() != nil })
}

// onlyStamps matches the definition of a trigger function that does no more than give its row the transaction's time.
var onlyStamps = regexp.MustCompile(`(?i)\sAS \$\w*\$\s*BEGIN\s+(NEW\.("\w+"|\w+)\s*:?=\s*(now\(\)|current_timestamp)\s*;\s*)+RETURN\s+NEW\s*;\s*END\s*;?\s*\$\w*\$\s*$`)

// showsOrder reports whether a trigger fires among the rows of the actions.
func (m *merging) showsOrder(stored schema.Trigger, actions []action) bool {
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
