package workload

import (
	"context"
	"errors"
	"io/fs"
	"path"

	"github.com/tinedb/tine/client"
	h "github.com/tinedb/tine/test/chaos/history"
)

func filesOf(b client.Branch) *client.Files { return client.OpenFiles(b.Doors, b.Credentials) }

// viaFiles uses the Go client, which moves between nodes by itself and makes a change exactly once.
func (s *session) viaFiles(ctx context.Context, op *h.Op) (err error) {
	op.Door = "file"
	files := filesOf(s.branch.Via(s.turn))
	c, v := first(op)
	name := fileOf(s.area, c, s.nested)
	switch {
	case s.image != "":
		var data []byte
		if data, err = files.ReadFile(ctx, s.image); err == nil {
			sawImage(op, s.area, data)
		}
	case len(op.Values) > 1:
		var entries []fs.FileInfo
		entries, err = files.ReadDir(ctx, path.Dir(name))
		for _, entry := range entries {
			listed(op, h.Files, entry.Name())
		}
	case op.Kind == h.Read:
		var data []byte
		if data, err = files.ReadFile(ctx, name); err == nil {
			s.saw(op, c, data)
		}
	case v == h.Absent:
		err = files.Remove(ctx, name)
		if err == nil && s.nested {
			prune(name, func(dir string) error { return files.Remove(ctx, dir) })
		}
	default:
		err = files.WriteFile(ctx, name, s.contents(c, v), 0o644)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist) && v == h.Absent:
		op.Kind = h.Read // a removal that finds nothing has changed nothing
		return nil
	case errors.Is(err, client.ErrDiscarded):
		op.Gone = true
	case err != nil && ctx.Err() == nil && !errors.Is(err, client.ErrUnavailable):
		op.Outcome = h.Failed
	}
	return err
}
