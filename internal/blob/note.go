package blob

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/tinedb/tine/internal/base/codec"
)

// A server that missed a delete would later copy the blob back to the others.
// So a delete that does not reach every server leaves a note: a blob that
// lists what was deleted. Whichever server holds the note repeats
// the delete once all are up, and only then deletes the note.

// FirstNote sorts before every note and after every other blob: a note is dated at the end of time.
const FirstNote ID = formatVersion + "fffffffffff"

// Delete removes the blobs from every server that answers, and notes the rest.
func (r *Replicas) Delete(ctx context.Context, ids []ID) error {
	for batch := range slices.Chunk(ids, 10*maxDeleteBatch) {
		if r.deleteEverywhere(ctx, batch) == nil {
			continue
		}
		contents := codec.Marshal(batch)
		note := newID(FirstNote, 0, int64(len(contents)))
		stored, _ := readFrames(make([]byte, 0, note.StoredSize()), bytes.NewReader(contents))
		seal(note, stored)
		if err := r.Put(ctx, note, stored); err != nil {
			return err
		}
	}
	return nil
}

// Settle finishes the delete that a note records, and removes the note.
func (r *Replicas) Settle(ctx context.Context, note ID) error {
	stored, err := r.Get(ctx, note, 0, note.StoredSize())
	if errors.Is(err, ErrMissing) {
		return nil
	} else if err != nil {
		return err
	}
	var contents bytes.Buffer
	var ids []ID
	if err := errors.Join(writeContents(&contents, stored, 0, note.Size()), codec.Unmarshal(contents.Bytes(), &ids)); err != nil {
		return err
	}
	if err := r.deleteEverywhere(ctx, ids); err != nil {
		return err
	}
	return r.deleteEverywhere(ctx, []ID{note})
}

var errShunned = errors.New("a stand-in is not answering")

func (r *Replicas) deleteEverywhere(ctx context.Context, ids []ID) error {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	shares := make([][]ID, len(r.members))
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
