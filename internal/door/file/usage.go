package filedoor

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/usage"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// upkeep has the calls that a mount makes though nobody is using it. Some wait on purpose.
var upkeep = []string{"watch", "probe", "renew", "release", "unfollow", "attend", "answer", "pass"}

// unrefused has the errors that a plain directory would have given too, and those on which Tine's clients act.
// Every other one counts against Tine, so that a new refusal cannot be missed.
var unrefused = []branch.Code{
	branch.ErrInvalid.Code, branch.ErrNotFound.Code, branch.ErrExists.Code, filewire.ErrNotDir.Code, filewire.ErrIsDir.Code,
	filewire.ErrNotEmpty.Code, filewire.ErrNameTooLong.Code, filewire.ErrNoXattr.Code,
	filewire.ErrStale.Code, branch.ErrMoved.Code, branch.ErrDiscarded.Code, index.ErrApplied.Code,
}

// kinds has the refusals that are not of the kind unsupported.
var kinds = map[branch.Code]api.RefusalKind{
	branch.ErrLimit.Code:          api.RefusalLimit,
	filewire.ErrTooLarge.Code:     api.RefusalLimit,
	filewire.ErrTooManyLinks.Code: api.RefusalLimit,
	filewire.ErrTooManyMoves.Code: api.RefusalLimit,
	filewire.ErrXattrsFull.Code:   api.RefusalLimit,
	branch.ErrInternal.Code:       api.RefusalFailure,
	filewire.ErrLockLost.Code:     api.RefusalFailure,
	filewire.ErrDisowned.Code:     api.RefusalFailure,
	branch.ErrBusy.Code:           api.RefusalRetried,
	branch.ErrUnavailable.Code:    api.RefusalRetried,
}

// subjectOf returns nil for a method that does not count as use of a branch.
func subjectOf(method string) usage.Subject {
	if op := path.Base(method); !slices.Contains(upkeep, op) {
		return usage.Op(op)
	}
	return nil
}

// account ends a request. A caller that has hung up is told nothing, and so is refused nothing.
func account(ctx context.Context, request *usage.Request, err error) {
	if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		code := rpc.FailureOf(err).Code
		if !slices.Contains(unrefused, code) {
			request.Refuse(cmp.Or(kinds[code], api.RefusalUnsupported), string(code))
		}
	}
	request.End()
}

func complain(ctx context.Context, _ branch.Access, _ branch.ID, number *uint32) (*filewire.None, error) {
	errno := unix.Errno(*number)
	if kind, ok := filewire.Refusals[errno]; ok {
		usage.From(ctx).Refuse(kind, unix.ErrnoName(errno))
	}
	return &filewire.None{}, nil
}
