package rewrite

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/shape"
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
	given    shape.Params
	tables   []*schema.Table
	variants sync.Map // of *Statement, by the survey's digits
}

func newSizes() *otter.Cache[int64, int64] {
	return otter.Must(&otter.Options[int64, int64]{MaximumSize: 1 << 16, ExpiryCalculator: otter.ExpiryWriting[int64, int64](sizeLifetime)})
}

// isLarge takes a table whose size cannot be had for a small one.
func (r *Rewriter) isLarge(ctx context.Context, table int64) bool {
	rows, err := r.sizes.Get(ctx, table, otter.LoaderFunc[int64, int64](r.runtime.Size))
	return err == nil && rows >= r.options.LargeTable
}

// scanning returns the translation of a statement that suits its tables now.
func (b *Branch) scanning(ctx context.Context, general *Statement, scope Scope, doubt doubt) *Statement {
	s := general.scans
	if s == nil || scope.Describing || !slices.ContainsFunc(s.tables, func(t *schema.Table) bool { return b.rewriter.isLarge(ctx, t.ID) }) {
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
		defer b.within(general.space)() // which may be main's
		t := b.translation(ctx, scope, doubt)
		t.form = shape.Form{Given: s.given, Scans: map[*schema.Table]views.Scan{}}
		for _, table := range s.tables {
			t.form.Scans[table] = views.Joined
		}
		for i, table := range shared {
			t.form.Scans[table] = views.Scan(digits[i])
		}
		translated, err := t.run(s.text)
		if err != nil || t.ties.session {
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

func (t *Translation) distinct(table *schema.Table, c *schema.Column) float64 {
	return must(t.branch.rewriter.runtime.Distinct(t.Context, table.ID, c.Field))
}
