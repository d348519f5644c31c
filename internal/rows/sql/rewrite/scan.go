package rewrite

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/views"
)

// A query that no index narrows has a translation like any other, which serves while its tables are small. Once one is
// large, a survey and a plan for each run cost little beside it. It then has a further translation for each outcome
// of the survey; see views.Scan.

const (
	defaultLargeTable = 20_000
	defaultFewChanges = 50_000
	// sizeLifetime is how long a node goes by one estimate of a table's size.
	sizeLifetime = 2 * time.Second
)

// scans is what such a query needs to be translated again.
type scans struct {
	text     string
	given    paramSet
	tables   []*schema.Table
	variants sync.Map // of *Statement, by the survey's digits
}

func newSizes() *otter.Cache[int64, int64] {
	return otter.Must(&otter.Options[int64, int64]{MaximumSize: 1 << 16, ExpiryCalculator: otter.ExpiryWriting[int64, int64](sizeLifetime)})
}

// isLarge takes a table whose size cannot be had for a small one.
func (r *Rewriter) isLarge(ctx context.Context, table *schema.Table) bool {
	rows, err := r.sizes.Get(ctx, table.ID, otter.LoaderFunc[int64, int64](r.runtime.Size))
	return err == nil && rows >= r.options.LargeTable
}

// scanning returns the translation of a statement that suits its tables now.
func (b *Branch) scanning(ctx context.Context, general *Statement, scope Scope, doubt doubt) *Statement {
	s := general.scans
	if s == nil || scope.Describing || !slices.ContainsFunc(s.tables, func(t *schema.Table) bool { return b.rewriter.isLarge(ctx, t) }) {
		return general
	}
	shared := slices.DeleteFunc(slices.Clone(s.tables), func(t *schema.Table) bool { return t.Private })
	var ids []string
	for _, table := range shared {
		ids = append(ids, fmt.Sprint(table.ID))
	}
	answer := scope.Ask(views.SurveySQL, b.Token, "{"+strings.Join(ids, ",")+"}", fmt.Sprint(b.rewriter.options.FewChanges))
	if len(answer) == 0 || len(answer[0][0]) != len(shared) {
		return general
	}
	digits := answer[0][0]
	known, ok := s.variants.Load(digits)
	if !ok {
		t := b.translation(ctx, scope, doubt)
		t.given, t.forms = s.given, map[*schema.Table]views.Scan{}
		for _, table := range s.tables {
			t.forms[table] = views.Joined
		}
		for i, table := range shared {
			t.forms[table] = views.Scan(digits[i])
		}
		translated, err := t.run(s.text)
		if err != nil || t.private {
			return general
		}
		known, _ = s.variants.LoadOrStore(digits, translated)
	}
	variant := *known.(*Statement)
	if general.literals != nil {
		variant.original, variant.literals, variant.Params = general.original, general.literals, 0
	}
	return &variant
}

// shapeScans is shape for such a query, at all its levels. It returns nil for the general translation.
func (t *Translation) shapeScans(s *pg.SelectStmt, params int) (finish func()) {
	sources := t.scanned(s)
	if len(sources) == 0 {
		return nil
	}
	var tables []*schema.Table
	mode := "plain"
	reads := map[*pg.Node]views.Read{}
	for _, src := range sources {
		if !slices.Contains(tables, src.table) {
			tables = append(tables, src.table)
		}
		if t.forms[src.table] != views.Untouched && !src.table.Private {
			mode = "layered"
		}
		if form := t.forms[src.table].For(src.table); form != 0 {
			reads[src.item] = views.Read{Params: params, Scan: form}
		}
	}
	if t.forms == nil {
		t.result.scans = &scans{text: t.text, given: t.given, tables: tables}
		return nil
	}
	t.reads, t.result.Params, t.result.inline = reads, params, true
	t.result.Retryable, t.result.Scans, t.result.ScanMode = true, true, mode
	return func() {
		s.WhereClause = and(s.WhereClause, expression(views.Read{Params: params, Mark: t.mark(), Scan: views.Joined}.Gate(tables...)))
	}
}

// scanned returns the tables of a query and its subqueries, unless it may need only a few of their rows.
func (t *Translation) scanned(top *pg.SelectStmt) (sources []*source) {
	narrow := t.serializable || len(top.FromClause) == 0
	groups := contains(selectNode(top), func(n *pg.Node) bool { return len(n.GetSelectStmt().GetGroupClause()) > 0 })
	var level func(s *pg.SelectStmt)
	level = func(s *pg.SelectStmt) {
		if s.Larg != nil {
			level(s.Larg)
			level(s.Rarg)
		}
		narrow = narrow || len(s.LockingClause) > 0
		for _, item := range leaves(s.FromClause...) {
			src := &source{item: item, alias: nameOf(item), table: t.bound.Of(item).Table}
			if narrow || src.table == nil || src.table.Inherited || !item.GetRangeVar().GetInh() || usesWholeRow(s, src.alias) {
				continue
			}
			if t.resolve(schema.Name{Schema: item.GetRangeVar().Schemaname, Name: item.GetRangeVar().Relname}).Partition == nil {
				sources, narrow = append(sources, src), t.narrows(s, src, groups)
			}
		}
	}
	inspect(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: top}}, func(n *pg.Node) bool {
		if s := n.GetSelectStmt(); s != nil {
			level(s)
		} else if cte := n.GetCommonTableExpr(); cte != nil && cte.Ctequery.GetSelectStmt() == nil {
			narrow = true // it writes
		}
		return !narrow
	})
	return map[bool][]*source{false: sources}[narrow]
}

// narrows reports whether an index may leave a query few of a table's rows. A range that is to be grouped is taken to have many.
func (t *Translation) narrows(s *pg.SelectStmt, src *source, groups bool) bool {
	terms := conjuncts(s.WhereClause)
	for _, n := range joins(s.FromClause...) {
		terms = append(terms, conjuncts(n.GetJoinExpr().Quals)...)
	}
	for _, term := range terms {
		if !contains(term, func(n *pg.Node) bool {
			return n.GetColumnRef() != nil && t.bound.Of(n).From != src.alias || n.GetSubLink() != nil
		}) {
			src.terms = append(src.terms, term)
		}
	}
	own := &pg.SelectStmt{WhereClause: and(src.terms...), TargetList: s.TargetList}
	if len(s.FromClause) > 1 || len(joins(s.FromClause...)) > 0 {
		own.TargetList = nil // whose min or max an index would serve
	}
	if src.indexed(src.listed([]*source{src})) || !groups && src.mayUseIndex(own) {
		return true
	}
	if !t.stopsEarly(s) {
		return false
	}
	return len(s.SortClause) == 0 || s.SortClause[0].GetSortBy().Node.GetColumnRef() == nil ||
		src.mayUseIndex(&pg.SelectStmt{HavingClause: s.SortClause[0]})
}
