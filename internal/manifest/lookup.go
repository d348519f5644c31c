package manifest

import (
	"context"
	"errors"

	"github.com/tinedb/tine/internal/branch"
)

// Lookup returns the view of the branch that has the name now.
func (m *Manifest) Lookup(ctx context.Context, name string) (view *branch.View, err error) {
	if name != branch.MainName {
		if err := m.Sync(ctx); err != nil {
			return nil, err
		}
	}
	m.Read(func(s *State) {
		var b Branch
		b, err = s.Named(name)
		view = s.View(b.ID)
	})
	return view, err
}

// Earlier explains a call that failed with err before it reached the log. If it
// is a retry, what is in its way may have come only since the first try: then Earlier
// returns that try's outcome, or its merge if that is under way. Otherwise it returns err.
func (m *Manifest) Earlier(ctx context.Context, request *Request, err error) (Outcome, error) {
	if errors.Is(err, branch.ErrUnavailable) || ctx.Err() != nil { // which claims nothing about the outcome
		return Outcome{}, err
	}
	outcome, first := m.Do(ctx, Command{Request: request})
	if errors.Is(first, branch.ErrBusy) {
		return Outcome{}, err
	}
	return outcome, first
}
