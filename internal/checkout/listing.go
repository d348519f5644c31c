package checkout

import (
	"context"
	"fmt"
	"maps"
	"math"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// listing is what the branch has under the checkout's root, by path.
type listing map[string]*filewire.File

// list brings a listing, which may be empty, to one instant of the branch. It returns the spell which that instant is in.
func (c *Checkout) list(ctx context.Context, files listing) (filewire.Spell, error) {
	fewest := math.MaxInt // of the lots that were left
	for setbacks := 0; setbacks < maxTries; {
		request := filewire.SurveyRequest{Dir: c.Path, Has: filewire.Sums{}}
		for path, file := range files {
			request.Has.Add(path, wholeVersion(file))
		}
		reply, err := filewire.Call(ctx, c.session, filewire.SurveyCall, request)
		if err != nil {
			return filewire.Spell{}, fmt.Errorf("listing the files of %s: %w", c.Branch, err)
		}
		replaced := map[filewire.Lot]bool{}
		for _, lot := range reply.Lots {
			replaced[lot] = true
		}
		maps.DeleteFunc(files, func(path string, _ *filewire.File) bool { return replaced[filewire.LotOf(path)] })
		maps.Copy(files, reply.Files)
		if reply.Left == 0 {
			return reply.Spell, nil
		}
		if reply.Left >= fewest {
			setbacks++
		}
		fewest = min(fewest, reply.Left)
	}
	return filewire.Spell{}, c.errRestless()
}

func (c *Checkout) errRestless() error {
	return branch.ErrBusy.Withf("the files of %s change faster than they can be read; try again, or check out a fork or a snapshot of it", c.Branch)
}

// wholeVersion differs from File.Version in that a directory's has its times.
func wholeVersion(file *filewire.File) filewire.Version {
	return filewire.Version{Mode: file.Mode, Inode: file.Inode, Size: file.Size, Modified: file.Modified, Changed: file.Changed}
}
