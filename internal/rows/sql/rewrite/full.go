package rewrite

// Rows are charged by sampling, and a charge that is refused rolls back. So a branch that is at its limit would go on taking every row
// that is not sampled, unless each transaction first looks at its count. That rules out the direct form, and few branches ever come near
// the node's limit. A branch with no limit of its own is therefore held to that only once this node has seen it refused.

import (
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/maypok86/otter/v2"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// errWasRefused is for a transaction that has rolled a refusal back to a savepoint, and so will not look at its count again.
func errWasRefused() error {
	return sqlstate.Hinted(sqlstate.Errorf(sqlstate.ConfigurationLimit, "this transaction has met the branch's limit on rows written"), "End it before writing more.")
}

func newFull() *otter.Cache[branch.ID, struct{}] {
	return otter.Must(&otter.Options[branch.ID, struct{}]{MaximumSize: 1 << 16})
}

// NoteFailure takes each of the server's errors, before Translate.
func (b *Branch) NoteFailure(e *pgproto3.ErrorResponse) {
	b.wasRefused = b.wasRefused || e.Code == codeFull
	if e.Code == codeFull && !b.lineage.Limited {
		b.rewriter.full.Set(b.view.Branch, struct{}{})
	}
}

// heedLimit is called between transactions, since each keeps its token.
func (b *Branch) heedLimit() {
	b.wasRefused = false
	if _, full := b.rewriter.full.GetIfPresent(b.view.Branch); full && !b.lineage.Limited {
		b.lineage.Limited = true
		b.sign()
	}
}

func (b *Branch) payer() ddl.Payer {
	if !b.lineage.Limited {
		return ddl.Payer{}
	}
	return ddl.Payer{Branch: b.view.Branch, Allowed: b.view.Allowance(b.rewriter.options.MaxBytes)}
}

// Payer returns who pays for the views and catalogs that the statement needs. Those of an inherited schema are free, as its rows are.
func (t *Translation) Payer() ddl.Payer {
	if t.branch.generation == "" {
		return ddl.Payer{}
	}
	return t.branch.payer()
}
