package attach

import (
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tinedb/tine/internal/index"
)

// A file that has moved may have to leave its old path before it can reach the new one, as when two swap names. Meanwhile it has a
// spare copy in the root. To the ledger that is a path which main lacks, so it is removed like any other, after a crash too.

// spares returns, by the name of each spare that is needed, the path whose contents it is to hold.
func (m *mirror) spares(ctx context.Context, names []string) (map[string]string, error) {
	spares := map[string]string{}
	if m.space != index.Files {
		return spares, nil
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	twins := caseTwins(names)
	cleared, replaced := map[string]bool{}, map[string]bool{} // handles
	var arriving []*path
	for step := range slices.Chunk(names, stepPaths) {
		err := m.index.Read(ctx, mainView, func(r index.Reader) error {
			for _, name := range step {
				p := m.load(r, name)
				had, gets := m.handles(p.placed.Entry), m.handles(p.wanted())
				if p.written() || shares(had, gets) {
					continue
				}
				for _, handle := range had {
					cleared[handle] = cleared[handle] || p.inTheWay() && (twins[name] || m.blocks(r, p))
					replaced[handle] = replaced[handle] || !p.inTheWay()
				}
				if len(gets) > 0 && p.wanted().Size > 0 && !diverged(p.mark.Entry) { // or each retry would make one
					arriving = append(arriving, p)
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	for _, p := range arriving {
		// Free paths are written before any is replaced.
		if slices.ContainsFunc(m.handles(p.wanted()), func(handle string) bool { return cleared[handle] || replaced[handle] && !p.isNew() }) {
			spares[fmt.Sprintf("file.tine-moving-%016x", xxhash.Sum64String(p.name))] = p.name
		}
	}
	return spares, nil
}

func shares(a, b []string) bool {
	return slices.ContainsFunc(a, func(handle string) bool { return slices.Contains(b, handle) })
}

func (m *mirror) sparing(spares map[string]string) pass {
	return pass{
		takes:   func(p *path) bool { return p.written() && p.placed.Entry == nil && p.intent.Entry == nil },
		intends: func(r index.Reader, p *path) *index.Entry { return m.spareOf(r, spares[p.name]) },
		run:     (*mirror).put,
		first:   true,
	}
}

// spareOf returns the entry for a path's spare, or nil if main has no file there any more.
// Only its owner may read it, since it is outside the directories that guard the file.
func (m *mirror) spareOf(r index.Reader, name string) *index.Entry {
	file := m.load(r, name).wanted()
	if file == nil || !file.Mode.IsRegular() {
		return nil
	}
	return &index.Entry{Size: file.Size, Modified: file.Modified, Extents: file.Extents, Mode: 0o600, Inode: file.Inode, UID: file.UID, GID: file.GID}
}
