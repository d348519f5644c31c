package rewrite

// The door must hear of every row that a statement writes (see package answers). This file picks out
// the writes that surely change just one table, and has those of a few rows return what they touch.

import (
	"crypto/sha256"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/answers"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
)

// watch gives a client's statement its Read or its Write, which must then be confirmed.
func (t *Translation) watch(statement *pg.Node) {
	switch {
	case t.noArgs || t.result.Spelled != nil:
	case statement.GetSelectStmt() != nil:
		t.result.Read = t.needsOf(statement.GetSelectStmt())
	case !contains(statement, func(n *pg.Node) bool { return n.GetSubLink() != nil || n.GetCommonTableExpr() != nil }):
		t.result.Write = t.footprint(statement)
	}
}

// confirmWatch takes back what watch has said, if the statement turns out to run code that could make it untrue.
func (t *Translation) confirmWatch(statement *pg.Node) {
	if t.result.Read != nil && !t.onlyImmutable(statement) {
		t.result.Read = nil
	}
	if slices.ContainsFunc(slices.Concat(t.bound.Named, t.bound.Implied), func(f *bind.Function) bool { return f.Users }) ||
		t.result.Write != nil && contains(statement, func(n *pg.Node) bool { return len(t.bound.Of(n).Routines) > 0 }) {
		t.result.Write = nil
	}
}

// settleWatch has the last word, once the statement has been translated.
func (s *Statement) settleWatch() {
	if s.Opaque || s.Commits {
		s.Write = nil
	}
	if s.Read == nil || s.NeedsContext || s.RunsCode || s.Tag != "" {
		s.Read = nil
		return
	}
	s.Read.ID = sha256.Sum256([]byte(s.SQL))
	if s.Short && !slices.ContainsFunc(s.Read.Sources, func(from answers.Source) bool { return from.Table.Private }) {
		s.mainOnly = &mainOnly{text: s.original}
	}
}

// footprint returns nil for a statement that may write to more than one table.
func (t *Translation) footprint(n *pg.Node) *answers.Write {
	var r *pg.RangeVar
	var where *pg.Node
	var returning *[]*pg.Node
	var set []string
	insert, update, remove := n.GetInsertStmt(), n.GetUpdateStmt(), n.GetDeleteStmt()
	switch source := insert.GetSelectStmt().GetSelectStmt(); {
	case insert != nil && (source == nil || len(source.ValuesLists) > 0):
		r, returning, set = insert.Relation, &insert.ReturningList, targetNames(insert.OnConflictClause.GetTargetList())
	case update != nil && len(update.FromClause) == 0:
		r, where, returning, set = update.Relation, update.WhereClause, &update.ReturningList, targetNames(update.TargetList)
	case remove != nil && len(remove.UsingClause) == 0:
		r, where, returning = remove.Relation, remove.WhereClause, &remove.ReturningList
	default:
		return nil
	}
	relation := t.Resolve(r)
	table := relation.Table
	if table == nil || relation.Temp || table.Inherited || table.RowSecurity || t.runsCodeOnWrite(table) || t.cascades(table, remove != nil, set) {
		return nil
	}
	write := &answers.Write{Table: answers.TableOf(t.Catalog.Generation, table)}
	src := &source{alias: aliasOf(r), table: table, terms: conjuncts(where)}
	listed := src.listed([]*source{src})
	few := insert != nil && insert.OnConflictClause.GetAction() != pg.OnConflictAction_ONCONFLICT_UPDATE ||
		insert == nil && !slices.ContainsFunc(table.Key, func(name string) bool { return listed[name] == nil })
	if !t.watched || !few || len(table.Key) == 0 || relation.Partition != nil {
		return write
	}
	t.result.Mute = len(*returning) == 0 && len(write.Table.Watched) > 0
	for i, c := range write.Table.Watched {
		t.hide(returning, src.alias, c)
		if slices.Contains(set, c.Name) {
			write.Set = append(write.Set, i)
		}
	}
	return write
}

// runsCodeOnWrite reports whether a table has a trigger, or any expression that may call a function of the user's.
func (t *Translation) runsCodeOnWrite(table *schema.Table) bool {
	var expressions []string
	for _, part := range table.Parts() {
		if len(part.Triggers) > 0 {
			return true
		}
		expressions = append(expressions, part.PartitionBy)
		for _, c := range slices.Concat(table.Columns, part.Own) {
			expressions = append(expressions, c.Default)
		}
		for _, check := range part.Checks {
			expressions = append(expressions, check.Expression)
		}
		for _, index := range part.Indexes {
			expressions = append(expressions, index.Definition)
		}
	}
	for _, kind := range t.Catalog.Types { // which the statement may cast to, even if the table has none
		if kind.Kind == "d" {
			expressions = append(expressions, kind.Definition)
		}
	}
	text := strings.Join(expressions, " ")
	return strings.Contains(text, "OPERATOR(") || slices.ContainsFunc(t.Catalog.Functions, func(f *schema.Function) bool {
		return strings.Contains(text, "."+f.Name.Name+"(") || strings.Contains(text, "."+schema.Quote(f.Name.Name)+"(")
	})
}

// cascades reports whether deleting a table's rows, or setting some of their columns, makes a foreign key write others.
func (t *Translation) cascades(parent *schema.Table, deletes bool, set []string) bool {
	acts := func(action string) bool { return action != "a" && action != "r" }
	changes := func(name string) bool {
		c := parent.Column(name)
		return slices.Contains(set, name) || len(set) > 0 && (c == nil || c.Generated != "")
	}
	for _, table := range t.Catalog.Tables {
		for _, part := range table.Parts() {
			for _, key := range part.ForeignKeys {
				writes := deletes && acts(key.OnDelete) || acts(key.OnUpdate) && slices.ContainsFunc(key.ParentColumns, changes)
				if writes && t.Catalog.Table(key.Parent) == parent {
					return true
				}
			}
		}
	}
	return false
}
