package rewrite

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/tinedb/tine/internal/rows/sql/shape"
)

// Most short reads come nowhere near a row that their branch or its ancestors have written. A door
// that can tell (see package answers) runs a form that reads only main as it was at the cut.

// mainOnlyAfter is the number of times that a statement must be asked for before it is worth a second translation.
const mainOnlyAfter = 8

// mainOnly holds that form of a statement.
type mainOnly struct {
	text  string // with its literals lifted
	asked atomic.Int64
	form  atomic.Pointer[Statement]
}

// MainOnly returns a form of a statement that Rewrite has just returned, and its Args, or else nil. The form
// sees no branch's versions, and does not check that the branch is live and has the schema that it inherited.
func (b *Branch) MainOnly(ctx context.Context, s *Statement, scope Scope) (*Statement, []string) {
	m := s.mainOnly
	if m == nil {
		return nil, nil
	}
	form := m.form.Load()
	if form == nil && m.asked.Add(1) == mainOnlyAfter {
		t := b.translation(ctx, scope, guessed)
		t.form = shape.Form{Given: s.given(scope), MainOnly: true}
		made, err := t.run(m.text)
		if err == nil && !t.ties.session && made.Short && made.Read != nil && made.Hidden == s.Hidden {
			made.Read, form = s.Read, made
			m.form.Store(form)
		}
	}
	if form == nil {
		return nil, nil
	}
	if s.literals != nil {
		lifted := *form
		lifted.original, lifted.literals, lifted.Params = s.original, s.literals, 0
		form = &lifted
	}
	return form, append(slices.Clip(s.literals), b.lineage.Cut)
}
