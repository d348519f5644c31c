package index

import (
	"context"
	"errors"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index/shard"
)

// Attempt is one try at a request that its client may send again.
type Attempt struct {
	Request [16]byte // the same for all
	// Repeat says that an earlier attempt may still be on its way. So even a run that writes nothing is committed, to keep that one out.
	Repeat bool
	// Follows, if set, reports whether a stored answer is that of an earlier request with the same id. This one then takes its place.
	Follows func(answer []byte) bool
}

// Once is Update for such a request. It returns the answer that fn gave in whichever attempt was committed, which must not be empty.
func (x *Index) Once(ctx context.Context, view *branch.View, attempt Attempt, fn func(Txn) ([]byte, error)) ([]byte, error) {
	follows := func(answer []byte) bool { return attempt.Follows != nil && attempt.Follows(answer) }
	c := shard.Commit{Branch: view.Branch, Request: string(attempt.Request[:]), Repeat: attempt.Repeat}
	var answer []byte
	commit := func() error {
		u := updater{index: x, view: view, template: c, nameLimit: x.config.NameBytes, fn: func(txn Txn) (err error) {
			answer, err = fn(txn)
			t := txn.(*transaction)
			t.answer, t.repeat = answer, attempt.Repeat || c.Anew
			return err
		}}
		return u.transact(ctx)
	}
	earlier, err := x.Earlier(ctx, view, attempt)
	if err == nil || errors.Is(err, ErrApplied) && follows(earlier) {
		earlier, err = nil, commit()
	}
	if !errors.Is(err, ErrApplied) {
		return answer, err
	}
	own, err := fetchAnswer.call(ctx, x, view.Shard, &shard.Query{Branch: c.Branch, Request: c.Request})
	switch {
	case err != nil:
		return nil, err
	case len(*own) == 0 && len(earlier) > 0:
		return earlier, nil
	case len(*own) == 0:
		return nil, branch.ErrUnavailable.Withf("an earlier attempt at this write took effect, and its answer has just been forgotten")
	case !follows(*own):
		return *own, nil
	}
	c.Anew = true
	err = commit()
	return answer, err
}

var fetchAnswer = onAnyCopy("answer", func(r *replica, ctx context.Context, q *shard.Query) (*[]byte, error) {
	now, err := r.latest(ctx)
	if err != nil {
		return nil, err
	}
	defer now.Close()
	return new(now.Answer(q.Branch, q.Request)), nil
})
