package attach

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/index"
)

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
