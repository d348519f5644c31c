package rules

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// An Inferrer returns the names of those of a table's or partition's indexes that PostgreSQL takes a clause to mean.
type Inferrer func(relation schema.Name, infer *pg.InferClause) []string

// inferred returns the names of the indexes of one relation that the columns, expressions and condition of ON CONFLICT mean.
func inferred(a *analysis.Statement, infer *pg.InferClause, relation schema.Name, indexes []schema.Index, ask Inferrer) []string {
	indexes = slices.DeleteFunc(slices.Clone(indexes), func(index schema.Index) bool { return !index.Unique || index.Excludes() })
	if names, sure := byColumns(infer, indexes); sure || len(indexes) == 0 {
		return names
	}
	varies := func(e *pg.Node) bool {
		return syntax.Contains(e, func(n *pg.Node) bool {
			return n.GetParamRef() != nil || n.GetColumnRef() != nil && a.Bound.Of(n).Variable
		})
	}
	if slices.ContainsFunc(infer.IndexElems, varies) {
		panic(errVaries)
	}
	if !varies(infer.WhereClause) {
		return ask(relation, infer)
	}
	// PostgreSQL goes by a parameter's value, and one translation serves every value. So the answer stands only if it
	// is the same without that part of the condition, and with a condition that implies every index's.
	least := syntax.And(slices.DeleteFunc(syntax.Conjuncts(infer.WhereClause), varies)...)
	most := least
	for _, index := range indexes {
		if index.Predicate != "" {
			most = syntax.And(most, syntax.Expression(index.Predicate))
		}
	}
	names := ask(relation, &pg.InferClause{IndexElems: infer.IndexElems, WhereClause: least})
	if !slices.Equal(names, ask(relation, &pg.InferClause{IndexElems: infer.IndexElems, WhereClause: most})) {
		panic(errVaries)
	}
	return names
}

var errVaries = sqlstate.Hinted(syntax.Unsupported("choosing the index of ON CONFLICT by a parameter or a variable"), "Write its value in the statement.")

// byColumns spares the question for the usual clause, which only lists columns, unless a partial index has just those.
func byColumns(infer *pg.InferClause, indexes []schema.Index) (names []string, sure bool) {
	var listed []string
	for _, n := range infer.IndexElems {
		e := n.GetIndexElem()
		if e.Name == "" || e.Collation != nil || e.Opclass != nil ||
			e.Ordering != pg.SortByDir_SORTBY_DEFAULT || e.NullsOrdering != pg.SortByNulls_SORTBY_NULLS_DEFAULT {
			return nil, false
		}
		listed = append(listed, e.Name)
	}
	set := func(columns []string) []string { return slices.Compact(slices.Sorted(slices.Values(columns))) }
	for _, index := range indexes {
		var keys []string
		for _, key := range index.Keys {
			keys = append(keys, key.Column)
		}
		if !slices.Equal(set(keys), set(listed)) {
			continue
		} else if index.Predicate != "" {
			return nil, false
		}
		names = append(names, index.Name)
	}
	return names, infer.WhereClause == nil
}
