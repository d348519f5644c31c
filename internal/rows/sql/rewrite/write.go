package rewrite

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/internal/rows/views"
)

// write translates a statement that writes rows. Some become an INSERT that
// reads from other writes, which PostgreSQL allows only in the top WITH clause.
// It returns those, for the caller to place.
func (t *Translation) write(n *pg.Node) (helpers *pg.WithClause) {
	switch v := n.Node.(type) {
	case *pg.Node_InsertStmt:
		defer t.with(v.InsertStmt.WithClause)()
		return t.insert(n, views.Variant{})
	case *pg.Node_UpdateStmt:
		defer t.with(v.UpdateStmt.WithClause)()
		t.update(v.UpdateStmt, t.repeat(v.UpdateStmt.FromClause))
	case *pg.Node_DeleteStmt:
		defer t.with(v.DeleteStmt.WithClause)()
		t.delete(v.DeleteStmt, t.repeat(v.DeleteStmt.UsingClause))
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
	relation := t.existingTarget(r)
	switch table := relation.Table; {
	case relation.Temp:
		t.result.Writes, t.result.Retryable = true, true // it may have triggers
		t.result.writesTemp = true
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
	if command != "INSERT" || relation.View != nil || len(relation.Table.Triggers)+len(relation.Table.Partitions) > 0 {
		t.result.Retryable = true
	}
	return relation
}

// checkUsable refuses a table whose rows a branch could not read and write as PostgreSQL would.
func (t *Translation) checkUsable(relation Relation) {
	reason := ""
	if relation.Partition != nil {
		reason = relation.Partition.Refused
	} else if relation.Table != nil {
		reason = relation.Table.Refused
	}
	if reason != "" && t.Given == nil {
		panic(unsupported("using table %s, which has %s,", relation.Name.Name, reason))
	}
}

func (t *Translation) pointAtWriter(r *pg.RangeVar, relation Relation, command string, variant views.Variant) {
	if relation.Table != nil {
		variant.Partition, variant.Bare, variant.Placed = relation.Partition, t.plan.Bare(r), t.placed[r]
		if variant.Bare && variant.Repeat == "" {
			variant.InPlace = command
		}
		point(r, t.builder.Writer(relation.Table, variant))
	} else if relation.View != nil {
		point(r, t.writableView(relation.View, command, variant))
	}
}

func (t *Translation) insert(n *pg.Node, variant views.Variant) (helpers *pg.WithClause) {
	s := n.GetInsertStmt()
	relation := t.target(s.Relation, "INSERT")
	if table := t.writtenColumns(relation, "INSERT"); table != nil {
		t.checkInserted(s, table)
	}
	if source := s.SelectStmt.GetSelectStmt(); source != nil {
		t.selection(source, false)
	}
	// An upsert's RETURNING may ask which rows were inserted, with xmax = 0.
	if s.OnConflictClause.GetAction() == pg.OnConflictAction_ONCONFLICT_UPDATE {
		t.clause = upsertReturning
		t.refuseVersions(s.ReturningList, "old")
	}
	t.walkAll(s.Cols, s.ReturningList)
	t.clause = ordinary
	switch conflict := s.OnConflictClause; {
	case conflict == nil:
	case relation.View != nil:
		panic(unsupported("ON CONFLICT on a view"))
	case relation.Temp:
		t.walk(conflict)
	default:
		variant.Arbiters, s.OnConflictClause = t.arbiters(conflict, relation), nil
		if conflict.Action == pg.OnConflictAction_ONCONFLICT_UPDATE {
			return t.upsert(s, conflict, relation, variant)
		}
	}
	t.pointAtWriter(s.Relation, relation, "INSERT", variant)
	return nil
}

// refuseVersions is for a RETURNING that no longer belongs to the write, and so lacks PostgreSQL 18's old and new.
func (t *Translation) refuseVersions(returning []*pg.Node, names ...string) {
	if t.Version >= 180000 && !t.Routine && contains(pg.MakeListNode(returning), func(n *pg.Node) bool {
		return len(n.GetColumnRef().GetFields()) > 0 && slices.Contains(names, nameParts(n.GetColumnRef().Fields)[0])
	}) {
		panic(unsupported("returning the old row of an upsert, or old and new in MERGE,"))
	}
}

// refuseWholeVersions keeps PostgreSQL 18's old and new from showing the columns that a relation gains for ctid.
func (t *Translation) refuseWholeVersions(r *pg.RangeVar, returning []*pg.Node) {
	if t.placed[r] && t.Version >= 180000 && contains(pg.MakeListNode(returning), func(n *pg.Node) bool {
		parts := nameParts(n.GetColumnRef().GetFields())
		return len(parts) > 0 && (parts[0] == "old" || parts[0] == "new") && (len(parts) == 1 || isStar(n))
	}) {
		panic(unsupported("returning the whole of old or new, beside ctid,"))
	}
}

// checkInserted keeps the rules of identity and generated columns, which a view does not know.
func (t *Translation) checkInserted(s *pg.InsertStmt, table *schema.Table) {
	source, override := s.SelectStmt.GetSelectStmt(), s.Override
	s.Override = pg.OverridingKind_OVERRIDING_NOT_SET
	if source == nil {
		return
	}
	names := targetNames(s.Cols)
	if len(names) == 0 {
		names = analysis.ColumnNames(table)
		if results, ok := t.ResultColumns(source); ok {
			names = names[:min(len(names), len(results))]
		}
	}
	for i, name := range names {
		c := table.Column(name)
		if c == nil || c.Generated == "" && c.Identity == "" {
			continue
		}
		given := len(source.ValuesLists) == 0
		for _, row := range source.ValuesLists {
			if items := row.GetList().Items; i < len(items) && items[i].GetSetToDefault() == nil {
				given = true
				if c.Identity != "" && override == pg.OverridingKind_OVERRIDING_USER_VALUE && syntax.Constant(items[i]) && !contains(items[i], func(n *pg.Node) bool { return n.GetParamRef() != nil }) {
					items[i], given = defaultNode(), false
				}
			}
		}
		switch {
		case !given:
		case c.Identity != "" && override == pg.OverridingKind_OVERRIDING_USER_VALUE:
			panic(unsupported("OVERRIDING USER VALUE with computed values"))
		case c.Generated != "" || c.Identity == "a" && override != pg.OverridingKind_OVERRIDING_SYSTEM_VALUE:
			panic(generatedError(c, `cannot insert a non-DEFAULT value into column "%s"`))
		}
	}
}

func defaultNode() *pg.Node {
	return &pg.Node{Node: &pg.Node_SetToDefault{SetToDefault: &pg.SetToDefault{}}}
}

func generatedError(c *schema.Column, message string) error {
	err := sqlstate.Errorf(sqlstate.GeneratedAlways, message, c.Name)
	err.Detail = fmt.Sprintf(`Column "%s" is a generated column.`, c.Name)
	if c.Identity != "" {
		err.Detail = fmt.Sprintf(`Column "%s" is an identity column defined as GENERATED ALWAYS.`, c.Name)
	}
	return err
}

func (t *Translation) update(s *pg.UpdateStmt, repeat views.Repeat) {
	relation := t.target(s.Relation, "UPDATE")
	table := t.writtenColumns(relation, "UPDATE")
	for _, n := range s.TargetList {
		assignment := n.GetResTarget()
		value := assignment.Val
		if multiple := value.GetMultiAssignRef(); int(multiple.GetColno()) > 0 && int(multiple.Colno) <= len(multiple.Source.GetRowExpr().GetArgs()) {
			value = multiple.Source.GetRowExpr().Args[multiple.Colno-1]
		}
		if table == nil || value.GetSetToDefault() != nil {
			continue
		}
		if c := table.Column(assignment.Name); c != nil && (c.Generated != "" || c.Identity == "a") {
			panic(generatedError(c, `column "%s" can only be updated to DEFAULT`))
		}
	}
	t.refuseWholeVersions(s.Relation, s.ReturningList)
	s.FromClause = t.Guards.From(s.FromClause, s.WhereClause)
	t.walkAll(s.FromClause, s.TargetList, s.ReturningList, []*pg.Node{s.WhereClause})
	t.pointAtWriter(s.Relation, relation, "UPDATE", views.Variant{Set: targetNames(s.TargetList), Repeat: repeat})
}

func (t *Translation) delete(s *pg.DeleteStmt, repeat views.Repeat) {
	relation := t.target(s.Relation, "DELETE")
	t.refuseWholeVersions(s.Relation, s.ReturningList)
	s.UsingClause = t.Guards.From(s.UsingClause, s.WhereClause)
	t.walkAll(s.UsingClause, s.ReturningList, []*pg.Node{s.WhereClause})
	t.pointAtWriter(s.Relation, relation, "DELETE", views.Variant{Repeat: repeat})
}
