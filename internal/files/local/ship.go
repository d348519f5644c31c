package local

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

const resendPause = 3 * time.Second

// ship commits batches, one at a time and in order, until the mount ends or fails.
func (t *Tree) ship() {
	t.Lock()
	defer t.Unlock()
	for t.failure == nil {
		if len(t.queue) == 0 || t.passing {
			t.changed.Wait()
			continue
		}
		b := t.queue[0]
		t.sending = true // so the tree stays this branch's
		t.preserveAll(b.orphans)
		files, err := t.send(b)
		t.sending = false
		t.changed.Broadcast()
		switch {
		case err == nil:
			t.land(b, files)
		case t.awaitPassage(t.cache, err):
		case t.refused(err):
			return
		default:
			slog.Error("a local mount cannot send its changes", "user", t.cache.Session.User, "error", err)
			t.stalled = err
			t.attempts++
			t.changed.Broadcast()
			t.unlocked(func() { retry.Sleep(t.ctx, resendPause) })
		}
	}
}

// send commits a batch without the lock, and returns the files that it edited. It may be repeated, since the branch knows the batch by its number.
func (t *Tree) send(b *batch) ([]*filewire.File, error) {
	t.Unlock()
	defer t.Lock()
	session := t.cache.Session
	fault.Point("local.send")
	reply, err := session.Apply(t.ctx, filewire.ApplyRequest{Holder: uint64(t.owner), Owner: t.owner, Number: b.number - t.earlier, Ops: b.ops, Announces: true})
	fault.Point("local.sent")
	t.cache.NoteCommit(reply)
	if err != nil {
		return nil, err
	}
	changed := make(map[string]*filewire.File, len(reply.Changes))
	for _, c := range reply.Changes {
		changed[c.Path] = c.File
	}
	files := make([]*filewire.File, len(b.edits))
	var calls errgroup.Group
	calls.SetLimit(listsAtOnce)
	for i, e := range b.edits {
		// A reply lists nothing below a directory that has moved, and a repeated one nothing at all.
		files[i] = changed[e.path]
		if files[i] == nil {
			calls.Go(func() (err error) {
				files[i], err = t.asSent(e.path)
				return err
			})
		}
	}
	return files, calls.Wait()
}

// asSent returns a file that the last batch has written. If that is missing, sending the batch again shows whether the branch has been taken.
func (t *Tree) asSent(path string) (*filewire.File, error) {
	now, err := filewire.Call(t.ctx, t.cache.Session, filewire.StatCall, filewire.StatRequest{Path: path, AsSent: true})
	if err != nil {
		return nil, err
	}
	if now.File == nil {
		return nil, branch.ErrInternal.Withf("%q is not in the branch, though it was sent", path)
	}
	return now.File, nil
}

// land makes a batch's drafts part of their files' bases.
func (t *Tree) land(b *batch, files []*filewire.File) {
	for i, e := range b.edits {
		n := e.node
		if pieces := n.drafts[0].pieces; len(pieces) == 1 {
			t.cache.KeepWritten(files[i], pieces[0].data)
		}
		n.base, n.inherited, n.drafts = files[i], false, slices.Delete(n.drafts, 0, 1)
		t.noted.Note(n)
	}
	t.recordNumber(landRecord, 0)
	t.queue, t.landed, t.stalled = slices.Delete(t.queue, 0, 1), b.number, nil
	t.release(b.bytes)
	t.prolongHold()
	t.changed.Broadcast()
}

// flush returns once the branch has every change that has been made. It fails after a minute without the cluster, but the changes are kept.
func (t *Tree) flush() error { return t.flushUntil(new(false)) }

// flushUnlessMoved is flush for a caller that the passage to the next branch may be waiting for.
func (t *Tree) flushUnlessMoved() error { return t.flushUntil(&t.overtaken) }

func (t *Tree) flushUntil(moved *bool) error {
	t.seal()
	for number, attempts := t.sealed, t.attempts; t.landed < number; t.wait() {
		if t.failure != nil || t.attempts > attempts {
			return cmp.Or(t.failure, t.stalled, error(filewire.ErrStale))
		}
		if *moved {
			return branch.ErrMoved
		}
	}
	return nil
}

// Sync is flush for a program, whose stores to mappings may be waiting.
func (t *Tree) Sync() error {
	t.awaitPaging()
	err := t.flush()
	return cmp.Or(err, t.cache.Announce(t.unlocked), t.failure)
}

// SyncFile is Sync for a program that asks about one file. If a reset has removed that, its program does not know, and would take its
// writes for saved. A database would also go on to copy such a log into a file that the snapshot has, and so bring back what was stepped over.
func (t *Tree) SyncFile(n *Node) error {
	if n.undone {
		return filewire.ErrStale
	}
	err := t.Sync()
	if n.undone { // a move has ended the wait
		return filewire.ErrStale
	}
	return err
}

func (t *Tree) awaitPaging() {
	for t.paging > 0 && t.failure == nil {
		t.wait()
	}
}

func (t *Tree) paged() {
	t.paging--
	if t.paging == 0 {
		t.changed.Broadcast()
	}
}
