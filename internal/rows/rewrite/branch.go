package rewrite

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/views"
)

// Branch is one session's hold on a branch. It is not safe for concurrent use.
type Branch struct {
	// Token is the argument of BindSQL. It changes with the branch's schema.
	Token string

	rewriter *Rewriter
	view     *branch.View
	lineage  views.Lineage
	catalog  *schema.Catalog

	space      *space // of catalog and searchPath
	searchPath string
}

// Scope is what a session's statements depend on, besides their text.
type Scope struct {
	SearchPath string   // the setting's text; empty for the server's default
	Temp       []string // the session's temporary relations
	NoArgs     bool     // the statement must take no parameters but the client's
	// Ask runs a query in the session's own transaction. It returns nil on failure.
	Ask func(sql string, args ...string) [][]string
}

// Open starts a session on a branch other than main.
func (r *Rewriter) Open(ctx context.Context, view *branch.View) (*Branch, error) {
	if err := r.runtime.Install(ctx); err != nil {
		return nil, err
	}
	catalog, err := r.store.Catalog(ctx, view)
	if err != nil {
		return nil, err
	}
	b := &Branch{rewriter: r, view: view, lineage: views.LineageOf(view), catalog: catalog}
	maxBytes := r.options.MaxBytes
	if view.ReadOnly {
		maxBytes = 0
	}
	b.Token = r.runtime.Token(b.lineage, "", maxBytes)
	return b, nil
}

// Rewrite returns what to run for one statement, having created all that it needs.
func (b *Branch) Rewrite(ctx context.Context, sql string, scope Scope) (*Statement, error) {
	r := b.rewriter
	if b.space == nil || b.searchPath != scope.SearchPath || b.space.dropped.Load() {
		space, err := r.space(ctx, b.catalog, scope.SearchPath)
		if err != nil {
			return nil, err
		}
		b.space, b.searchPath = space, scope.SearchPath
	}
	key := statementKey{b.space, sql, strings.Join(scope.Temp, "\x00"), scope.NoArgs}
	statement, ok := r.statements.GetIfPresent(key)
	if !ok {
		t := b.translation(ctx, scope)
		var err error
		if statement, err = t.run(sql); err != nil {
			return nil, err
		}
		if !t.private {
			r.statements.Set(key, statement)
		}
	}
	if b.view.ReadOnly && statement.modifies != "" {
		return nil, hinted(sqlError(codeReadOnly, "cannot execute %s in a snapshot", statement.modifies), "Fork it first.")
	}
	return statement, nil
}

// Args returns the parameters that follow the client's, as text.
func (b *Branch) Args(*Statement) []string { return nil }

// Stale reports whether a statement failed because it was rewritten for objects
// that are gone. If so, it should be rewritten and run again.
func (b *Branch) Stale(_ context.Context, e *pgproto3.ErrorResponse) bool {
	switch e.Code {
	case codeUndefinedTable, codeUndefinedFunction, codeUndefinedSchema, codeUndefinedObject:
		if b.space != nil && strings.Contains(e.Message, b.space.Name) && e.Hint == "" {
			b.rewriter.forget(b.space, b.searchPath)
			return true
		}
	}
	return false
}
