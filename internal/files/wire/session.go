package filewire

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
)

// patience is how long a call goes on trying after its first failure.
var patience = fault.Wait("FILE_CALL", time.Minute)

// resendLimit is how old a commit may be when it is sent again. A shard remembers its ID for five minutes.
var resendLimit = 3 * time.Minute

// ErrUnknown is the outcome of a commit that may or may not have been made.
var ErrUnknown = branch.ErrUnavailable.Withf("nodes failed during the change, and it may have been made; check before repeating it")

// tooOld goes by either clock, since one stops while the machine is suspended and the other can be set back.
func tooOld(began time.Time) bool {
	return max(time.Since(began), time.Since(began.Round(0))) > resendLimit
}

// Session is one branch of a Cluster.
type Session struct {
	Cluster      *Cluster
	User, Secret string
	// Life is Base.Cluster for a client that caches. Once the cluster has been restored, its calls fail with ErrDisowned.
	Life   uint64
	Pin    *atomic.Uint64 // see Pinned; a session's copies share it
	latest *atomic.Uint64 // the last branch that it knows to have had the handle
	outage *outage        // see SharingPatience
	first  int            // the door to try first
}

// Open returns a branch's session, which prefers the first of addrs.
func Open(addrs []string, useTLS bool, user, secret string) Session {
	cluster := Dial(addrs, useTLS)
	first := slices.IndexFunc(cluster.doors, func(d *door) bool { return d.Addr() == addrs[0] })
	return Session{Cluster: cluster, User: user, Secret: secret, latest: new(atomic.Uint64), first: first}
}

// Call runs method for the session's branch, moving on from doors that fail.
func Call[Body, Reply any](ctx context.Context, s Session, method rpc.Method[Request[Body], Reply], body Body) (*Reply, error) {
	reply, _, err := call(ctx, s, method, body)
	return reply, err
}

// call also reports whether an attempt was left with an unknown outcome.
func call[Body, Reply any](ctx context.Context, s Session, method rpc.Method[Request[Body], Reply], body Body) (reply *Reply, lost bool, err error) {
	opened := s
	if len(s.Cluster.doors) == 0 {
		return nil, false, branch.ErrInvalid.Withf("no file door is known; get the branch's settings from `tine env`")
	}
	request := &Request[Body]{User: s.user(), Secret: s.Secret, Life: s.Life, Body: body}
	var deadline time.Time
	turn, untrusted, failures, began := s.first, 0, 0, time.Now()
	for pause := time.Millisecond; ; pause = min(2*pause, 250*time.Millisecond) {
		if lost && string(method) == string(ApplyCall) && tooOld(began) {
			return nil, lost, ErrUnknown
		}
		if next := opened.reachable(); next.Cluster != s.Cluster {
			s, turn = next, next.first
		}
		doors := s.Cluster.doors
		turn = s.pick(turn)
		reply, err = attempt(ctx, s, turn, method, request)
		if errors.Is(err, rpc.ErrUntrusted) {
			// If no door has ever been trusted the client's settings are wrong. Otherwise it is an outage like any other.
			untrusted++
			if untrusted >= len(doors) && !lost && !opened.Cluster.known.Load() {
				return nil, false, err
			}
			doors[turn].shunned.Store(true)
			turn++
			err = branch.ErrUnavailable.Withf("%v", err)
		} else if errors.Is(err, branch.ErrUnavailable) {
			lost = lost || !rpc.Unsent(err)
			if ctx.Err() == nil {
				doors[turn].shunned.Store(true)
				turn++
			}
		} else if !errors.Is(err, branch.ErrBusy) || string(method) == string(AcquireCall) {
			opened.Cluster.known.Store(true)
			s.outage.end()
			return reply, lost, err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(patience)
		}
		failures++
		if time.Now().After(deadline) || failures >= len(doors) && s.outage.covers(began) {
			s.outage.note(string(method))
			return nil, lost, err
		}
		select {
		case <-ctx.Done():
			return nil, lost, err
		case <-time.After(pause):
		}
	}
}

// Apply gives request an ID, and commits it exactly once. After any error but
// ErrUnavailable, its Ops have not been applied and never will be.
func (s Session) Apply(ctx context.Context, request ApplyRequest) (*ApplyReply, error) {
	if login, err := branch.ParseLogin(s.user()); err == nil { // which has no pin
		return s.applyOnHandle(ctx, login.Handle, request)
	}
	_, _ = rand.Read(request.ID[:])
	return s.Reapply(ctx, request, time.Time{}, func() {})
}

// Reapply is Apply for a pinned session, and a request that has its ID. Unless the time is zero, another process may have sent it then.
// Once refused has been called, the request must not be sent again: its ID may be used up, which would look like success.
func (s Session) Reapply(ctx context.Context, request ApplyRequest, sent time.Time, refused func()) (*ApplyReply, error) {
	if !sent.IsZero() && tooOld(sent.Add(-patience)) {
		return nil, ErrUnknown
	}
	request.Ops = slices.Clone(request.Ops)
	for i := range request.Ops {
		if err := s.storeAhead(ctx, &request.Ops[i].Edit); err != nil && !sent.IsZero() {
			return nil, ErrUnknown
		} else if err != nil {
			return nil, err
		}
	}
	began := time.Now()
	reply, lost, refusal := call(ctx, s, ApplyCall, request)
	if refusal == nil || !lost && sent.IsZero() || errors.Is(refusal, branch.ErrUnavailable) ||
		errors.Is(refusal, branch.ErrReadOnly) || errors.Is(refusal, branch.ErrDenied) {
		return reply, refusal
	}
	// The lost attempt may be waiting in a paused node, to succeed later. Use up its ID.
	refused()
	request.Ops, request.Claims, request.Absent, request.Expect = nil, nil, nil, nil
	reply, lost, err := call(ctx, s, ApplyCall, request)
	if errors.Is(err, branch.ErrMoved) && !sent.IsZero() { // the branch that has the handle now knows what the last one applied
		lostBefore := lost
		request.Unpinned = true
		reply, lost, err = call(ctx, s.Pinned(0), ApplyCall, request)
		lost = lost || lostBefore
	}
	switch {
	case errors.Is(err, branch.ErrDiscarded) || errors.Is(err, ErrDisowned):
		return nil, err
	case err != nil || reply.Repeated && lost || !reply.Repeated && tooOld(began):
		return nil, ErrUnknown
	case reply.Repeated:
		return reply, nil
	}
	return nil, refusal
}

// storeAhead stores the bytes of an edit that is too large for one call, and has it point to them.
func (s Session) storeAhead(ctx context.Context, edit *Edit) error {
	if edit.Bytes() <= MaxWrite+MaxWrite/4 {
		return nil
	}
	var writes []Write
	for _, write := range edit.Writes {
		for len(write.Data) > MaxWrite && write.Gaps == nil {
			stored, err := Call(ctx, s, StoreCall, write.Data[:MaxWrite])
			if err != nil {
				return err
			}
			writes = append(writes, Write{Offset: write.Offset, Stored: stored})
			write.Offset, write.Data = write.Offset+MaxWrite, write.Data[MaxWrite:]
		}
		writes = append(writes, write)
	}
	edit.Writes = writes
	return nil
}

// ReadExtent returns n bytes at off in the i'th extent of file.
func (s Session) ReadExtent(ctx context.Context, file *File, i int, off, n int64) ([]byte, error) {
	data, err := Call(ctx, s, ReadCall, ReadRequest{Extent: file.Extents[i], Seal: file.Seal(i), Offset: off, Length: n})
	if err != nil {
		return nil, err
	}
	return *data, nil
}
