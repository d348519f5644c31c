package filecache

import (
	"context"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// EachStored passes visit the runs of file that are not holes and end after off, in order, until it returns false.
// Runs may touch. What has to wait for a door runs inside slowly.
func (c *Cache) EachStored(ctx context.Context, file *filewire.File, off int64, slowly func(func()), visit func(filewire.Range) bool) error {
	var start int64
	for i, e := range file.Extents {
		var runs []filewire.Range
		var err error
		switch {
		case e.Hole() || start+e.Length <= off:
		case e.Blob != "":
			runs = []filewire.Range{{Length: e.Length}}
		default:
			runs, err = c.patchedRuns(ctx, file, i, slowly)
		}
		if err != nil {
			return err
		}
		for _, run := range runs {
			run.Offset += start
			if run.Offset+run.Length > off && !visit(run) {
				return nil
			}
		}
		start += e.Length
	}
	return nil
}

// patchedRuns returns where a hole has been patched.
func (c *Cache) patchedRuns(ctx context.Context, file *filewire.File, extent int, slowly func(func())) ([]filewire.Range, error) {
	e := file.Extents[extent]
	if runs, ok := c.host.runs.GetIfPresent(e); ok {
		return runs, nil
	}
	var runs *[]filewire.Range
	var err error
	slowly(func() {
		runs, err = bySeal(c, func(s filewire.Session) (*[]filewire.Range, error) {
			return filewire.Call(ctx, s, filewire.RunsCall, filewire.ReadRequest{Extent: e, Seal: file.Seal(extent)})
		})
	})
	if err != nil {
		return nil, err
	}
	c.host.runs.Set(e, *runs)
	return *runs, nil
}
