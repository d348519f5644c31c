package filewire

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
)

// doors starts servers, each set up by register with its number.
func doors(t *testing.T, count int, register func(int, *rpc.Server)) (addrs []string) {
	for i := range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := rpc.NewServer(rpc.Security{})
		register(i, server)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Close)
		addrs = append(addrs, listener.Addr().String())
	}
	return addrs
}

func TestASessionPrefersItsFirstDoorAndLeavesOneThatHangs(t *testing.T) {
	var answered [3]atomic.Int32
	addrs := doors(t, 3, func(i int, server *rpc.Server) {
		StatCall.Handle(server, func(ctx context.Context, _ *Request[StatRequest]) (*StatReply, error) {
			if i == 0 {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			answered[i].Add(1)
			return &StatReply{}, nil
		})
	})
	for _, first := range []int{1, 2, 0} {
		before := answered[first].Load()
		session := Open(slices.Concat(addrs[first:], addrs[:first]), false, "user", "secret")
		_, err := Call(t.Context(), session, StatCall, StatRequest{})
		require.NoError(t, err)
		if first != 0 {
			require.Greater(t, answered[first].Load(), before)
		}
	}
}

func TestRefusalAfterALostAttemptUsesUpItsID(t *testing.T) {
	for _, landed := range []bool{false, true} {
		var mu sync.Mutex
		var requests []ApplyRequest
		addrs := doors(t, 1, func(_ int, server *rpc.Server) {
			ApplyCall.Handle(server, func(_ context.Context, request *Request[ApplyRequest]) (*ApplyReply, error) {
				mu.Lock()
				defer mu.Unlock()
				requests = append(requests, request.Body)
				return &ApplyReply{Repeated: landed}, []error{branch.ErrUnavailable, branch.ErrExists, nil}[len(requests)-1]
			})
		})
		_, err := Open(addrs, false, "", "").Apply(t.Context(), ApplyRequest{Ops: []Op{{Verb: Create}}})
		if landed {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, branch.ErrExists)
		}
		mu.Lock()
		require.Equal(t, []ApplyRequest{requests[0], requests[0], {ID: requests[0].ID}}, requests)
		mu.Unlock()
	}
}
