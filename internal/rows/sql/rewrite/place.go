package rewrite

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A row's ctid says where the version that the branch sees is stored. That tells
// rows apart within a statement, but changes when main overwrites the row. So a
// ctid may be compared only with those that the same statement reads.

var errOutsidePlace = sqlstate.Hinted(unsupported("comparing ctid with a value from outside the statement"),
	"Find the rows in the same statement, as in WHERE ctid IN (SELECT ctid ...).")

func isPlace(n *pg.Node) bool { return qualified(n.GetColumnRef().GetFields()).Name == "ctid" }

func isStorage(n *pg.Node) bool {
	return isPlace(n) || qualified(n.GetColumnRef().GetFields()).Name == "tableoid"
}

// place gives the columns ctid and tableoid to each table for which the statement names one.
func (t *Translation) place(statement *pg.Node) {
	if !contains(statement, isStorage) {
		return
	}
	t.placed = map[*pg.RangeVar]bool{}
	t.scoped(statement, nil, func(n *pg.Node, scope []inScope) bool {
		if !isStorage(n) {
			return true
		}
		if of := qualified(n.GetColumnRef().Fields).Schema; of != "" {
			scope = named(scope, of)
		}
		level := -1
		for _, r := range slices.Backward(scope) {
			if r.item.GetRangeVar() == nil || r.level < level {
				continue
			}
			if relation := t.among(r.ctes).Resolve(r.item.GetRangeVar()); relation.System || relation.Temp {
				level = r.level
			} else if relation.Partition != nil || relation.Table != nil && relation.Table.Inherited {
				panic(unsupported("the ctid or tableoid of a partition or an inheritance tree"))
			} else if relation.Table != nil {
				t.placed[r.item.GetRangeVar()], level = true, r.level
			}
		}
		return true
	})
	if len(t.placed) > 0 {
		t.scoped(statement, nil, t.checkPlaces)
		t.hideExtras(statement, func(item *pg.Node) bool { return t.placed[item.GetRangeVar()] })
	}
}

func (t *Translation) checkPlaces(n *pg.Node, scope []inScope) bool {
	returned := slices.Concat(n.GetInsertStmt().GetReturningList(), n.GetUpdateStmt().GetReturningList())
	if n.GetMergeStmt() != nil || n.GetInsertStmt().GetOnConflictClause().GetWhereClause() != nil || contains(pg.MakeListNode(returned), isStorage) {
		panic(unsupported("ctid or tableoid in MERGE or an upsert, or of a row just written,"))
	}
	if r := n.GetRangeVar(); r != nil && t.Resolve(r).Temp {
		panic(errOutsidePlace)
	}
	sides := []*pg.Node{n.GetAExpr().GetLexpr(), n.GetAExpr().GetRexpr()}
	if link := n.GetSubLink(); link != nil {
		sides = []*pg.Node{link.Testexpr, link.Subselect}
	}
	for i, side := range sides {
		for side.GetTypeCast() != nil {
			side = side.GetTypeCast().Arg
		}
		if other := sides[1-i]; isPlace(side) && other != nil && !t.readsRows(other, scope) {
			panic(errOutsidePlace)
		}
	}
	return true
}

// readsRows reports whether e comes from the statement's relations, and not from a constant or a variable.
func (t *Translation) readsRows(e *pg.Node, scope []inScope) bool {
	if name := qualified(e.GetColumnRef().GetFields()); name.Schema != "" {
		return len(named(scope, name.Schema)) > 0
	} else if name.Name != "" {
		_, none := t.hasColumn(scope, name.Name)
		return !none || name.Name == "ctid"
	}
	return contains(e, func(n *pg.Node) bool { return n.GetRangeVar() != nil })
}
