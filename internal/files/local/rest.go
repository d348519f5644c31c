package local

import (
	"errors"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// rest spares readers from asking a mount that has nothing for them. It begins here before the branch
// hears of it, and ends here only after, so the branch never takes the mount for resting while it changes.
type rest struct {
	count  filewire.Rest
	ending bool
	idleAt int64 // one more than the number of the last batch, when a reader was last answered
}

// offerRest follows a flush for a reader. It begins a rest if nothing has changed since the one before.
func (t *Tree) offerRest() filewire.Rest {
	idle := t.rest.idleAt == t.sealed+1 && t.timer == nil && len(t.queue) == 0
	t.rest.idleAt = t.sealed + 1
	if idle && !t.rest.count.Stands() {
		t.rest.count++
	}
	return t.rest.count
}

func (t *Tree) endRest() (err error) {
	answer := filewire.Answer{Owner: t.owner, Rest: t.rest.count + 1}
	t.rest.ending = true
	in := t.cache
	t.unlocked(func() { _, err = filewire.Call(t.ctx, in.Session, filewire.AnswerCall, answer) })
	if t.cache != in { // which has ended the rest
		return nil
	}
	t.rest.ending = false
	t.changed.Broadcast()
	if err != nil && !errors.Is(err, branch.ErrMoved) { // after which nobody reads the branch
		t.refused(err)
		return err
	}
	t.rest.count, t.rest.idleAt = answer.Rest, 0
	return nil
}
