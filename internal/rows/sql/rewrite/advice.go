package rewrite

import (
	"context"
	"fmt"
	"hash/maphash"
	"log/slog"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/shape"
	"github.com/tinedb/tine/internal/rows/views"
)

// A statement's first translation is made from its text, and serves while its tables are tiny. After that main's plan chooses
// its forms: see shape.Advice. If that plan reads many rows, a survey and a plan for each run cost little beside it: see views.Scan.

const (
	defaultLargeTable = 20_000
	defaultLongRead   = 5_000
	defaultFewChanges = 50_000

	// sizeLifetime is how long a node goes by one estimate of a table's size, and adviceLifetime by one of main's plans.
	// A table that is large seldom stops being so, and so its size lasts as long.
	sizeLifetime   = 2 * time.Second
	adviceLifetime = time.Minute
)

// advised is what a statement needs to be translated again.
type advised struct {
	shape.Question
	text     string
	given    shape.Params
	path     []string // and spelled are for a routine's statement, which has its views written out
	spelled  bool
	passing  bool     // the first translation is tied to its session, so that nothing here is used twice
	outlines sync.Map // of *outline, by the tables' stand-ins
	variants sync.Map // of *Statement, by their variantKey
}

type variantKey struct {
	advice, survey string
	layers         int
	started        bool
}

// adviceKey has values only for advice that is Fickle. A routine's statement goes by its space and text.
type adviceKey struct {
	of     *advised
	space  *space
	text   string
	sizes  string // of the tables, and of what the values select
	values uint64
}

// An advice with no Advice is a failure to get any.
type advice struct {
	*shape.Advice
	key string
}

func newAdvice() *otter.Cache[adviceKey, advice] {
	lifetime := otter.ExpiryWritingFunc(func(e otter.Entry[adviceKey, advice]) time.Duration {
		return map[bool]time.Duration{true: sizeLifetime, false: adviceLifetime}[e.Value.Advice == nil]
	})
	return otter.Must(&otter.Options[adviceKey, advice]{MaximumSize: 1 << 13, ExpiryCalculator: lifetime})
}

func newSizes() *otter.Cache[int64, views.Size] {
	lifetime := otter.ExpiryWritingFunc(func(e otter.Entry[int64, views.Size]) time.Duration {
		return map[bool]time.Duration{true: sizeLifetime, false: adviceLifetime}[e.Value.Rows < defaultLargeTable]
	})
	return otter.Must(&otter.Options[int64, views.Size]{MaximumSize: 1 << 16, ExpiryCalculator: lifetime})
}

// size takes a table whose size cannot be had for an empty one.
func (r *Rewriter) size(ctx context.Context, table int64) views.Size {
	size, _ := r.sizes.Get(ctx, table, otter.LoaderFunc[int64, views.Size](r.runtime.Size))
	return size
}

func (r *Rewriter) isLarge(ctx context.Context, table int64) bool {
	return r.size(ctx, table).Rows >= r.options.LargeTable
}

// advise returns the translation of a statement that suits its tables and its values now.
func (b *Branch) advise(ctx context.Context, general *Statement, scope Scope, doubt doubt) *Statement {
	a := general.advised
	if a == nil || scope.Describing || scope.Unadvised {
		return general
	}
	defer b.within(general.space)() // which may be main's
	given := b.adviceFor(ctx, general, scope, doubt)
	if given.Advice == nil {
		return general
	}
	key := variantKey{advice: given.key}
	if given.Walks() {
		key.layers = b.lineage.WalkLayers()
		if a.Embedded {
			key.layers = views.AnyLayers
		}
	}
	if a.MayScan && given.Rows >= float64(b.rewriter.options.LongRead) {
		key.survey = b.survey(a.Tables, given.Rows, scope)
	}
	if key.survey == "" {
		b.shortcuts.Search(int64(min(given.Rows, defaultLongRead)))
	}
	variant := b.variant(ctx, a, given, key, scope, doubt)
	if variant == nil {
		return general
	}
	key.started = b.mayHideMany(ctx, variant.starts)
	if key.started {
		if started := b.variant(ctx, a, given, key, scope, doubt); started != nil && b.noteStarts(ctx, started.starts, general.values(scope)) {
			variant = started
		}
	}
	if general.literals == nil {
		return variant
	}
	lifted := *variant
	lifted.original, lifted.literals, lifted.Params = general.original, general.literals, 0
	return &lifted
}

