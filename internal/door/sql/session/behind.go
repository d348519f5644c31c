package session

// A row host may let a session in while it is still applying a bulk write of main's to some table. Until it has, a statement goes
// ahead only if all the tables that it can read are known, and the host shows those. No answer is kept or recalled meanwhile.

import (
	"context"
	"errors"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
)

// Copies tells of the tables of main's that a branch's home has. needs is given their IDs, and if nil wants them all.
type Copies interface {
	// Shows reports whether the home is known to have them as the branch inherits them.
	Shows(ctx context.Context, view *branch.View, needs func(table int64) bool) bool
	// Shaped reports whether it has their columns, at least. needs is not nil.
	Shaped(ctx context.Context, view *branch.View, needs func(table int64) bool) bool
	// Await returns once it Shows them.
	Await(ctx context.Context, view *branch.View, needs func(table int64) bool) error
}

var maySetIsolation = lazy.Compile(`(?i)isolation|snapshot|reset|u&`)

// rewriteEarly is rewrite for a session whose home may be behind.
func (pl *planner) rewriteEarly(st *statement) *rewrite.Statement {
	readsNothing := st.Kind.Controls() || st.Kind == sqltext.Set
	// A snapshot that outlasts its statement would not see what a later one had waited for.
	lasts := st.Kind == sqltext.Begin && keepsSnapshot.MatchString(st.Text) || st.Kind == sqltext.Set && maySetIsolation.MatchString(st.Text)
	if lasts || !readsNothing && st.Kind != sqltext.Query { // a change of the schema reads rows as it is translated
		pl.awaitTables(nil)
	}
	// Advice looks at the tables in the session's transaction, whose locks would keep the home from catching up. So it comes after the wait.
	unadvised := st.Kind == sqltext.Query
	pl.state.scope.Unadvised = unadvised
	plan := pl.rewrite(st.Text)
	pl.state.scope.Unadvised = false
	if plan != nil && !readsNothing {
		pl.awaitTables(pl.pipe.branch.Reaches(plan))
	}
	if plan != nil && unadvised && !pl.pipe.failed() {
		plan = pl.rewrite(st.Text)
	}
	if pl.pipe.failed() {
		return nil
	}
	return plan
}

func (pl *planner) awaitTables(needs func(table int64) bool) {
	p, view := pl.pipe, pl.database.View
	if !p.early {
		return
	}
	if !p.home.Copies.Shows(p.home.ctx, view, needs) {
		ctx, done := p.waitContext()
		defer done()
		if err := p.home.Copies.Await(ctx, view, needs); err != nil {
			if cause := context.Cause(ctx); cause != nil && !errors.Is(cause, pool.ErrBusy) {
				err = cause
			}
			p.fail(err)
		}
	}
	pl.noteEarly()
}

// shaped is a views.Builder's Shaped.
func (pl *planner) shaped(needs func(table int64) bool) bool {
	p := pl.pipe
	return !p.early || p.home.Copies.Shaped(p.home.ctx, pl.database.View, needs)
}

func (pl *planner) noteEarly() {
	p := pl.pipe
	p.early = p.home.Copies != nil && !p.home.Copies.Shows(p.home.ctx, pl.database.View, nil)
}

// startEarly lets only a session whose statements have snapshots of their own begin before its home has every table.
func (s *Session) startEarly(ctx context.Context) error {
	p := &s.pipe
	if p.home.Copies != nil && !strings.HasPrefix(strings.ToLower(s.transaction.defaultIsolation()), "read ") {
		return p.home.Copies.Await(ctx, s.planner.database.View, nil)
	}
	s.planner.noteEarly()
	return nil
}
