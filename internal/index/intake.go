package index

// Contents are stored before the commit that counts them, and kept for UploadLife if none comes. So that a branch with MaxBytes
// cannot fill a store that way, each node bounds all that it stores for the branch in that time, committed or not.

import (
	"io"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/tinedb/tine/internal/branch"
)

func newIntakes(life time.Duration) *otter.Cache[branch.ID, *atomic.Int64] {
	return otter.Must(&otter.Options[branch.ID, *atomic.Int64]{ExpiryCalculator: otter.ExpiryCreating[branch.ID, *atomic.Int64](life)})
}

// maxIntake leaves room to send everything twice.
func maxIntake(view *branch.View) int64 { return 2*view.MaxBytes + bytesOverdraft(view) }

func (x *Index) intakeOf(view *branch.View) *atomic.Int64 {
	taken, _ := x.intakes.SetIfAbsent(view.Branch, new(atomic.Int64))
	return taken
}

// Intake wraps contents that are about to be stored. Reading them fails once the node has taken all that it may for the branch.
func (x *Index) Intake(view *branch.View, space Space, contents io.Reader) io.Reader {
	if view.MaxBytes == 0 {
		return contents
	}
	most := maxIntake(view)
	if space == Files { // a local mount must be able to send what it has accepted
		most += 2 * bytesOverdraft(view)
	}
	return intake{contents, x.intakeOf(view), most}
}

type intake struct {
	from  io.Reader
	taken *atomic.Int64
	most  int64
}

func (r intake) Read(p []byte) (int, error) {
	n, err := r.from.Read(p)
	if n > 0 && r.taken.Add(int64(n)) > r.most {
		return 0, branch.ErrLimit.Withf("the branch has lately uploaded %d bytes, with those that it never committed, and may upload about twice its --max-bytes; "+
			"go on in a fork of it", r.taken.Add(-int64(n)))
	}
	return n, err
}
