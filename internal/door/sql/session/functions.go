package session

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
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

// readTimeout bounds each look at main's catalogs.
const readTimeout = 5 * time.Second

// functions lists the names that main's statements can call without leaving
// state in the session, beyond what package sqltext sees.
type functions struct {
	mu       sync.Mutex
	harmless map[string]bool // true if it is PostgreSQL's own
	traces   *traces
	loaded   clock.Instant

	settings, stamp string // see mainStampsSQL
	schema          string // as last noticed; see schemaStampSQL
}

// plan says what a statement of main's may do. It runs as it is.
func (f *functions) plan(h *Home, st *statement) *rewrite.Statement {
	plan := &rewrite.Statement{SQL: st.Text, Opaque: st.Kind == sqltext.Execute}
	if strings.Contains(st.Text, "(") {
		known, _ := f.list(h)
		for name := range sqltext.Calls(st.Text) {
			builtin, harmless := known[name]
			plan.Opaque, plan.RunsCode = plan.Opaque || !harmless, plan.RunsCode || !builtin
		}
	}
	plan.Writes = plan.Opaque || st.Has(sqltext.Writes)
	return plan
}

// list returns nothing if the database does not answer, which makes every call suspect.
func (f *functions) list(h *Home) (map[string]bool, *traces) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.loaded != 0 && f.loaded.Age() < functionsLife {
		return f.harmless, f.traces
	}
	ctx, cancel := context.WithTimeout(h.ctx, readTimeout)
	defer cancel()
	f.harmless, f.loaded = map[string]bool{}, clock.Now()
	var name string
	var builtin bool
	rows, _ := h.Store.Pool().Query(ctx, harmlessFunctionsSQL)
	_, _ = pgx.ForEachRow(rows, []any{&name, &builtin}, func() error {
		f.harmless[name] = builtin
		return nil
	})
	found, err := loadTraces(ctx, h.Store.Pool())
	switch {
	case err != nil && f.traces != nil:
		found = &traces{true, true, true, f.traces.custom, f.traces.read, f.traces.hidden, []string{anywhere}, f.traces.stamp, f.traces.schema}
	case err != nil:
		found.any, found.stamp, found.schema = true, "unread", "unread"
	case f.traces != nil && (!slices.Equal(found.custom, f.traces.custom) || !maps.Equal(found.hidden, f.traces.hidden)): // such code may have run unnoticed
		h.pool.Renew()
	}
	f.traces = found
	return f.harmless, f.traces
}

// expire has the next statement read main's code again.
func (f *functions) expire() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.loaded = 0
}

// catchUp precedes each login to main, so that it finds all that has been committed there.
// It returns a text that changes with the settings that the database and the role give.
func (f *functions) catchUp(ctx context.Context, h *Home) string {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var settings, stamp string
	err := h.Store.Pool().QueryRow(ctx, mainStampsSQL).Scan(&settings, &stamp)
	if err != nil {
		settings = rand.Text()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if settings != f.settings {
		h.pool.Outdate()
	}
	f.settings = settings
	f.restamp(stamp)
	return settings
}

// notice takes a stamp that a session has read.
func (f *functions) notice(stamp string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.restamp(stamp)
}

// noticeSchema is notice for the other stamp. Each value leads to one reading at most, since that may fail on a migration's locks.
func (f *functions) noticeSchema(stamp string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if stamp != f.schema && f.traces != nil && stamp != f.traces.schema {
		f.loaded = 0
	}
	f.schema = stamp
}

// lookAtSchema takes that stamp outside any session. If the database does not answer, the code is read again.
func (f *functions) lookAtSchema(h *Home) {
	ctx, cancel := context.WithTimeout(h.ctx, readTimeout)
	defer cancel()
	var stamp string
	if err := h.Store.Pool().QueryRow(ctx, schemaStampSQL).Scan(&stamp); err != nil {
		f.expire()
		return
	}
	f.noticeSchema(stamp)
}

func (f *functions) restamp(stamp string) {
	if stamp != f.stamp {
		f.stamp, f.loaded = stamp, 0
	}
}
