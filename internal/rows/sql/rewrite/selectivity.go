package rewrite

import (
	"cmp"
	"context"
	"math/bits"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/shape"
	"github.com/tinedb/tine/internal/rows/views"
)

// Advice serves the values that select about as many rows as those for which it was asked. See shape.Comparison.

// fewRows is a number that every form reads at about the same cost.
const fewRows = 32

type spreadKey struct {
	table int64
	field string
}

func newSpreads() *otter.Cache[spreadKey, views.Spread] {
	lifetime := otter.ExpiryWritingFunc(func(e otter.Entry[spreadKey, views.Spread]) time.Duration {
		return map[bool]time.Duration{true: sizeLifetime, false: adviceLifetime}[e.Value.Rows == 0]
	})
	return otter.Must(&otter.Options[spreadKey, views.Spread]{MaximumSize: 1 << 12, ExpiryCalculator: lifetime})
}

// selectivity has a byte for each comparison of a statement, which grows by one as its rows do fourfold. It is empty if all select few.
func (r *Rewriter) selectivity(ctx context.Context, s *Statement, scope Scope) string {
	var classes []byte
	var values []value
	for i, c := range s.advised.Compared {
		if size := r.size(ctx, c.Table.ID); size.Rows+size.History < r.options.LongRead {
			continue
		}
		if values == nil {
			values = s.values(scope)
		}
		spread := r.spread(ctx, spreadKey{c.Table.ID, c.Column.Field})
		text := func(v shape.Value) string { return cmp.Or(v.Constant, valueAt(values, v.Param).asCounted(c.Column)) }
		rows := 0.0
		for _, v := range c.Equals {
			rows += spread.Equal(text(v))
		}
		if c.Equals == nil {
			rows = spread.Between(text(c.Low), text(c.High))
		}
		if rows >= fewRows {
			classes = append(classes, byte(i), byte(bits.Len64(uint64(rows))/2))
		}
	}
	return string(classes)
}

// spread takes a column whose statistics cannot be had for one with none.
func (r *Rewriter) spread(ctx context.Context, key spreadKey) views.Spread {
	spread, _ := r.spreads.Get(ctx, key, otter.LoaderFunc[spreadKey, views.Spread](func(ctx context.Context, key spreadKey) (views.Spread, error) {
		spread, _ := r.runtime.Spread(ctx, key.table, key.field)
		return spread, nil
	}))
	return spread
}

// asCounted spells a value about as a column's statistics do, or gives nothing.
func (v value) asCounted(c *schema.Column) string {
	text, ok := v.textFor(c)
	switch {
	case c.Stored == "boolean" && ok:
		return strings.ToLower(text[:min(len(text), 1)])
	case ok:
		return text
	case strings.HasPrefix(c.Stored, "timestamp"):
		text, _ = v.text("timestamp")
	case strings.Contains(c.Stored, "."): // an enum is sent as its label
		text, _ = v.text("text")
	default:
		text, _ = v.text(c.Stored)
	}
	return text
}
