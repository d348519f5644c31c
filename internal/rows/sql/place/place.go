// Package place finds the tables whose ctid or tableoid a statement names.
//
// A row's ctid says where the version that the branch sees is stored. That tells
// rows apart within a statement, but changes when main overwrites the row. So a
// ctid may be compared only with those that the same statement reads.
package place

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

var errOutsidePlace = sqlstate.Hinted(syntax.Unsupported("comparing ctid with a value from outside the statement"),
	"Find the rows in the same statement, as in WHERE ctid IN (SELECT ctid ...).")

var errJustWritten = syntax.Unsupported("ctid or tableoid in MERGE or an upsert, or of a row just written,")

func isPlace(n *pg.Node) bool { return syntax.Qualified(n.GetColumnRef().GetFields()).Name == "ctid" }

// IsStorage reports whether a node names ctid or tableoid.
func IsStorage(n *pg.Node) bool {
	return isPlace(n) || syntax.Qualified(n.GetColumnRef().GetFields()).Name == "tableoid"
}

func isStorageOfVersion(n *pg.Node) bool {
	of := syntax.Qualified(n.GetColumnRef().GetFields()).Schema
	return IsStorage(n) && (of == "old" || of == "new")
}

// Tables are those that must be read with the columns ctid and tableoid.
type Tables map[*pg.RangeVar]bool

type pass struct{ *analysis.Statement }

// Find returns the tables for which the statement names one, and keeps the new columns out of their stars.
func Find(statement *pg.Node, in *analysis.Statement) Tables { return pass{in}.find(statement) }

func (p pass) find(statement *pg.Node) Tables {
	if !syntax.Contains(statement, IsStorage) {
		return nil
	}
	placed := Tables{}
	p.Scoped(statement, nil, func(n *pg.Node, scope []analysis.Item) bool {
		returned := slices.Concat(n.GetInsertStmt().GetReturningList(), n.GetUpdateStmt().GetReturningList())
		if p.Version >= 180000 && !p.Routine && syntax.Contains(pg.MakeListNode(returned), isStorageOfVersion) { // in a routine those may be variables
			panic(errJustWritten)
		} else if !IsStorage(n) {
			return true
		}
		if of := syntax.Qualified(n.GetColumnRef().Fields).Schema; of != "" {
			scope = analysis.Named(scope, of)
		}
		level := -1
		for _, r := range slices.Backward(scope) {
			if r.Item.GetRangeVar() == nil || r.Level < level {
				continue
			}
			if relation := p.Among(r.CTEs).Resolve(r.Item.GetRangeVar()); relation.System || relation.Temp {
				level = r.Level
			} else if relation.Partition != nil || relation.Table != nil && relation.Table.Inherited {
				panic(syntax.Unsupported("the ctid or tableoid of a partition or an inheritance tree"))
			} else if relation.Table != nil {
				placed[r.Item.GetRangeVar()], level = true, r.Level
			}
		}
		return true
	})
	if len(placed) > 0 {
		p.Scoped(statement, nil, p.checkPlaces)
		p.HideExtras(statement, func(item *pg.Node) bool { return placed[item.GetRangeVar()] })
	}
	return placed
}

func (p pass) checkPlaces(n *pg.Node, scope []analysis.Item) bool {
	returned := slices.Concat(n.GetInsertStmt().GetReturningList(), n.GetUpdateStmt().GetReturningList())
	if n.GetMergeStmt() != nil || n.GetInsertStmt().GetOnConflictClause().GetWhereClause() != nil || syntax.Contains(pg.MakeListNode(returned), IsStorage) {
		panic(errJustWritten)
	}
	if r := n.GetRangeVar(); r != nil && p.Resolve(r).Temp {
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
		if other := sides[1-i]; isPlace(side) && other != nil && !p.readsRows(other, scope) {
			panic(errOutsidePlace)
		}
	}
	return true
}

// readsRows reports whether e comes from the statement's relations, and not from a constant or a variable.
func (p pass) readsRows(e *pg.Node, scope []analysis.Item) bool {
	if name := syntax.Qualified(e.GetColumnRef().GetFields()); name.Schema != "" {
		return len(analysis.Named(scope, name.Schema)) > 0
	} else if name.Name != "" {
		_, none := p.HasColumn(scope, name.Name)
		return !none || name.Name == "ctid"
	}
	return syntax.Contains(e, func(n *pg.Node) bool { return n.GetRangeVar() != nil })
}
