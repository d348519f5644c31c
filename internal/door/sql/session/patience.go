package session

import (
	"context"

	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/rows/ddl"
)

// A translation may run the user's code in another database, where neither the client's cancel nor its statement_timeout reaches.

// patience is the context of a session's translation.
type patience struct {
	context.Context
	since  clock.Instant
	mayAsk bool  // the backend is free to answer a query
	lost   error // why the translation was stopped, if it was
}

// translating begins a translation.
func (p *pipe) translating(mayAsk bool) context.Context {
	if p.patience.Context == nil {
		p.patience.Context = ddl.WithPatience(p.home.ctx, p.beginWaiting)
	}
	p.patience.since, p.patience.mayAsk, p.patience.lost = clock.Now(), mayAsk, nil
	return p.patience.Context
}

// beginWaiting is a ddl.Patience.
func (p *pipe) beginWaiting() func() error {
	since, timeout := p.patience.since, parseTimeout(p.state.settings.values["statement_timeout"])
	if p.patience.mayAsk && !p.betweenTransactions() { // which may have set its own
		timeout = p.statementTimeout()
	}
	return func() error {
		switch reason := p.client.interrupted.Load(); {
		case reason != nil:
			p.patience.lost = *reason
		case p.canceledAt.Get() > since, p.client.HungUp():
			p.patience.lost = errCanceled
		case timeout > 0 && since.Age() > timeout:
			p.patience.lost = errTimeout
		}
		return p.patience.lost
	}
}
