package drivers

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/blob"
)

// A server that missed a delete would later copy the blob back to the others.
// So a delete that does not reach every server leaves a note: a blob that
// lists what was deleted. Whichever server holds the note repeats
// the delete once all are up, and only then deletes the note.

// Delete removes the blobs from every server that answers, and notes the rest.
func (r *Replicas) Delete(ctx context.Context, ids []blob.ID) error {
	for batch := range slices.Chunk(ids, 10*maxDeleteBatch) {
		if r.deleteEverywhere(ctx, batch) == nil {
			continue
		}
		note, stored := blob.NewNote(codec.Marshal(batch))
		if err := r.Put(ctx, note, stored); err != nil {
			return err
		}
	}
	return nil
}

// Settle finishes the delete that a note records, and removes the note.
func (r *Replicas) Settle(ctx context.Context, note blob.ID) error {
	stored, err := r.Get(ctx, note, 0, note.StoredSize())
	if errors.Is(err, blob.ErrMissing) {
		return nil
	} else if err != nil {
		return err
	}
	var ids []blob.ID
	if err := codec.Unmarshal(blob.Contents(stored), &ids); err != nil {
		return err
	}
	if err := r.deleteEverywhere(ctx, ids); err != nil {
		return err
	}
	return r.deleteEverywhere(ctx, []blob.ID{note})
}

var errShunned = errors.New("a stand-in is not answering")

func (r *Replicas) deleteEverywhere(ctx context.Context, ids []blob.ID) error {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	shares := make([][]blob.ID, len(r.members))
	for _, id := range ids {
		for _, i := range r.Places(id) {
			shares[i] = append(shares[i], id)
		}
	}
	failures := make([]error, len(r.members))
	var deletes sync.WaitGroup
	for i, m := range r.members {
		if len(shares[i]) == 0 {
			continue
		}
		deletes.Go(func() {
			if !m.healthy() {
				failures[i] = errShunned
			} else if err := m.Delete(ctx, shares[i]); err != nil {
				failures[i] = m.failed(err)
			}
		})
	}
	deletes.Wait()
	return errors.Join(failures...)
}
