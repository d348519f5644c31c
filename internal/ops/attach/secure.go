package attach

import (
	"context"
	"errors"
	"slices"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/index"
)

// A copy, or a renamed file, points into its source's real path, which may go outside Tine at any time.
// Write-back takes it that main can do without a path that it has written. So before it writes one, it
// preserves those originals, and the placed record is then Vouched. Releases before 0.5.0 did neither.

var errLost = errors.New("made from an original that was changed outside Tine")

// secure makes an entry readable whatever becomes of the real paths.
func (m *mirror) secure(ctx context.Context, entry *index.Entry) error {
	done, sources := map[blob.ID]bool{}, map[string]map[string]string{}
	for _, e := range entry.Extents {
		if e.Original == nil || done[e.Blob] || fault.Planted("skip-preserve") {
			continue
		}
		done[e.Blob] = true
		if m.blobs.Preserved(ctx, e) {
			continue
		}
		meta, known := sources[e.Original.Path]
		if !known {
			source, err := m.look(ctx, e.Original.Path)
			if err != nil {
				return err
			}
			if source != nil {
				meta = source.Meta
			}
			sources[e.Original.Path] = meta
		}
		if err := m.blobs.Preserve(ctx, []blob.Extent{e}, meta); err != nil {
			return err
		}
	}
	return nil
}

// unsecured reports whether main's version of a written path may yet depend on another.
func unsecured(record *index.Entry) bool {
	return record != nil && !record.Vouched && record.Extents == nil && !record.Mode.IsDir()
}

// secureLate does so for a path that an earlier release wrote. It returns errLost if the path is now the only copy.
func (m *mirror) secureLate(ctx context.Context, p *path) error {
	if !unsecured(p.placed.Entry) || !p.written() {
		return nil
	}
	err := m.secure(ctx, p.main.Entry)
	if errors.Is(err, blob.ErrChanged) {
		return errLost
	}
	return err
}

// lost reports whether an entry, such as that of a renamed file, can never be read again.
func (m *mirror) lost(ctx context.Context, entry *index.Entry) bool {
	return entry != nil && slices.ContainsFunc(entry.Extents, func(e blob.Extent) bool {
		return e.Original != nil && m.blobs.Gone(ctx, e)
	})
}

// onlyCopy reports whether the path has been found to hold contents that main can no longer read.
func (p *path) onlyCopy() bool {
	return unsecured(p.placed.Entry) && p.mark.Entry != nil && p.mark.Entry.Target == errLost.Error()
}
