package attach

import (
	"cmp"
	"context"
	"io/fs"
	"maps"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/index"
)

// The tree's root has a mode, an owner and attributes like any directory, and is written back like one. The ledger
// calls it blob.Root. No walk yields it, so a comparison always takes it for a suspect, and looks.

// adoptRoot gives the ledger its record of the root, which a tree that was attached before 0.6.0 lacks too.
func (m *mirror) adoptRoot(ctx context.Context) error {
	if m.space != index.Files {
		return nil
	}
	if known, err := m.state(ctx, m.key(placed, blob.Root)); known != nil || err != nil {
		return err
	}
	if err := m.present(ctx); err != nil {
		return err
	}
	item, err := m.plain.Stat(ctx, blob.Root)
	if err != nil {
		return err
	}
	return m.update(ctx, func(txn index.Txn) error {
		p := m.load(txn, blob.Root)
		if p.placed.Entry != nil {
			return nil
		}
		entry, record := m.adopted(&item, nil, "")
		if changed := p.main.Entry; changed != nil {
			// Main keeps what was set through an earlier release, which wrote nothing back. What that release only
			// made up (root as the owner, the mode 0755, no attributes) must never replace what the real root has.
			kept := *changed
			kept.UID, kept.GID = cmp.Or(kept.UID, entry.UID), cmp.Or(kept.GID, entry.GID)
			if kept.Mode == fs.ModeDir|0o755 {
				kept.Mode = entry.Mode
			}
			kept.Meta, kept.Owned = map[string]string{}, true
			maps.Copy(kept.Meta, entry.Meta)
			maps.Copy(kept.Meta, changed.Meta)
			entry = &kept
		}
		txn.Put(m.space, m.mainKey(blob.Root), entry)
		m.set(txn, placed, blob.Root, record, index.Stamp{})
		m.set(txn, mark, blob.Root, nil, index.Stamp{})
		return nil
	})
}
