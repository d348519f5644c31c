package rewrite

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/sql/shape"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/views"
)

// A walk is right without a note of where the branch's rows start. So the statements that come see to those, once their
// lineage has written many versions of the table, and a failure only costs speed. See views.Start.

const (
	// lookEvery is the number of runs after which a node looks again, and for a walk that begins midway its square. It looks at a note also after noteLifetime.
	lookEvery    = 16
	noteLifetime = time.Second
	// lookPatience is how long a statement waits for one, before it runs without.
	lookPatience = 2 * time.Second
	// mostLooks bounds the node's connections that this takes.
	mostLooks = 2
)

// A start is a shape.Start, with its name if the statement uses it.
type start struct {
	shape.Start
	name string
}

// lookKey has a table, or else the name and values of a note.
type lookKey struct {
	branch       branch.ID
	table        int64
	name, values string
}

// A look is what a node last found out.
type look struct {
	sync.Mutex
	found bool
	runs  int // that are left until the next
	at    time.Time
}

func newLooks() *otter.Cache[lookKey, *look] {
	return otter.Must(&otter.Options[lookKey, *look]{MaximumSize: 1 << 16})
}

// started returns a query for a relation's rows, from their start on if the translation is to use that.
func (t *Translation) started(r *pg.RangeVar, query string) string {
	s, ok := t.plan.Starts[r]
	if !ok {
		return query
	}
	name := ""
	if t.form.Started || s.Lasting {
		var given []string
		for _, v := range s.Values {
			given = append(given, v.SQL)
		}
		query, name = t.builder.Started(s.Table, s.Start, query, given)
		t.uses.token = true
	}
	if s.Lasting {
		note := views.Note{Table: s.Table.ID, Name: name}
		for _, v := range s.Values {
			note.Given = append(note.Given, v.Constant)
		}
		t.builder.NeedNote(note)
	}
	t.result.starts = append(t.result.starts, start{s, name})
	return query
}

// steer points a relation at the view that follows main's plan.
func (t *Translation) steer(n *pg.Node, relation Relation) {
	r := n.GetRangeVar()
	view := t.builder.Steered(relation.Table, t.plan.Steered[r])
	all := "TABLE " + view.SQL()
	if query := t.started(r, all); query != all {
		syntax.Replace(n, syntax.Verbatim(query))
	} else {
		point(r, view)
	}
}

// mayHideMany reports whether the lineage has written much of a table that a statement walks.
func (b *Branch) mayHideMany(ctx context.Context, starts []start) bool {
	return slices.ContainsFunc(starts, func(s start) bool { return b.mayHide(ctx, s.Table.ID, s.Midway) })
}

func (b *Branch) mayHide(ctx context.Context, table int64, midway bool) bool {
	lineage, known := b.lineage, b.lookUp(lookKey{branch: b.view.Branch, table: table}, 0)
	due := func() bool {
		return !known.found && (known.at.IsZero() || known.runs < map[bool]int{true: -lookEvery * lookEvery}[midway])
	}
	return b.look(ctx, known, due, func(ctx context.Context) (bool, error) {
		return b.rewriter.runtime.MayHideMany(ctx, table, lineage)
	})
}

// keepNotes sees to those of the routines that a statement may run.
func (b *Branch) keepNotes(ctx context.Context, notes []views.Note) {
	for _, note := range notes {
		if b.mayHide(ctx, note.Table, false) {
			b.keepNote(ctx, note, 0)
		}
	}
}

// keepNote makes a note after so many runs, or renews it if that is due. It reports whether that spares anything.
func (b *Branch) keepNote(ctx context.Context, note views.Note, wait int) bool {
	lineage, known := b.lineage, b.lookUp(lookKey{branch: b.view.Branch, name: note.Name, values: strings.Join(note.Given, "\x00")}, wait)
	due := func() bool { return known.runs < 0 || !known.at.IsZero() && time.Since(known.at) > noteLifetime }
	return b.look(ctx, known, due, func(ctx context.Context) (bool, error) {
		return b.rewriter.runtime.NoteStart(ctx, note.Name, lineage, note.Given)
	})
}

// noteStarts sees to the notes of a statement that uses them, and reports whether any spares it something.
func (b *Branch) noteStarts(ctx context.Context, starts []start, values []value) (spares bool) {
	for _, s := range starts {
		given, wait := make([]string, len(s.Values)), 0
		for i, v := range s.Values {
			given[i] = v.Constant
			if v.Param > 0 {
				text, ok := valueAt(values, v.Param).textFor(s.Given[i])
				if !ok {
					return false
				}
				given[i], wait = text, 1 // most such values come only once
			}
		}
		spares = b.keepNote(ctx, views.Note{Name: s.name, Given: given}, wait) || spares
	}
	return spares
}

func (b *Branch) lookUp(key lookKey, runs int) *look {
	known, ok := b.rewriter.looks.GetIfPresent(key)
	if !ok {
		known, _ = b.rewriter.looks.SetIfAbsent(key, &look{runs: runs})
	}
	return known
}

// look counts a run, and returns what is known, having asked again if that is due. The statement waits only a little for that.
func (b *Branch) look(ctx context.Context, known *look, due func() bool, ask func(context.Context) (bool, error)) bool {
	looking := b.rewriter.looking
	known.Lock()
	known.runs--
	asks := due() && looking.TryAcquire(1)
	if asks {
		known.runs, known.at = lookEvery, time.Now()
	}
	known.Unlock()
	if asks {
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			defer looking.Release(1)
			_ = mishap.Run(func() { known.renew(ctx, ask) }) // which reports its own
		}()
		select {
		case <-ended:
		case <-ctx.Done():
		case <-time.After(lookPatience):
		}
	}
	known.Lock()
	defer known.Unlock()
	return known.found
}

func (l *look) renew(ctx context.Context, ask func(context.Context) (bool, error)) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
	defer cancel()
	found, err := ask(ctx)
	if err != nil {
		slog.Debug("no start is noted for a branch", "error", err)
		return
	}
	l.Lock()
	defer l.Unlock()
	l.found, l.at = found, time.Now()
}
