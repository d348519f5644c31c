package filewire

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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
		answer := func(ctx context.Context) error {
			if i == 0 {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		ProbeCall.Handle(server, func(ctx context.Context, _ *Request[None]) (*None, error) { return &None{}, answer(ctx) })
		StatCall.Handle(server, func(ctx context.Context, _ *Request[StatRequest]) (*StatReply, error) {
			answered[i].Add(1)
			return &StatReply{}, answer(ctx)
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

func TestAFirstRenewalIsNotTakenToWaitOnPurpose(t *testing.T) {
	defer func(wait time.Duration) { renewalWait = wait }(renewalWait)
	renewalWait = time.Hour
	addrs := doors(t, 2, func(i int, server *rpc.Server) {
		answer := func(ctx context.Context) error {
			if i == 0 {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		ProbeCall.Handle(server, func(ctx context.Context, _ *Request[None]) (*None, error) { return &None{}, answer(ctx) })
		RenewCall.Handle(server, func(ctx context.Context, _ *Request[RenewRequest]) (*RenewReply, error) {
			return &RenewReply{}, answer(ctx)
		})
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := Call(ctx, Open(addrs, false, "user", "secret"), RenewCall, RenewRequest{})
	require.NoError(t, err)
}

func TestACommitIsNotSentAgainOnceItsIDMayBeForgotten(t *testing.T) {
	defer func(limit time.Duration) { resendLimit = limit }(resendLimit)
	resendLimit = 10 * time.Millisecond
	var sent atomic.Int32
	addrs := doors(t, 1, func(_ int, server *rpc.Server) {
		ApplyCall.Handle(server, func(context.Context, *Request[ApplyRequest]) (*ApplyReply, error) {
			if sent.Add(1) > 1 {
				return &ApplyReply{}, nil
			}
			time.Sleep(20 * time.Millisecond)
			return nil, branch.ErrUnavailable
		})
	})
	_, err := Open(addrs, false, "", "").Apply(t.Context(), ApplyRequest{Ops: []Op{{Verb: Update}}})
	require.ErrorIs(t, err, branch.ErrUnavailable)
	require.EqualValues(t, 1, sent.Load())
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

func TestSlowCallsShareTheirProbes(t *testing.T) {
	const calls, enough = 200, 2
	var probes atomic.Int32
	release := make(chan struct{})
	addrs := doors(t, 3, func(_ int, server *rpc.Server) {
		ProbeCall.Handle(server, func(context.Context, *Request[None]) (*None, error) {
			probes.Add(1)
			return &None{}, nil
		})
		ListCall.Handle(server, func(context.Context, *Request[ListRequest]) (*ListReply, error) {
			<-release
			return &ListReply{}, nil
		})
	})
	start, failures := time.Now(), make(chan error, calls)
	for range calls {
		go func() {
			_, err := Call(t.Context(), Open(addrs, false, "user", "secret"), ListCall, ListRequest{})
			failures <- err
		}()
	}
	require.Eventually(t, func() bool { return probes.Load() >= enough }, time.Minute, 10*time.Millisecond)
	close(release)
	for range calls {
		require.NoError(t, <-failures)
	}
	rounds := 1 + int32(time.Since(start)/suspectAfter)
	require.LessOrEqual(t, probes.Load(), 3*rounds, "a round probes each door once at most")
}

func TestACommitFollowsAMoveOnlyIfNoAttemptWasLost(t *testing.T) {
	var lose atomic.Bool
	var applied atomic.Int32
	addrs := doors(t, 1, func(_ int, server *rpc.Server) {
		PassCall.Handle(server, func(context.Context, *Request[Owner]) (*PassReply, error) {
			return &PassReply{Branch: OpenReply{Branch: 9}}, nil
		})
		ApplyCall.Handle(server, func(_ context.Context, request *Request[ApplyRequest]) (*ApplyReply, error) {
			switch _, pin := SplitUser(request.User); {
			case lose.Swap(false):
				return nil, branch.ErrUnavailable
			case pin == 7:
				return nil, branch.ErrMoved
			}
			applied.Add(1)
			return &ApplyReply{}, nil
		})
	})
	apply := func() error {
		_, err := Open(addrs, false, branch.ID(7).User(), "").Apply(t.Context(), ApplyRequest{Ops: []Op{{Verb: Update}}})
		return err
	}
	down, err := net.Listen("tcp", "127.0.0.1:0") // an attempt at a door that is down is not lost
	require.NoError(t, err)
	require.NoError(t, down.Close())
	addrs = append([]string{down.Addr().String()}, addrs...)
	require.NoError(t, apply())
	lose.Store(true)
	require.ErrorIs(t, apply(), branch.ErrUnavailable)
	require.EqualValues(t, 1, applied.Load())
}
