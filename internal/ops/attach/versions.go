package attach

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

// rescue copies an original object that has been replaced or removed outside Tine, if the bucket still has
// that version. Reads find the version by themselves, but only until a lifecycle rule expires it.
// It returns only errors that may pass: what cannot be copied holds up no write-back or rescan.
func (m *mirror) rescue(ctx context.Context, record *index.Entry, found *blob.Item) error {
	if m.blobs.Versioned() == nil || record == nil || len(record.Extents) == 0 || found != nil && found.Tag == record.ETag {
		return nil
	}
	first := record.Extents[0].Blob
	if _, done := m.rescued.GetIfPresent(first); done { // a diverged path is looked at every few seconds
		return nil
	}
	err := m.secure(ctx, record)
	for _, lasting := range []error{nil, blob.ErrChanged, blob.ErrArchived, branch.ErrInvalid, fs.ErrPermission} {
		if errors.Is(err, lasting) {
			m.rescued.Set(first, struct{}{})
			return nil
		}
	}
	return fmt.Errorf("keeping the contents that it had: %w", err)
}

// sameLabels returns the check that an object had, up to the moment when it was replaced or removed, the tags and headers that it was seen with.
func (m *mirror) sameLabels(seen *blob.Item) func(blob.Item) error {
	return func(last blob.Item) error {
		if last.Tag == seen.Tag && !sameAttributes(m.sighting(seen), m.sighting(&last)) {
			return errRelabeled
		}
		return nil
	}
}

// ownSighting is the sighting of what Tine has just written from an entry. Tags that were set
// on the object since are left out, so that they count as an outside change and are not overwritten.
func (m *mirror) ownSighting(found *blob.Item, written *index.Entry) *index.Entry {
	if found == nil || m.space != index.Objects || found.Meta[blob.TagsMeta] == "" {
		return m.sighting(found)
	}
	own := *found
	own.Meta = maps.Clone(found.Meta)
	delete(own.Meta, blob.TagsMeta)
	if tags := written.Meta[blob.TagsMeta]; tags != "" {
		own.Meta[blob.TagsMeta] = tags
	}
	return m.sighting(&own)
}

// rulesPause is how often each node reads the bucket's rules.
const rulesPause = time.Minute

// warnings is what a node has last found wrong with the bucket's rules.
type warnings struct{ last atomic.Pointer[[]string] }

func (w *warnings) get() []string {
	if last := w.last.Load(); last != nil {
		return *last
	}
	return nil
}

func (m *mirror) watchRules(ctx context.Context) {
	for bucket := m.blobs.Versioned(); bucket != nil; {
		if rules, err := bucket.Lifecycle(ctx); err == nil { // a bucket that fails shows in other ways
			m.warnings.last.Store(new(slices.Concat(rules.Harmful, rules.Advised)))
		}
		if sleep(ctx, rulesPause) != nil {
			return
		}
	}
}

// checkRules refuses a bucket whose own rules would lose blobs.
func checkRules(ctx context.Context, store *blob.Store) error {
	bucket := store.Versioned()
	if bucket == nil {
		return nil
	}
	rules, err := bucket.Lifecycle(ctx)
	if len(rules.Harmful) > 0 {
		return refusal{errors.New(rules.Harmful[0])}
	}
	return err
}
