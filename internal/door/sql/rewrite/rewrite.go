// Package rewrite is the door's view of a branch's SQL. It refuses every branch but main.
package rewrite

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows"
)

// The statements and SQLSTATEs of a branch's transactions.
const (
	BindSQL       = ""
	CommitSQL     = ""
	CodeRetry     = "TN001"
	CodeDiscarded = rows.CodeDiscarded
)

var errBranch = branch.ErrUnsupported.Withf("this build serves SQL only on main")

// Rewriter opens branches.
type Rewriter struct{}

// Branch is one session's branch.
type Branch struct{ Token string }

// Scope is how a session resolves names.
type Scope struct {
	SearchPath string
	Temp       []string
}

// Statement is what runs in place of a client's statement.
type Statement struct {
	SQL, Tag                                string
	NeedsContext, Writes, Opaque, Retryable bool
	CreatesTemp                             []string
}

// New returns a Rewriter.
func New(*rows.Store) *Rewriter { return &Rewriter{} }

// Channel names a branch's notification channel.
func Channel(id branch.ID, name string) string { return id.User() + "." + name }

func (*Rewriter) ConnConfig() *pgconn.Config {
	return &pgconn.Config{RuntimeParams: map[string]string{}}
}
func (*Rewriter) Open(context.Context, *branch.View) (*Branch, error)      { return nil, errBranch }
func (*Rewriter) Stale(*pgproto3.ErrorResponse) bool                       { return false }
func (*Rewriter) Translate(*Statement, *pgproto3.ErrorResponse)            {}
func (*Branch) Rewrite(context.Context, string, Scope) (*Statement, error) { return nil, errBranch }
func (s *Statement) CommandTag([]byte) []byte                              { return []byte(s.Tag) }
