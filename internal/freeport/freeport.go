// Package freeport chooses loopback ports for processes that are yet to start.
package freeport

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
)

// Linux gives outgoing connections ports from 32768 up. One of those could be
// taken while its server restarts, so the range lies below.
const first, count = 10000, 22000

var given sync.Map

// Address returns a host:port that is free now, and that this process has not been given before.
func Address() (address string, err error) {
	for range 1000 {
		address = fmt.Sprintf("127.0.0.1:%d", first+rand.IntN(count))
		if _, again := given.LoadOrStore(address, nil); again {
			continue
		}
		var listener net.Listener
		if listener, err = net.Listen("tcp", address); err == nil {
			return address, listener.Close()
		}
	}
	return "", fmt.Errorf("no free loopback port: %w", err)
}
