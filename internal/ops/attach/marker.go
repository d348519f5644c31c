package attach

import (
	"context"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

// A node whose tree is not mounted sees an empty directory. Contents stored there
// are lost, and a rescan of it would remove every file from main. So the ledger
// names a marker in the store, and a node that cannot see it touches nothing.

const markerKey = string(state) + "marker" // Target: the marker's id

// Present returns an error while this node cannot see the stores that were attached.
func (s *Stores) Present(ctx context.Context) error {
	for _, m := range s.mirrors {
		if err := m.present(ctx); err != nil {
			return err
		}
	}
	return nil
}

// present looks once in a bucket, which cannot be unmounted, and each time in a tree.
func (m *mirror) present(ctx context.Context) error {
	if !m.plain.Mounted() && m.marked.Load() {
		return nil
	}
	id := m.marker.Load()
	if id == nil {
		found, err := m.findMarker(ctx)
		if err != nil {
			return err
		}
		id = &found
		m.marker.Store(id)
	}
	marked, err := m.blobs.Marked(ctx, *id)
	m.marked.Store(marked)
	if !marked && err == nil {
		return m.errAbsent()
	}
	return err
}

func (m *mirror) errAbsent() error {
	return branch.ErrUnavailable.Withf("this node's store of %s is not the one that was attached; check that it is mounted, and the node's %q setting",
		m.store(), m.store())
}

// findMarker returns the marker that the ledger names, and makes one if there is none yet.
func (m *mirror) findMarker(ctx context.Context) (blob.ID, error) {
	if known, err := m.state(ctx, markerKey); err != nil {
		return "", err
	} else if known != nil {
		return blob.ID(known.Target), nil
	}
	if err := m.checkFamiliar(ctx); err != nil {
		return "", err
	}
	ours, err := m.blobs.Mark(ctx)
	if err != nil {
		return "", err
	}
	id := ours
	err = m.update(ctx, func(txn index.Txn) error {
		if known := txn.Get(m.space.Ledger(), markerKey).Entry; known != nil {
			id = blob.ID(known.Target)
		} else {
			txn.Put(m.space.Ledger(), markerKey, &index.Entry{Target: string(ours)})
		}
		return nil
	})
	if err == nil && id != ours {
		err = m.blobs.Unguarded().Delete(ctx, []blob.ID{ours})
	}
	return id, err
}

// checkFamiliar keeps a cluster from before markers from marking an empty store in which it knows of paths.
func (m *mirror) checkFamiliar(ctx context.Context) error {
	if known, err := m.page(ctx, placed, ""); err != nil || len(known) == 0 {
		return err
	}
	for _, err := range m.plain.Walk(ctx, "") {
		return err
	}
	return m.errAbsent()
}

func (m *mirror) state(ctx context.Context, key string) (entry *index.Entry, err error) {
	err = m.index.Read(ctx, mainView, func(r index.Reader) error {
		entry = r.Get(m.space.Ledger(), key).Entry
		return nil
	})
	return entry, err
}
