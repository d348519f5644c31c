package session

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/door/sql/wire"
)

// client is the socket on which a session's goroutine spends its idle time. Others
// get its attention by making the read time out, which costs a statement nothing.
type client struct {
	*wire.Conn
	interrupted atomic.Pointer[error]
	nudged      atomic.Bool
	dozing      atomic.Bool // in a read that a nudge may end
	deadlines   sync.Mutex
}

// doze waits for the next message, or reports that a nudge came first.
func (c *client) doze() (nudged bool) {
	c.Rest()
	c.dozing.Store(true)
	var err error
	if !c.nudged.Load() {
		_, _, err = c.Peek() // the caller's next read meets any error again
	}
	c.dozing.Store(false)
	if !c.nudged.Load() {
		return false
	}
	c.nudged.Store(false)
	return c.rearm() && (err == nil || errors.Is(err, os.ErrDeadlineExceeded))
}

// nudge ends the current doze, or else the next.
func (c *client) nudge() {
	c.deadlines.Lock()
	defer c.deadlines.Unlock()
	c.nudged.Store(true)
	if c.dozing.Load() {
		_ = c.SetReadDeadline(clock.Past)
	}
}

// rearm lets reads wait again, unless the session has been interrupted.
func (c *client) rearm() bool {
	c.deadlines.Lock()
	defer c.deadlines.Unlock()
	if c.interrupted.Load() != nil {
		return false
	}
	_ = c.SetReadDeadline(time.Time{})
	return true
}

// interrupt fails every read from now on, and reports whether it was the first to.
func (c *client) interrupt(reason error) bool {
	c.deadlines.Lock()
	defer c.deadlines.Unlock()
	if !c.interrupted.CompareAndSwap(nil, &reason) {
		return false
	}
	_ = c.SetReadDeadline(clock.Past)
	_ = c.SetWriteDeadline(time.Now().Add(time.Second))
	return true
}
