package index

// Contents are stored before the commit that counts them, and kept for UploadLife if none comes. So that a branch with MaxBytes
// cannot fill a store that way, each node bounds all that it stores for the branch in that time, committed or not.

import (
	"context"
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
	return intakeReader{contents, x.intake(view, space)}
}

// AdmitCopy comes before an edit stores some of its file again. A few bytes can cause megabytes of that,
// so it refuses if the commit would. overdraw is as in WriteOptions.
func (x *Index) AdmitCopy(ctx context.Context, view *branch.View, size int64, overdraw bool) error {
	if view.MaxBytes == 0 {
		return nil
	}
	if !overdraw {
		if err := x.checkFits(ctx, view, size); err != nil {
			return err
		}
	}
	return x.intake(view, Files).take(size)
}

type intake struct {
	taken *atomic.Int64
	most  int64
}

func (x *Index) intake(view *branch.View, space Space) intake {
	most := maxIntake(view)
	if space == Files { // a local mount must be able to send what it has accepted
		most += 2 * bytesOverdraft(view)
	}
	return intake{x.intakeOf(view), most}
}

func (in intake) take(size int64) error {
	if size > 0 && in.taken.Add(size) > in.most {
		return branch.ErrLimit.Withf("the branch has lately uploaded %d bytes, with those that it never committed, and may upload about twice its --max-bytes; "+
			"go on in a fork of it", in.taken.Add(-size))
	}
	return nil
}

type intakeReader struct {
	from io.Reader
	intake
}

func (r intakeReader) Read(p []byte) (int, error) {
	n, err := r.from.Read(p)
	if refusal := r.take(int64(n)); refusal != nil {
		return 0, refusal
	}
	return n, err
}
