package tree

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/owner"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// Outcome is what a commit changed, for the lease holder that made it.
type Outcome struct {
	Changes []Item   // by path; a nil Entry is a removal
	Moved   []string // directories whose insides changed but are not in Changes
	// Unannounced means that it edited a file which another client may have open, and is not to be acknowledged before index.Announce.
	Unannounced bool
}

// Apply commits all of ops or none. Their data is packed together, and goes to the store first unless
// it is small. With no ops it commits a write that changes nothing, to use up the ID.
// All their paths lie in root, outside which no contents change.
func (t *Tree) Apply(ctx context.Context, view *branch.View, root string, request *filewire.ApplyRequest) (Outcome, error) {
	options, ops := index.WriteOptions{ID: request.ID, Holder: index.Holder(request.Holder), Overdraw: request.Owner != 0}, request.Ops
	if view.ReadOnly {
		return Outcome{}, branch.ErrReadOnly
	}
	var data []io.Reader
	for i := range ops {
		if err := cmp.Or(Check(&ops[i]), checkUnreserved(&ops[i])); err != nil {
			return Outcome{}, err
		}
		for _, write := range ops[i].Edit.Writes {
			data = append(data, bytes.NewReader(write.Data))
		}
	}
	var stored []blob.Extent
	if len(data) > 0 {
		var err error
		if stored, err = t.blobs.Carry(ctx, view.Branch, t.index.Intake(view, index.Files, io.MultiReader(data...))); err != nil {
			return Outcome{}, fmt.Errorf("storing file contents: %w", err)
		}
		defer t.blobs.Release(stored)
	}
	fault.Point("tree.stored")

	var outcome Outcome
	movesDirectory := false
	options.Followed = new(bool)
	err := t.index.Update(ctx, view, options, func(txn index.Txn) error {
		if slices.ContainsFunc(request.Claims, func(claim filewire.Claim) bool { return heldAt(txn, claim) == "" }) ||
			slices.ContainsFunc(request.Absent, func(path string) bool { return get(txn, path) != nil }) {
			return filewire.ErrLockLost
		}
		if request.Postmark {
			if err := leavePostmark(txn, view, request.ID); err != nil {
				return err
			}
		}
		if len(ops) > 0 && view.Branch != branch.Main {
			if err := owner.Advance(txn, request.Owner, request.Number); err != nil {
				return err
			}
		}
		if err := expect(txn, request.Expect); err != nil {
			return err
		}
		w := &writer{txn: txn, stored: stored, changed: map[string]bool{}}
		w.compact = func(extents []blob.Extent) ([]blob.Extent, error) {
			return t.blobs.Compact(ctx, view.Branch, extents, func(size int64) error { return t.index.AdmitCopy(ctx, view, size, options.Overdraw) })
		}
		w.splice = func(old []blob.Extent, writes []storedWrite) ([]blob.Extent, error) {
			return t.splice(ctx, view, old, writes)
		}
		// Nobody asks whether main has written, and to read that would make each of its writes wait for each merge.
		if len(ops) == 0 || view.Branch != branch.Main && txn.Get(index.Files, writtenKey).Stamp.Branch != view.Branch {
			txn.Put(index.Files, writtenKey, &index.Entry{})
		}
		for i := range ops {
			if err := w.confine(&ops[i], root, request.Claims); err != nil {
				return err
			}
			if err := w.apply(&ops[i]); err != nil {
				return fmt.Errorf("%q: %w", ops[i].Path, err)
			}
		}
		outcome, movesDirectory = Outcome{Unannounced: w.edited}, len(w.moved) > 0
		if options.Holder != 0 {
			outcome.Moved = w.moved
			for path := range w.changed {
				outcome.Changes = append(outcome.Changes, Item{path, stat(txn, path)})
			}
		}
		return nil
	})
	fault.Point("tree.committed")
	if err == index.ErrTooLarge && movesDirectory && request.Owner == 0 {
		err = filewire.ErrTooManyMoves
	}
	outcome.Unannounced = *options.Followed && (outcome.Unannounced || err != nil) // what an earlier attempt edited is not known
	return outcome, err
}

// Store makes contents durable, for a later commit of the branch to point into.
func (t *Tree) Store(ctx context.Context, view *branch.View, contents io.Reader) ([]blob.Extent, error) {
	if view.ReadOnly {
		return nil, branch.ErrReadOnly
	}
	extents, err := t.blobs.Write(ctx, view.Branch, t.index.Intake(view, index.Files, contents))
	if err != nil {
		return nil, fmt.Errorf("storing file contents: %w", err)
	}
	return extents, nil
}

// ErrReserved refuses the name that no root may be given.
var ErrReserved = filewire.ErrNotPermitted.Withf("%q at the root is reserved for Tine; choose another name", blob.Reserved)

func checkUnreserved(op *filewire.Op) error {
	for _, path := range op.Paths() {
		if filewire.Within(*path, blob.Reserved) {
			return ErrReserved
		}
	}
	return nil
}

// Check refuses an op that is wrong whatever the tree holds, and whichever directory is its root.
func Check(op *filewire.Op) error {
	for _, field := range op.Paths() {
		path := *field
		if err := filewire.CheckPath(path); err != nil {
			return err
		}
		if path == "" && op.Verb != filewire.Create && op.Verb != filewire.Update {
			return branch.ErrInvalid.Withf("the root cannot be removed, renamed, replaced or linked")
		}
	}
	if len(op.To) > filewire.MaxPath {
		return filewire.ErrNameTooLong
	}
	edit := &op.Edit
	if op.Verb != filewire.Create && op.Verb != filewire.Update && op.Verb != filewire.Replace && edit.ChangesContents() {
		return branch.ErrInvalid.Withf("only Create, Update and Replace take an edit")
	}
	offsets := []int64{edit.Extend}
	if edit.Keep != nil {
		offsets = append(offsets, *edit.Keep)
	}
	if edit.Punch != nil {
		offsets = append(offsets, edit.Punch.Offset, edit.Punch.Length)
	}
	for _, write := range edit.Writes {
		if write.Gaps != nil && write.Stored != nil {
			return branch.ErrInvalid.Withf("a write with gaps must carry all its bytes")
		}
		offsets = append(offsets, write.Offset)
	}
	for _, offset := range offsets {
		if offset < 0 {
			return branch.ErrInvalid.Withf("an offset or size is negative")
		}
		if offset > filewire.MaxSize {
			return filewire.ErrTooLarge
		}
	}
	return nil
}
