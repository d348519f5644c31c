package manifest

import (
	"context"
	"errors"

	"github.com/tinedb/tine/internal/branch"
)

// maxRefusal bounds the characters that are remembered of a refusal's message.
const maxRefusal = 2000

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

// Earlier explains a call that failed with err, of which the log may know nothing. If it
// is a retry, what is in its way may have come only since the first try: then Earlier
// returns that try's outcome, or its merge if that is under way. Otherwise it returns err,
// and a refusal becomes the request's outcome, so that no delayed copy of the call takes effect.
func (m *Manifest) Earlier(ctx context.Context, request *Request, err error) (Outcome, error) {
	if errors.Is(err, branch.ErrUnavailable) || ctx.Err() != nil { // which claims nothing about the outcome
		return Outcome{}, err
	}
	command := Command{Request: request}
	if kind := branch.AsError(err); request != nil && !kind.Is(branch.ErrBusy) && !kind.Is(branch.ErrInternal) {
		command.Refusal = kind.Withf("%.*s", maxRefusal, kind.Message)
	}
	outcome, first := m.Do(ctx, command)
	if errors.Is(first, branch.ErrBusy) || outcome.Err != nil && command.Refusal != nil && *outcome.Err == *command.Refusal {
		return Outcome{}, err
	}
	return outcome, first
}
