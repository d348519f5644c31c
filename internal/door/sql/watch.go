package sqldoor

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/base/retry"
)

const (
	watchEvery = 100 * time.Millisecond
	// cancelGrace is how long a statement over its limit has to obey the cancel.
	cancelGrace = 5 * time.Second
)

// An instant is a reading of the monotonic clock. Zero is never.
type instant int64

var epoch = time.Now()

func now() instant { return instant(time.Since(epoch)) + 1 }

func (i instant) age() time.Duration {
	if i == 0 {
		return 0
	}
	return time.Duration(now() - i)
}

// watch enforces every deadline by polling, so that a statement costs no timer.
func (d *Door) watch() {
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	for {
		select {
		case <-d.ctx.Done():
			return
		case <-ticker.C:
		}
		d.evictDiscarded()
		pools := []*pool{d.main}
		for _, h := range d.liveHomes() {
			d.findBlocked(h)
			pools = append(pools, h.branches)
		}
		for _, p := range pools {
			for _, s := range p.holders() {
				d.police(s)
			}
			p.trim(func(*backend) bool { return false })
		}
	}
}

func (d *Door) evictDiscarded() {
	d.mu.Lock()
	defer d.mu.Unlock()
	gone := map[*tenant]bool{}
	for _, t := range d.tenants {
		if isGone(t.access) {
			gone[t] = true
		}
	}
	if len(gone) == 0 {
		return
	}
	for _, s := range d.sessions {
		if gone[s.tenant] {
			s.interrupt(errDiscarded)
		}
	}
}

// findBlocked asks the server which long statements only wait. They must not
// count against their branch, whose next statement may be what they wait for.
func (d *Door) findBlocked(h *home) {
	sessions := map[uint32]*session{}
	for _, s := range h.branches.holdingUp() {
		s.mu.Lock()
		if s.backend != nil && s.runningSince.Load() != 0 {
			sessions[s.backend.pid] = s
		}
		s.mu.Unlock()
	}
	if len(sessions) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(d.ctx, time.Second)
	defer cancel()
	var pid uint32
	var blocked bool
	result, _ := h.store.Pool().Query(ctx, blockedSQL, slices.Collect(maps.Keys(sessions)))
	_, _ = pgx.ForEachRow(result, []any{&pid, &blocked}, func() error {
		if s := sessions[pid]; blocked {
			s.blockedIn.Store(s.runningSince.Load())
		} else {
			s.blockedIn.Store(0)
		}
		return nil
	})
}

// computing also holds while the session connects or rewrites, since its statement is about to run.
func (s *session) computing() bool {
	since := s.runningSince.Load()
	return !s.resting.Load() && (since == 0 || since != s.blockedIn.Load())
}

func (d *Door) police(s *session) {
	limits := d.config.Limits
	running := instant(s.runningSince.Load()).age()
	switch {
	case running > watchEvery && hungUp(s.socket):
		s.interrupt(errClientGone)
	case s.tenant.isMain():
	case running > limits.Statement+cancelGrace:
		s.interrupt(errStatementTime(limits.Statement))
	case running > limits.Statement:
		d.running.Go(func() { s.cancel(errStatementTime(limits.Statement)) })
	case instant(s.idleSince.Load()).age() > limits.IdleTransaction:
		s.interrupt(errIdleTime(limits.IdleTransaction))
	case instant(s.openSince.Load()).age() > limits.Transaction:
		s.interrupt(errTransactionTime(limits.Transaction))
	}
}

// terminate ends the server process of a closed backend. Left alone, it would
// not notice until its statement ended, and it can catch a mere cancel.
func (s *session) terminate(b *backend) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(s.door.ctx), 2*cancelGrace)
	defer cancel()
	for spared := true; spared; {
		err := s.tenant.home.store.Pool().QueryRow(ctx, signalSQL, b.pid, b.started, true).Scan(&spared)
		if err != nil && !errors.Is(err, pgx.ErrNoRows) {
			slog.Warn("cannot end an abandoned statement", "pid", b.pid, "error", err)
		}
		spared = spared && err == nil && retry.Sleep(s.door.ctx, watchEvery)
	}
}

// hungUp reports whether the peer has closed the connection, without reading from it.
func hungUp(conn net.Conn) bool {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		return hungUp(wrapper.NetConn())
	}
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return true
	}
	var ready int
	err = raw.Control(func(fd uintptr) {
		ready, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
	})
	return err != nil || ready > 0
}
