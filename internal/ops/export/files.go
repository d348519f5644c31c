package export

import (
	"cmp"
	"context"
	"io"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/blob"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

type treeCopy struct {
	session  filewire.Session
	to       blob.Plain
	progress *Progress
	copies   *errgroup.Group
	locked   []blob.Item               // directories that get their modes and attributes once they have been filled
	linked   map[string]*blob.Original // a written path of each file that has several, by its first
}

func writeFiles(ctx context.Context, b client.Branch, to blob.Plain, progress *Progress) error {
	session := filewire.Open(b.Doors.File, b.Doors.TLS, b.Credentials.User, b.Credentials.Secret)
	copies, copying := errgroup.WithContext(ctx)
	copies.SetLimit(copiesAtOnce)
	c := &treeCopy{session: session, to: to, progress: progress, copies: copies, linked: map[string]*blob.Original{}}
	walkErr := c.walk(copying, "")
	if err := cmp.Or(copies.Wait(), walkErr); err != nil {
		return err
	}
	for _, dir := range slices.Backward(c.locked) {
		if _, err := to.Replace(ctx, dir, dir.Tag, nil); err != nil {
			return err
		}
	}
	return nil
}

func (c *treeCopy) walk(ctx context.Context, dir string) error {
	for request, more := (filewire.ListRequest{Dir: dir}), true; more; {
		page, err := filewire.Call(ctx, c.session, filewire.ListCall, request)
		if err != nil {
			return err
		}
		for _, file := range page.Files {
			if err := c.write(ctx, filewire.Join(dir, file.Name), file); err != nil {
				return err
			}
			request.After = file.Name
		}
		more = page.More
	}
	return nil
}

func (c *treeCopy) write(ctx context.Context, path string, file *filewire.File) (err error) {
	if !blob.Storable(file.Mode) {
		return nil
	}
	item := blob.Item{
		Path: path, Size: blob.Size(file.Extents), Modified: time.Unix(0, file.Modified),
		Mode: file.Mode, UID: file.UID, GID: file.GID, Target: file.Target, Meta: file.Xattrs,
	}
	if !file.Vouched {
		item = blob.Unprivileged(item)
	}
	c.progress.Paths.Add(1)
	if len(file.Links) > 0 { // in turn, since each may be linked to the one before
		item.LinkOf = c.linked[file.Links[0]]
		item.Tag, err = c.to.Replace(ctx, item, "", c.contents(ctx, file))
		c.linked[file.Links[0]] = &blob.Original{Path: path, Tag: item.Tag}
		c.progress.Bytes.Add(item.Size)
		return err
	}
	if !file.Mode.IsDir() {
		c.copies.Go(func() error {
			_, err := c.to.Replace(ctx, item, "", c.contents(ctx, file))
			c.progress.Bytes.Add(item.Size)
			return err
		})
		return nil
	}
	open := item
	open.Mode |= fs.FileMode(0o700)
	open.Meta = nil // or its entries would inherit a default ACL
	if item.Tag, err = c.to.Replace(ctx, open, "", nil); err != nil {
		return err
	}
	if open.Mode != item.Mode || len(item.Meta) > 0 {
		c.locked = append(c.locked, item)
	}
	return c.walk(ctx, path)
}

func (c *treeCopy) contents(ctx context.Context, file *filewire.File) io.ReaderAt {
	return sparseRanges{file.Extents, ranges{blob.Size(file.Extents), func(off, n int64) ([]byte, error) {
		i := 0
		for ; off >= file.Extents[i].Length; i++ {
			off -= file.Extents[i].Length
		}
		return c.session.ReadExtent(ctx, file, i, off, min(n, file.Extents[i].Length-off, filewire.MaxWrite))
	}}}
}

// sparseRanges lets a directory pass over a file's holes.
type sparseRanges struct {
	extents []blob.Extent
	ranges
}

// NextData returns an offset, from off on, before which there are only zeros.
func (r sparseRanges) NextData(off int64) int64 {
	var start int64
	for _, e := range r.extents {
		if !e.Hole() && start+e.Length > off {
			break
		}
		start += e.Length
	}
	return max(start, off)
}
