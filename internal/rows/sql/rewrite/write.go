package rewrite

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/sql/rules"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/internal/rows/views"
)

// write translates a statement that writes rows. Some become an INSERT that
// reads from other writes, which PostgreSQL allows only in the top WITH clause.
// It returns those, for the caller to place.
func (t *Translation) write(n *pg.Node) (helpers *pg.WithClause) {
	if t.likeness != nil {
		t.likenWrite(n)
		return nil
	}
	switch v := n.Node.(type) {
	case *pg.Node_InsertStmt:
		defer t.with(v.InsertStmt.WithClause)()
		return t.insert(n, views.Variant{})
	case *pg.Node_UpdateStmt:
		defer t.with(v.UpdateStmt.WithClause)()
		t.update(v.UpdateStmt, views.Variant{Set: targetNames(v.UpdateStmt.TargetList), Repeat: t.repeat(v.UpdateStmt.FromClause)})
	case *pg.Node_DeleteStmt:
		defer t.with(v.DeleteStmt.WithClause)()
		t.delete(v.DeleteStmt, views.Variant{Repeat: t.repeat(v.DeleteStmt.UsingClause)})
	case *pg.Node_MergeStmt:
		defer t.with(v.MergeStmt.WithClause)()
		return t.merge(n)
	}
	return nil
}

// repeat lets a join, or another part of the statement, come to a row twice.
func (t *Translation) repeat(from []*pg.Node) views.Repeat {
	if len(from) > 0 || t.surveyed.severalWrites {
		return views.RepeatSkip
	}
	return ""
}

// target resolves the relation that a command writes. It is a table, a view or temporary.
func (t *Translation) target(r *pg.RangeVar, command string) Relation {
	relation := t.ExistingTarget(r)
	switch table := relation.Table; {
	case relation.Temp:
		t.result.Writes, t.result.Retryable = true, true // it may have triggers
		t.result.writesTemp = true
		t.sought.noteUse(relation.Name.Name, command)
		point(r, relation.Name)
		return relation
	case relation.System:
		panic(sqlstate.Errorf(sqlstate.Denied, "permission denied for table %s", r.Relname))
	case relation.Sequence != nil:
		panic(sqlstate.Errorf(sqlstate.WrongObject, `cannot change sequence "%s"`, r.Relname))
	case relation.View != nil && (relation.View.Kind != "v" || command == "TRUNCATE" || command == "COPY FROM" && !t.hasInsteadTrigger(relation.View, command)):
		panic(sqlstate.Errorf(sqlstate.WrongObject, `"%s" is not a table`, r.Relname))
	case relation.View != nil && relation.View.HasRules, table != nil && table.HasRules:
		panic(unsupported("%s on a relation with rules", command))
	case relation.View != nil:
	case command != "INSERT" && command != "COPY FROM" && (table.Inherited && r.Inh || table.PartitionBy != "" && relation.Partition == nil && !r.Inh):
		panic(unsupported("%s on a whole inheritance tree, or on ONLY a partitioned table,", command))
	}
	t.checkUsable(relation)
	t.noteWrite(command)
	t.result.target, t.result.readsTable, t.uses.code = r.Relname, true, true
	if relation.Table != nil {
		t.noteLock(relation.Table, RowExclusive)
	}
	if relation.Table != nil && (command == "UPDATE" || command == "DELETE" || command == "MERGE") {
		t.result.Bulk = relation.Table.ID
	}
	if command != "INSERT" || relation.View != nil || len(relation.Table.Triggers)+len(relation.Table.Partitions) > 0 {
		t.result.Retryable = true
	}
	return relation
}

func (t *Translation) pointAtWriter(r *pg.RangeVar, relation Relation, command string, variant views.Variant) {
	if relation.Table != nil {
		for i := range relation.Table.Columns {
			if command == "COPY FROM" {
				t.admitColumn(&relation.Table.Columns[i])
			}
		}
		variant.Partition, variant.Bare, variant.Placed = relation.Partition, t.plan.Bare(r), t.placed[r]
		if !variant.Bare {
			variant.Probed = t.probed[r]
		}
		if variant.Bare && variant.Repeat == "" {
			variant.InPlace = command
		}
		t.sets.pointAt(r, relation.Table, &variant, t.builder.Singly)
		point(r, t.builder.Writer(relation.Table, variant))
	} else if relation.View != nil {
		point(r, t.writableView(relation.View, command, variant))
	}
}

func (t *Translation) insert(n *pg.Node, variant views.Variant) (helpers *pg.WithClause) {
	s := n.GetInsertStmt()
	relation := t.target(s.Relation, "INSERT")
	if table := t.writtenColumns(relation, "INSERT"); table != nil {
		t.admitInserted(s, table)
		rules.Inserted(&t.Statement, s, table)
	}
	if source := s.SelectStmt.GetSelectStmt(); source != nil {
		t.selection(source, false)
	}
	// An upsert's RETURNING may ask which rows were inserted, with xmax = 0.
	old := false
	if s.OnConflictClause.GetAction() == pg.OnConflictAction_ONCONFLICT_UPDATE {
		t.clause, old = upsertReturning, t.returnsOld(s, relation.Table)
		if !old {
			rules.RefuseVersions(&t.Statement, s.ReturningList, "old")
		}
	}
	t.walkAll(s.Cols, s.ReturningList)
	t.clause = ordinary
	switch conflict := s.OnConflictClause; {
	case conflict == nil:
	case relation.View != nil:
		panic(unsupported("ON CONFLICT on a view"))
	case relation.Temp:
		t.tempConflict(conflict)
	default:
		variant.Arbiters, s.OnConflictClause = rules.Arbiters(&t.Statement, conflict, relation, t.inferrer(s.Relation, relation.Table)), nil
		if conflict.Action == pg.OnConflictAction_ONCONFLICT_UPDATE {
			return t.upsert(s, conflict, relation, variant, old)
		} else if rest, arbiters := t.restOf(s, relation.Table, variant.Arbiters); rest != nil {
			return t.skipInSets(s, relation, variant, rest, arbiters)
		}
	}
	t.pointAtWriter(s.Relation, relation, "INSERT", variant)
	return nil
}

func (t *Translation) update(s *pg.UpdateStmt, variant views.Variant) {
	relation := t.target(s.Relation, "UPDATE")
	table := t.writtenColumns(relation, "UPDATE")
	t.admitUpdated(s, table)
	rules.Updated(s, table)
	if t.placed[s.Relation] {
		rules.RefuseWholeVersions(&t.Statement, s.ReturningList)
	}
	s.FromClause = t.Guards.From(s.FromClause, s.WhereClause)
	t.walkAll(s.FromClause, s.TargetList, s.ReturningList, []*pg.Node{s.WhereClause})
	t.pointAtWriter(s.Relation, relation, "UPDATE", variant)
}

func (t *Translation) delete(s *pg.DeleteStmt, variant views.Variant) {
	relation := t.target(s.Relation, "DELETE")
	if t.placed[s.Relation] {
		rules.RefuseWholeVersions(&t.Statement, s.ReturningList)
	}
	s.UsingClause = t.Guards.From(s.UsingClause, s.WhereClause)
	t.walkAll(s.UsingClause, s.ReturningList, []*pg.Node{s.WhereClause})
	t.pointAtWriter(s.Relation, relation, "DELETE", variant)
}
