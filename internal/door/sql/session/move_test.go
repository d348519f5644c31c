package session

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

func TestAFenceMeansADiscardOnlyIfThereIsNoSuccessor(t *testing.T) {
	for answer, code := range map[error]string{branch.ErrDiscarded: ErrDiscarded.Code, branch.ErrUnavailable: sqlstate.CannotConnectNow} {
		s := new(Session)
		s.pipe.home, s.pipe.moved = &Home{ctx: t.Context()}, s.hasMoved
		s.pipe.home.Follow = func(context.Context, *branch.View, *branch.View) (*branch.View, branch.Access, error) {
			return nil, branch.Access{}, answer
		}
		s.pipe.fail(branch.ErrDiscarded)
		require.Equal(t, code, asSQL(s.pipe.why()).Code)
	}
}
