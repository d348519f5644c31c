package local

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Leave sends every change and gives the branch up, though the kernel may still show it. It fails unless
// the branch has all that the mount ever accepted. If that is only for want of the cluster, the mount carries on.
func (t *Tree) Leave() error {
	t.awaitPaging()
	t.leaving++
	err := t.flush()
	err = cmp.Or(err, t.cache.Announce(t.unlocked))
	if err == nil && t.failure == nil {
		t.unlocked(func() { err = t.disown() })
		if err == nil || errors.Is(err, branch.ErrUnavailable) { // it may have been given up, so Close finishes
			t.refused(cmp.Or(err, error(filewire.ErrDisowned)))
			return cmp.Or(err, t.dropped)
		}
	}
	t.leaving--
	return t.verdict(err)
}

// Sent is Leave for one user of several: the mount keeps the branch.
func (t *Tree) Sent() error {
	t.awaitPaging()
	err := t.flush()
	return t.verdict(cmp.Or(err, t.cache.Announce(t.unlocked)))
}

// verdict says, after a flush, why the branch may lack something that the mount accepted.
func (t *Tree) verdict(err error) error {
	if t.failure != nil && !errors.Is(t.failure, filewire.ErrDisowned) {
		return t.failure
	}
	return cmp.Or(err, t.dropped)
}

// Dropped returns why a store to a mapping was refused, if one was. Its program may never have heard.
func (t *Tree) Dropped() error { return t.dropped }

// StopWaiting fails the changes that a rebase holds up, from now on. It is for a mount that must end, and takes the lock itself.
func (t *Tree) StopWaiting() {
	t.Lock()
	defer t.Unlock()
	t.hurried = true
	t.changed.Broadcast()
}

// yield is for a user who is taking the branch. It stops all changes for good, so that the next flush is the last.
func (t *Tree) yield() {
	if t.yielded {
		return
	}
	t.yielded = true
	t.leaving++
	t.changed.Broadcast()
	time.AfterFunc(holdLimit, t.guard(func() { // in case that user has gone
		t.Lock()
		defer t.Unlock()
		_ = t.Leave() // Close tries again
	}))
}

// disownLimit keeps a mount that has sent everything from keeping its process for ever, once the cluster has gone for good.
const disownLimit = 15 * time.Minute

// Close sends what is left and gives the branch up. It tries until ctx has ended and an attempt has failed.
// If changes cannot be sent the branch stays owned, so that nobody takes it for complete. It takes the lock itself.
func (t *Tree) Close(ctx context.Context) error {
	lost, err := t.drain(ctx)
	if err == nil && !lost {
		err = t.disown()
		for began := time.Now(); errors.Is(err, branch.ErrUnavailable) && ctx.Err() == nil && time.Since(began) < disownLimit; {
			err = t.disown()
		}
	}
	t.Lock()
	defer t.Unlock()
	t.fail(filewire.ErrDisowned)
	for _, n := range t.known {
		t.dropScratch(n)
	}
	t.release(t.unsent)
	err = cmp.Or(err, t.dropped)
	if errors.Is(err, branch.ErrDiscarded) {
		return nil
	}
	return err
}

func (t *Tree) drain(ctx context.Context) (lost bool, err error) {
	defer t.cancel()
	t.Lock()
	defer t.Unlock()
	err = t.flush()
	for err != nil && t.failure == nil && !lasting(err) && ctx.Err() == nil {
		err = t.flush()
	}
	return t.failure != nil, err
}

func (t *Tree) disown() error {
	_, err := filewire.Call(context.Background(), t.session, filewire.DisownCall, t.owner)
	return err
}
