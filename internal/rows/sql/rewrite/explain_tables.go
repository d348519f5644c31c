package rewrite

// A branch's plan reads main's tables as they are now, with the branch's versions beside them. So it names main's indexes.
// Whoever checks an index by EXPLAIN would be misled wherever those are not the branch's.

import (
	"reflect"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const isTempViewSQL = `SELECT 1 FROM pg_catalog.pg_class
	WHERE relnamespace OPERATOR(pg_catalog.=) pg_catalog.pg_my_temp_schema() AND relname OPERATOR(pg_catalog.=) $1 AND relkind OPERATOR(pg_catalog.=) 'v'`

// plannedTables translates a spare copy of an EXPLAIN's statement, and returns the tables that its plan may show.
func (t *Translation) plannedTables(statement *pg.Node) []*schema.Table {
	if name := statement.GetExecuteStmt().GetName(); name != "" && t.session.Prepared != nil && t.session.Prepared(name) != "" {
		statement, t.ties.session = parse(t.session.Prepared(name)).GetPrepareStmt().Query, true
	}
	u := t.inside(t.Site, t.Path)
	u.sought, u.objects.Variables, u.transitions = new(sought), t.objects.Variables, t.transitions
	u.prepare(statement)
	inspect(statement, func(n *pg.Node) bool {
		if written, ok := unwrap(n).(interface{ GetRelation() *pg.RangeVar }); ok && written.GetRelation() != nil && u.Resolve(written.GetRelation()).View != nil {
			u.noteReadBehind(written.GetRelation())
		}
		return true
	})
	u.statement(statement)
	for i := 0; i < len(u.viewsRead); i++ { //nolint:intrange // the list grows meanwhile
		at := slices.IndexFunc(t.Catalog.Views, func(v *schema.View) bool { return v.OID == u.viewsRead[i] })
		if view := t.Catalog.Views[at]; view.Kind == "v" && slices.Index(u.viewsRead, view.OID) == i {
			inspect(definition(view), func(n *pg.Node) bool {
				if call := n.GetFuncCall(); call != nil {
					u.noteInlined(call, map[*schema.Function]bool{})
				}
				return true
			})
		}
	}
	// Only the server knows what a temporary view reads.
	readsAny := slices.ContainsFunc(u.sought.read, func(name string) bool { return len(t.Ask(isTempViewSQL, name)) > 0 })
	return slices.DeleteFunc(tablesAndRows(t.Catalog), func(table *schema.Table) bool {
		return !readsAny && !slices.ContainsFunc(u.result.Locks, func(lock TableLock) bool { return lock.Table == table.ID })
	})
}

// tablesAndRows adds the materialized views' to a catalog's tables.
func tablesAndRows(catalog *schema.Catalog) []*schema.Table {
	tables := slices.Clone(catalog.Tables)
	for _, view := range catalog.Views {
		if view.Rows != nil {
			rows := *view.Rows
			rows.Name, rows.Indexes = view.Name, view.Layout.Indexes
			tables = append(tables, &rows)
		}
	}
	return tables
}

// admitPlan refuses a plan that would not show those tables as the branch has them.
func (t *Translation) admitPlan(tables []*schema.Table) {
	if len(tables) == 0 {
		return
	}
	store, main := t.branch.rewriter.store, t.Branch() // main may change, so the result is not kept
	if store.Host() != branch.MainHost {
		panic(sqlstate.Hinted(unsupported("EXPLAIN on a row host, whose copies of tables and indexes have other names,"), "Fork on main's server, or use a real database."))
	}
	for main.Parent != nil {
		main = main.Parent
	}
	mains := tablesAndRows(must(store.Catalog(t.Context, main)))
	for _, table := range tables {
		if !slices.ContainsFunc(mains, func(other *schema.Table) bool { return plansAlike(table, other) }) {
			panic(sqlstate.Hinted(unsupported("EXPLAIN of table %s, which main lacks or has with other indexes,", table.Name.Name), "The plan would be that of main's table. Use a real database."))
		}
	}
	t.builder.Differs(differsInPlan)
}

func plansAlike(own, mains *schema.Table) bool {
	converted := func(c schema.Column) bool { return c.Was != nil } // no index of main's has its values
	return own.ID == mains.ID && !slices.ContainsFunc(own.Columns, converted) && reflect.DeepEqual(indexesOf(own), indexesOf(mains))
}

// indexesOf returns the definitions of the indexes of a table and of each partition, by their names.
func indexesOf(table *schema.Table) map[schema.Name]map[string]string {
	all := map[schema.Name]map[string]string{}
	for _, part := range table.Parts() {
		all[part.Name] = map[string]string{}
		for _, index := range part.Indexes {
			all[part.Name][index.Name] = index.Definition
		}
	}
	return all
}
