package node

import (
	"net"
	"syscall"

	"github.com/tinedb/tine/internal/base/socket"
	sqldoor "github.com/tinedb/tine/internal/door/sql"
)

// reservedFiles are the descriptors that no door may take. A node that cannot open a file of its journal must stop.
const reservedFiles = 2048

// bound limits a listener's connections, unless they are other nodes'. The control API has some room left once the doors are full.
func (n *node) bound(name string, listener net.Listener) (net.Listener, error) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return nil, err
	}
	limit := int64(min(files.Cur, 1<<40))
	reserve := min(limit/2, reservedFiles)
	var refusal []byte
	switch name {
	case "peer":
		return socket.Listener(listener), nil
	case "control":
		reserve -= reserve / 4
	case "SQL":
		refusal = sqldoor.Crowded()
	}
	return n.sockets.clients.Listener(listener, limit-reserve, func() []byte {
		n.books.noteTurnedAway(name)
		return refusal
	}), nil
}