// variant returns nil if the statement cannot be translated so.
func (b *Branch) variant(ctx context.Context, a *advised, given advice, key variantKey, scope Scope, doubt doubt) *Statement {
	if known, ok := a.variants.Load(key); ok {
		return known.(*Statement)
	}
	t := b.translation(ctx, scope, doubt)
	t.form = shape.Form{Given: a.given, Advice: given.Advice, Layers: key.layers, Started: key.started}
	if key.survey != "" {
		t.form.Scans = map[*schema.Table]views.Scan{}
		for i, table := range a.Tables {
			t.form.Scans[table] = views.Scan(key.survey[i])
		}
	}
	translated, err := t.run(a.text)
	if err != nil || t.ties.session && !a.passing {
		slog.Debug("a statement keeps the forms that its text suggests", "error", err)
		return nil
	}
	a.variants.Store(key, translated)
	return translated
}

var valuesSeed = maphash.MakeSeed()

// adviceFor asks the server, unless the tables are tiny or an earlier answer will do.
func (b *Branch) adviceFor(ctx context.Context, general *Statement, scope Scope, doubt doubt) advice {
	r, a := b.rewriter, general.advised
	selected := r.selectivity(ctx, general, scope)
	if a.Settled && selected == "" {
		return advice{}
	}
	sizes, largest := r.sizesOf(ctx, a.Tables)
	if largest < min(shape.TinyTable, r.options.LargeTable) {
		return advice{}
	}
	anyValues := adviceKey{of: a, sizes: sizes + selected}
	known, ok := r.advice.GetIfPresent(anyValues)
	if ok && (known.Advice == nil || !known.Fickle) {
		return known
	}
	values := general.values(scope)
	var hash maphash.Hash
	hash.SetSeed(valuesSeed)
	for _, v := range values {
		_, _ = hash.Write(v.bytes) // which cannot fail
		_ = hash.WriteByte(0)
	}
	theseValues := adviceKey{of: a, sizes: anyValues.sizes, values: hash.Sum64() | 1}
	if known, ok := r.advice.GetIfPresent(theseValues); ok {
		return known
	}
	known = b.askAdvice(ctx, a, values, scope, doubt, func(outline string) string {
		if answer := scope.Ask(views.OutlineSQL, outline, fmt.Sprint(largest < shape.TinyTable)); len(answer) > 0 {
			return answer[0][0]
		}
		return ""
	})
	if known.Advice != nil && known.Fickle {
		r.advice.Set(theseValues, known)
		r.advice.SetIfAbsent(anyValues, known) // which only says to ask
	} else {
		r.advice.Set(anyValues, known)
	}
	return known
}

// sizesOf returns a key that changes as any of the tables grows fourfold, and the rows of the largest.
func (r *Rewriter) sizesOf(ctx context.Context, tables []*schema.Table) (key string, largest int64) {
	var sizes []byte
	for _, table := range tables {
		layer, rows := r.size(ctx, table.ID).StandIn(table, shape.TinyTable)
		sizes, largest = append(sizes, layer[0], byte(bits.Len64(uint64(rows))/2)), max(largest, rows)
	}
	return string(sizes), largest
}

// askAdvice has an outline planned, by a function that returns the result of views.OutlineSQL or nothing.
func (b *Branch) askAdvice(ctx context.Context, a *advised, values []value, scope Scope, doubt doubt, plan func(outline string) string) advice {
	layers, rows, key := map[*schema.Table]views.Layer{}, map[*schema.Table]int64{}, ""
	for _, table := range a.Tables {
		layers[table], rows[table] = b.rewriter.size(ctx, table.ID).StandIn(table, shape.TinyTable)
		key += string(layers[table])
	}
	known, ok := a.outlines.Load(key)
	if !ok {
		made := b.outline(ctx, a, layers, scope, doubt)
		if made == nil {
			return advice{}
		}
		known, _ = a.outlines.LoadOrStore(key, made)
	}
	o := known.(*outline)
	given, err := o.Advise(plan(o.with(values)), func(table *schema.Table) int64 { return rows[table] })
	if err != nil { // as when there is no plan
		return advice{}
	}
	return advice{given, given.Key()}
}

// survey returns a views.Scan for each table, or nothing. No more keys are kept in memory than the statement reads rows.
func (b *Branch) survey(tables []*schema.Table, rows float64, scope Scope) string {
	var ids []string
	for _, table := range tables {
		if !table.Private {
			ids = append(ids, fmt.Sprint(table.ID))
		}
	}
	few := min(float64(b.rewriter.options.FewChanges), max(rows, defaultLongRead))
	answer := scope.Ask(views.SurveySQL, b.Token, "{"+strings.Join(ids, ",")+"}", fmt.Sprint(int64(few)))
	if len(answer) == 0 || len(answer[0][0]) != len(ids) {
		return ""
	}
	digits := []byte(answer[0][0])
	for i, table := range tables {
		if table.Private {
			digits = slices.Insert(digits, i, byte(views.Joined))
		}
	}
	return string(digits)
}

func (t *Translation) distinct(table *schema.Table, c *schema.Column) float64 {
	return must(t.branch.rewriter.runtime.Distinct(t.Context, table.ID, c.Field))
}
