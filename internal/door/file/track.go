package filedoor

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

func (d *Door) track(ctx context.Context, access branch.Access, request *filewire.TrackRequest) (*[]filewire.Tracked, error) {
	for _, tracked := range request.Files {
		if err := d.sealer.check(tracked.File); err != nil {
			return nil, err
		}
		time.AfterFunc(filewire.KeepTerm, d.index.Pin(tracked.File.Extents))
	}
	var found []filewire.Tracked
	read := &tree.Readings{}
	for i := 0; request.Locate && i < len(request.Files); i++ {
		now, err := d.tree.Locate(ctx, access.View, request.Files[i], read)
		if err == nil && now.Entry == nil && request.Search {
			now.Item, err = d.tree.Search(ctx, access.View, request.Files[i].File.Inode)
		}
		if err != nil {
			return nil, err
		}
		if now.Entry != nil && now.Entry.Changed != request.Files[i].File.Changed {
			time.AfterFunc(filewire.KeepTerm, d.index.Pin(now.Entry.Extents))
		}
		found = append(found, filewire.Tracked{Path: now.Name, File: d.sealer.file(now.Name, now.Entry), Since: now.Since})
	}
	return &found, nil
}

func (d *Door) store(ctx context.Context, access branch.Access, data *[]byte) (*filewire.File, error) {
	if err := cmp.Or(d.payForWrite(ctx, access, 0, len(*data)), d.index.CheckUpload(ctx, access.View, int64(len(*data)))); err != nil {
		return nil, err
	}
	extents, err := d.tree.Store(ctx, access.View, bytes.NewReader(*data))
	return d.sealer.file("", &index.Entry{Extents: extents}), err
}
