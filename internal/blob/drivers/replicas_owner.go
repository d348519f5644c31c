package drivers

import (
	"context"
	"errors"
	"slices"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// ErrTaken is the answer to a cluster that is given another's stand-ins.
var ErrTaken = errors.New("another Tine cluster uses these stand-ins; give each cluster its own. If that one is gone for good, stop them all and empty their directories")

// ErrHeld is the answer to the second of two clusters that a restore has left on one empty set.
var ErrHeld = branch.ErrInvalid.Withf("these stand-ins are in use by a cluster that was restored from this one, or from which this one was; " +
	"this one has stored nothing in them, so give it an empty set of its own")

// A title is what one signer at most can have to a set. Its words are the contents of its marks, whose kinds are told apart by their sizes.
type title struct {
	bid, deed string
	refusal   error
}

var (
	ownership = title{"bid", "deed", ErrTaken}
	tenancy   = title{"tenancy bid", "tenancy deed", ErrHeld}
)

// outlived is in the mark of a backup.
const outlived = "outlived"

func (t title) has(mark blob.ID) bool {
	return mark.Size() == int64(len(t.bid)) || mark.Size() == int64(len(t.deed))
}

// Claim makes the set one cluster's for good, or returns ErrTaken. Those that are restored from it claim by the same name.
func (r *Replicas) Claim(ctx context.Context, cluster string) error {
	return r.acquire(ctx, ownership, cluster)
}

// Hold must succeed before a cluster stores or deletes a blob, and takes a name that a restore changes.
// A restore may share a set that nobody holds. The first to use that then has it for good, and the other gets ErrHeld.
func (r *Replicas) Hold(ctx context.Context, tenant string) error {
	return r.acquire(ctx, tenancy, tenant)
}

// Stand-ins have no conditional put. So a signer puts a bid and then lists the marks: of two that bid at once, at least one sees the other.
func (r *Replicas) acquire(ctx context.Context, t title, signer string) error {
	deed := markID(signer, t.deed)
	for _, word := range []string{t.bid, t.deed} {
		marks, err := r.Marks(ctx)
		if err != nil || slices.Contains(marks, deed) {
			return err
		}
		if slices.ContainsFunc(marks, func(mark blob.ID) bool { return t.has(mark) && mark.Stamp() != deed.Stamp() }) {
			return t.refusal
		}
		if err := r.putMark(ctx, signer, word); err != nil {
			return err
		}
	}
	return nil
}

// Inherit lets a restored cluster hold a set that was copied with its backup, whoever held the original.
func (r *Replicas) Inherit(ctx context.Context, backup, tenant string) error {
	marks, err := r.Marks(ctx)
	if err != nil || slices.Contains(marks, markID(backup, outlived)) {
		return err
	}
	if slices.ContainsFunc(marks, tenancy.has) {
		if err := r.putMark(ctx, tenant, tenancy.deed); err != nil {
			return err
		}
	}
	return r.Outlive(ctx, backup)
}

// Outlive records that the set has been in use since a backup.
func (r *Replicas) Outlive(ctx context.Context, backup string) error {
	return r.putMark(ctx, backup, outlived)
}

// OutliveIfClaimed is Outlive for a backup from before there were marks, which any that has been claimed has outlived.
func (r *Replicas) OutliveIfClaimed(ctx context.Context, backup string) error {
	marks, err := r.Marks(ctx)
	if err != nil || !slices.ContainsFunc(marks, ownership.has) {
		return err
	}
	return r.Outlive(ctx, backup)
}

// Outlived reports whether the set has been in use since a backup, and is held or has any blob.
func (r *Replicas) Outlived(ctx context.Context, backup string) (bool, error) {
	marks, err := r.Marks(ctx)
	if err != nil || !slices.Contains(marks, markID(backup, outlived)) {
		return false, err
	}
	for _, err := range r.List(ctx, blob.EndOfMarks, blob.FirstNote) {
		return err == nil, err
	}
	return slices.ContainsFunc(marks, tenancy.has), nil
}

func markID(signer, word string) blob.ID {
	id, _ := blob.NewMark(signer, []byte(word))
	return id
}

func (r *Replicas) putMark(ctx context.Context, signer, word string) error {
	id, stored := blob.NewMark(signer, []byte(word))
	return r.Put(ctx, id, stored)
}

// Marks returns every mark that was acknowledged, some of them several times. It does not wait for a silent server.
func (r *Replicas) Marks(ctx context.Context) ([]blob.ID, error) {
	found, err := askEnough(ctx, r, "list their marks", func(ctx context.Context, m *member) (ids []blob.ID, _ error) {
		ctx, cancel := context.WithTimeout(ctx, CallTimeout)
		defer cancel()
		for id, err := range list(ctx, m, Stretch{To: blob.EndOfMarks}) {
			if err != nil {
				return nil, err
			}
			ids = append(ids, id)
		}
		return ids, nil
	})
	return slices.Concat(found...), err
}
