package wire

import "github.com/tinedb/tine/internal/base/socket"

// HungUp is socket.HungUp.
func (c *Conn) HungUp() bool { return socket.HungUp(c.Conn) }
