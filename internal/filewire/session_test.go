package filewire

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rpc"
)

// doors starts servers, each set up by register with its number.
func doors(t *testing.T, count int, register func(int, *rpc.Server)) *Cluster {
	var addrs []string
	for i := range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := rpc.NewServer(rpc.Security{})
		register(i, server)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Close)
		addrs = append(addrs, listener.Addr().String())
	}
	return Dial(addrs, false)
}

func TestBranchesSpreadAndLeaveADoorThatHangs(t *testing.T) {
	var answered [3]atomic.Int32
	cluster := doors(t, 3, func(i int, server *rpc.Server) {
		StatCall.Handle(server, func(ctx context.Context, _ *Request[StatRequest]) (*StatReply, error) {
			if i == 0 {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			answered[i].Add(1)
			return &StatReply{}, nil
		})
	})
	for id := range 40 {
		_, err := Call(t.Context(), Session{Cluster: cluster, User: fmt.Sprint(id)}, StatCall, StatRequest{})
		require.NoError(t, err)
	}
	require.NotZero(t, answered[1].Load())
	require.NotZero(t, answered[2].Load())
}

func TestRefusalAfterALostAttemptUsesUpItsID(t *testing.T) {
	for _, landed := range []bool{false, true} {
		var mu sync.Mutex
		var requests []ApplyRequest
		cluster := doors(t, 1, func(_ int, server *rpc.Server) {
			ApplyCall.Handle(server, func(_ context.Context, request *Request[ApplyRequest]) (*ApplyReply, error) {
				mu.Lock()
				defer mu.Unlock()
				requests = append(requests, request.Body)
				return &ApplyReply{Repeated: landed}, []error{branch.ErrUnavailable, branch.ErrExists, nil}[len(requests)-1]
			})
		})
		_, err := Session{Cluster: cluster}.Apply(t.Context(), ApplyRequest{Ops: []Op{{Verb: Create}}})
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
