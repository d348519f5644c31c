package wire

import (
	"errors"
	"syscall"

	"github.com/tinedb/tine/internal/base/socket"
)

// HungUp is socket.HungUp. It is asked of a peer that is owed an answer, so the Tap hears if that has gone.
func (c *Conn) HungUp() bool {
	gone := socket.HungUp(c.Conn)
	if gone && c.Tap != nil {
		c.Tap.Broken()
	}
	return gone
}

// noteFailure tells the Tap of a reset, or of a network that has failed. An orderly end or a deadline has no errno.
func (c *Conn) noteFailure(err error) {
	if _, broken := errors.AsType[syscall.Errno](err); broken && c.Tap != nil {
		c.Tap.Broken()
	}
}
