package answers

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/conns"
	"github.com/tinedb/tine/internal/rows/sqlfile"
	rowstore "github.com/tinedb/tine/internal/rows/store"
	"github.com/tinedb/tine/internal/rows/views"
)

//go:embed sql
var files embed.FS

var queries = sqlfile.Parse(files, "sql/*.sql", nil)

// maxLoaded is the number of written rows from which a table counts as wholly rewritten.
const maxLoaded = 4096

// maxMarked is the size of the longest value that is fetched to make a mark.
const maxMarked = 2 << 10

// poolSettings keep the side tables' statistics, which are never current, from choosing a plan.
var poolSettings = map[string]string{
	"enable_seqscan": "off", "enable_bitmapscan": "off", "enable_hashjoin": "off", "enable_mergejoin": "off", "max_parallel_workers_per_gather": "0",
	"plan_cache_mode": "force_generic_plan", "lock_timeout": "100ms", "statement_timeout": loadTimeout.String(),
	"idle_in_transaction_session_timeout": "2s", // so that a door which stalls while it stores drafts gives their branches up
}

// poolSize leaves connections for the fetches that reads wait for, whatever loads and commits run.
const poolSize = maxTrips + MaxStores

// openPool does no I/O. The pool lasts as long as ctx and the store.
func openPool(ctx context.Context, store *rowstore.Store) *conns.Pool {
	config := store.PoolConfig()
	config.MaxConns = poolSize
	maps.Copy(config.ConnConfig.RuntimeParams, poolSettings)
	pool, _ := store.Pool().Group().Open(ctx, config) // it fails only for a size below one
	go func() {
		select {
		case <-ctx.Done():
		case <-store.Closed():
		}
		pool.Close()
	}()
	return pool
}

// errUnsound means that a branch has been discarded, or has changed its schema.
var errUnsound = errors.New("the marks cannot be read")

// load returns the marks that one of the queries finds, and the number of rows that left them.
func (c *Cache) load(ctx context.Context, query string, table *Table, at epoch, args ...any) (found marks, rows int, _ error) {
	sql := sqlfile.Render(queries, query, map[string]any{
		"Source": views.Read{}.Source(), "Most": maxLoaded, "Longest": maxMarked, "Private": table.Private, "KeyColumns": table.KeyColumns(), "Watched": table.Watched,
		"Versions": table.Versions(), "Live": table.Live(), "History": table.History(),
	})
	var sound bool
	var started time.Time
	values, results := make([][]string, len(table.Watched)), []any{&sound, &started, &rows}
	for i := range values {
		results = append(results, &values[i])
	}
	if err := c.pool.QueryRow(ctx, sql, args...).Scan(results...); err != nil {
		return nil, 0, fmt.Errorf("reading what was written to %s: %w", table.Display(), err)
	}
	c.noteStart(started)
	switch {
	case !sound:
		return nil, 0, errUnsound
	case rows == 0:
		return nil, 0, nil
	case rows == maxLoaded:
		return unknown(at), rows, nil
	}
	found = marks{{0, at, someRow}}
	for i, column := range values {
		for _, value := range column {
			found = append(found, table.mark(i, []byte(value), at))
		}
	}
	slices.SortFunc(found, compareMarks)
	return slices.Clone(slices.Compact(found)), rows, nil
}

// mark takes a value that is not NULL, as text.
func (t *Table) mark(column int, value []byte, at epoch) mark {
	n, ok := t.Kinds[column].number(value, false)
	if !ok {
		return mark{0, at, anyValue(place(column))}
	}
	return mark{n, at, place(column)}
}

// loadLayers returns the marks of what some of a view's layers have written.
func (c *Cache) loadLayers(ctx context.Context, view *branch.View, table *Table, writers []int64) (marks, int, error) {
	l := views.LineageOf(view)
	return c.load(ctx, "layers", table, 0, l.Branch, l.Branches, l.Snapshots, l.Cut, writers)
}
