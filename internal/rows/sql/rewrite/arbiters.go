package rewrite

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/maypok86/otter/v2"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/rules"
)

// Which index ON CONFLICT means is up to PostgreSQL's parser and planner, so a scratch database is asked, once for each schema and clause.

// An arbitersKey is the digest of all that the answer depends on.
type arbitersKey [sha256.Size]byte

func newArbiters() *otter.Cache[arbitersKey, []string] {
	return otter.Must(&otter.Options[arbitersKey, []string]{MaximumSize: 16 << 10})
}

// readBySettings matches a printed constant of a type whose input depends on the session's settings, such as its time zone.
var readBySettings = lazy.Compile(`'::(time|date|interval|money|ts)`)

// inferrer serves an INSERT into a table, which r names.
func (t *Translation) inferrer(r *pg.RangeVar, table *schema.Table) rules.Inferrer {
	return func(relation schema.Name, infer *pg.InferClause) []string {
		question := parse(fmt.Sprintf("INSERT INTO %s AS %s SELECT WHERE false ON CONFLICT DO NOTHING", relation.SQL(), schema.Quote(aliasOf(r))))
		question.GetInsertStmt().OnConflictClause.Infer = t.byAlias(infer, r)
		request := ddl.Request{Branch: t.branch.view.Branch, Catalog: t.Catalog, SQL: deparse(question), Path: t.Path, Settings: map[string]string{}}
		if contains(infer, func(n *pg.Node) bool { return n.GetAConst().GetSval() != nil }) && slices.ContainsFunc(table.Parts(), func(part schema.Partition) bool {
			return slices.ContainsFunc(part.Indexes, func(index schema.Index) bool { return index.Unique && readBySettings.MatchString(index.Definition) })
		}) {
			for _, setting := range t.Ask(alterSettingsSQL) {
				request.Settings[setting[0]] = setting[1]
			}
		}
		rewriter := t.branch.rewriter
		key := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", t.space.Name, request.SQL, request.Path, request.Settings))
		names, known := rewriter.arbiters.GetIfPresent(key)
		if !known {
			names = must(rewriter.store.Arbiters(t.Context, request))
			rewriter.arbiters.Set(key, names)
		}
		return names
	}
}

// byAlias takes the table's schema out of a clause's columns, since the question knows the table only by an alias.
func (t *Translation) byAlias(infer *pg.InferClause, r *pg.RangeVar) *pg.InferClause {
	infer = clone(infer)
	inspect(&pg.Node{Node: &pg.Node_InferClause{InferClause: infer}}, func(n *pg.Node) bool {
		if c := n.GetColumnRef(); r.Alias == nil && len(c.GetFields()) == 3 && nameParts(c.Fields)[0] == t.Resolve(r).Name.Schema {
			c.Fields = c.Fields[1:]
		}
		return true
	})
	return infer
}

// tempConflict translates the clause for a temporary table, whose indexes the server matches by itself. So it is spelled as they are.
func (t *Translation) tempConflict(conflict *pg.OnConflictClause) {
	if conflict.Infer != nil {
		t.walk(&pg.Node{Node: &pg.Node_InferClause{InferClause: conflict.Infer}})
	}
	t.walkAll(conflict.TargetList, []*pg.Node{conflict.WhereClause})
}
