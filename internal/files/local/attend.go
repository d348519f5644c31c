package local

import (
	"cmp"
	"errors"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// holdLimit is how long programs are kept waiting for a cut that makes no progress.
const holdLimit = 3 * time.Second

// hold keeps every change waiting, from before the mount's last batch until after a cut of the rows and objects.
// It may end early, so the cut stands only if the mount finds it still standing when it hears that the cut was taken.
type hold struct {
	number int64 // on the desk
	stands bool
	timer  *time.Timer
}

// held reports whether every change must wait.
func (t *Tree) held() bool { return t.hold.stands || t.still || t.passing }

func (t *Tree) beginHold(number int64) {
	t.endHold()
	t.hold = hold{number: number, stands: !fault.Planted("skip-local-hold")}
	t.hold.timer = time.AfterFunc(holdLimit, func() {
		t.Lock()
		defer t.Unlock()
		if t.hold.number == number {
			t.endHold()
		}
	})
}

func (t *Tree) prolongHold() {
	if t.hold.stands {
		t.hold.timer.Reset(holdLimit)
	}
}

func (t *Tree) endHold() {
	if t.hold.stands {
		t.hold.stands = false
		t.hold.timer.Stop()
		t.changed.Broadcast()
	}
}

// attend answers the readers and cuts that ask for the branch, until the mount ends.
func (t *Tree) attend() {
	request := filewire.AttendRequest{Owner: t.owner}
	for {
		desk, err := filewire.Call(t.ctx, t.cache.Session, filewire.AttendCall, request)
		t.noteReach(err)
		if err == nil {
			err = t.answer(desk)
		}
		if err == nil {
			request.Seen = desk.Version
			continue
		}
		if errors.Is(err, branch.ErrMoved) {
			request.Seen, err = 0, t.pass()
			t.noteReach(err)
			if err == nil {
				continue
			}
		}
		t.Lock()
		ended := t.refused(err)
		t.Unlock()
		if ended || !retry.Sleep(t.ctx, time.Second) {
			return
		}
	}
}

// noteReach follows one of attend's calls. Those who wait for a move make none of their own, and must not wait for ever. It takes the lock itself.
func (t *Tree) noteReach(err error) {
	t.Lock()
	defer t.Unlock()
	t.cutOff = nil
	if errors.Is(err, branch.ErrUnavailable) {
		t.cutOff = err
		t.changed.Broadcast()
	}
}

// answer does what the desk asks. It may be shown the same desk again.
func (t *Tree) answer(desk *filewire.Desk) error {
	answer, err := t.prepare(desk)
	if err != nil && desk.Hailed { // a reset needs none of the changes, and is the way out for a mount that cannot send them
		_, unheard := filewire.Call(t.ctx, t.cache.Session, filewire.AnswerCall, filewire.Answer{Owner: t.owner})
		return cmp.Or(unheard, err)
	}
	if err != nil || answer.Answered == 0 && answer.Stage == 0 && !desk.Hailed {
		return err
	}
	fault.Point("local.answer")
	_, err = filewire.Call(t.ctx, t.cache.Session, filewire.AnswerCall, answer)
	return err
}

func (t *Tree) prepare(desk *filewire.Desk) (filewire.Answer, error) {
	t.Lock()
	defer t.Unlock()
	answer := filewire.Answer{Owner: t.owner, Hold: desk.Hold}
	if t.still && !desk.Still {
		t.still = false
		t.changed.Broadcast()
	}
	if t.hold.number != desk.Hold {
		t.endHold()
	}
	if desk.Stage == filewire.HoldDone {
		answer.Stage = filewire.HoldBroken
		if t.hold.stands || fault.Planted("skip-local-hold") {
			answer.Stage = filewire.HoldKept
		}
		t.endHold()
	}
	wanted := desk.Stage == filewire.HoldWanted
	if desk.Asked == desk.Answered && !wanted {
		return answer, nil
	}
	if answer.Stage != 0 && desk.Asked > desk.Answered { // the cut need not wait for this
		return answer, nil
	}
	if !t.held() {
		t.unlocked(t.kernel.WriteBack)
		t.awaitPaging()
		t.settle()
	}
	t.still = desk.Still
	if desk.Leave {
		t.yield()
	}
	if wanted && t.hold.number != desk.Hold { // once only: the cutter may already have heard of the first
		t.beginHold(desk.Hold)
	}
	if wanted {
		answer.Stage = filewire.Holding
	}
	answer.Answered = desk.Asked
	err := t.flushUnlessMoved()
	if err == nil && !wanted && t.leaving == 0 {
		answer.Rest = t.offerRest()
	}
	return answer, err
}
