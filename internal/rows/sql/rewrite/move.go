package rewrite

import (
	"context"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/views"
)

// Move passes a session that is between transactions to the branch that has its handle now.
// To its temporary objects that is as if another session had changed the schema.
func (b *Branch) Move(ctx context.Context, view *branch.View) error {
	session := b.lineage.Session
	b.view, b.lineage, b.shortcuts, b.altering = view, views.LineageOf(view), b.rewriter.runtime.Shortcuts(view), false
	b.Identify(session)
	return b.adopt(ctx, "")
}

// Succeed gives a Branch that has just been opened the session of one on another server.
func (b *Branch) Succeed(old *Branch) {
	b.mayReplicate = old.mayReplicate
	b.Identify(old.lineage.Session)
}
