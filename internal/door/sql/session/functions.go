package session

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
)

// functionsLife is how long the door trusts its list of main's functions.
const functionsLife = 10 * time.Second

// functions lists the names that main's statements can call without leaving
// state in the session, beyond what package sqltext sees.
type functions struct {
	mu       sync.Mutex
	harmless map[string]bool // true if it is PostgreSQL's own
	loaded   clock.Instant
}

// plan says what a statement of main's may do. It runs as it is.
func (f *functions) plan(h *Home, st *statement) *rewrite.Statement {
	plan := &rewrite.Statement{SQL: st.Text, Opaque: st.Kind == sqltext.Execute}
	if strings.Contains(st.Text, "(") {
		known := f.list(h)
		for name := range sqltext.Calls(st.Text) {
			builtin, harmless := known[name]
			plan.Opaque, plan.RunsCode = plan.Opaque || !harmless, plan.RunsCode || !builtin
		}
	}
	plan.Writes = plan.Opaque || st.Has(sqltext.Writes)
	return plan
}

// list returns nothing if the database does not answer, which makes every call suspect.
func (f *functions) list(h *Home) map[string]bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.loaded != 0 && f.loaded.Age() < functionsLife {
		return f.harmless
	}
	ctx, cancel := context.WithTimeout(h.ctx, time.Second)
	defer cancel()
	f.harmless, f.loaded = map[string]bool{}, clock.Now()
	var name string
	var builtin bool
	rows, _ := h.Store.Pool().Query(ctx, harmlessFunctionsSQL)
	_, _ = pgx.ForEachRow(rows, []any{&name, &builtin}, func() error {
		f.harmless[name] = builtin
		return nil
	})
	return f.harmless
}
