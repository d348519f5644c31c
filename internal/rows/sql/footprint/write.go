package footprint

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/answers"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// The door must hear of every row that a statement writes. This file picks out the writes that surely
// change just one table, and has those of a few rows return what they touch.

// writeOf returns nil for a statement that may write to more than one table.
func (p *pass) writeOf(n *pg.Node) *answers.Write {
	var r *pg.RangeVar
	var where *pg.Node
	var returning *[]*pg.Node
	var set []string
	insert, update, remove := n.GetInsertStmt(), n.GetUpdateStmt(), n.GetDeleteStmt()
	switch source := insert.GetSelectStmt().GetSelectStmt(); {
	case insert != nil && (source == nil || len(source.ValuesLists) > 0):
		r, returning, set = insert.Relation, &insert.ReturningList, syntax.TargetNames(insert.OnConflictClause.GetTargetList())
	case update != nil && len(update.FromClause) == 0:
		r, where, returning, set = update.Relation, update.WhereClause, &update.ReturningList, syntax.TargetNames(update.TargetList)
	case remove != nil && len(remove.UsingClause) == 0:
		r, where, returning = remove.Relation, remove.WhereClause, &remove.ReturningList
	default:
		return nil
	}
	relation := p.Resolve(r)
	table := relation.Table
	if table == nil || relation.Temp || table.Inherited || table.RowSecurity || p.runsCodeOnWrite(table) || p.cascades(table, remove != nil, set) {
		return nil
	}
	write := &answers.Write{Table: answers.TableOf(p.Catalog.Generation, table)}
	src := &analysis.Source{Alias: syntax.AliasOf(r), Table: table, Terms: syntax.Conjuncts(where)}
	listed := src.Listed([]*analysis.Source{src})
	few := insert != nil && insert.OnConflictClause.GetAction() != pg.OnConflictAction_ONCONFLICT_UPDATE ||
		insert == nil && !slices.ContainsFunc(table.Key, func(name string) bool { return listed[name] == nil })
	if !p.hides || !few || len(table.Key) == 0 || relation.Partition != nil {
		return write
	}
	write.Change = p.changeOf(n, src, write.Table)
	p.watch.Mute = len(*returning) == 0 && len(write.Table.Watched) > 0
	for i, c := range write.Table.Watched {
		p.hide(returning, src.Alias, c)
		if slices.Contains(set, c.Name) {
			write.Set = append(write.Set, i)
		}
	}
	return write
}

var suspect = lazy.Compile(`OPERATOR\(|set_config|setseed|advisory`)

// runsCodeOnWrite reports whether a table has a trigger, or any expression that may call a function of the user's or change the session.
func (p *pass) runsCodeOnWrite(table *schema.Table) bool {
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
	for _, kind := range p.Catalog.Types { // which the statement may cast to, even if the table has none
		if kind.Kind == "d" {
			expressions = append(expressions, kind.Definition)
		}
	}
	text := strings.Join(expressions, " ")
	return suspect.MatchString(text) || slices.ContainsFunc(p.Catalog.Functions, func(f *schema.Function) bool {
		return strings.Contains(text, "."+f.Name.Name+"(") || strings.Contains(text, "."+schema.Quote(f.Name.Name)+"(")
	})
}

// cascades reports whether deleting a table's rows, or setting some of their columns, makes a foreign key write others.
func (p *pass) cascades(parent *schema.Table, deletes bool, set []string) bool {
	acts := func(action string) bool { return action != "a" && action != "r" }
	changes := func(name string) bool {
		c := parent.Column(name)
		return slices.Contains(set, name) || len(set) > 0 && (c == nil || c.Generated != "")
	}
	for _, table := range p.Catalog.Tables {
		for _, part := range table.Parts() {
			for _, key := range part.ForeignKeys {
				writes := deletes && acts(key.OnDelete) || acts(key.OnUpdate) && slices.ContainsFunc(key.ParentColumns, changes)
				if writes && p.Catalog.Table(key.Parent) == parent {
					return true
				}
			}
		}
	}
	return false
}
