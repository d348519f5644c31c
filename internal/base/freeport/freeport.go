// Package freeport chooses loopback ports for processes that are yet to start.
package freeport

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
)

// Linux gives outgoing connections ports from 32768 up. One of those could be
// taken while its server restarts, so the range lies below.
const first, count = 10000, 22000

// claims holds an abstract socket named after each port that this process was
// given. Only one process can have it, and the kernel frees it when that one ends.
var claims sync.Map

// Address returns a host:port that is free now, and that no running process has been given before.
func Address() (address string, err error) {
	for range 1000 {
		address = fmt.Sprintf("127.0.0.1:%d", first+rand.IntN(count))
		var claim net.Listener
		claim, err = net.Listen("unix", "@tine-port-"+address)
		if err != nil {
			continue
		}
		claims.Store(address, claim)
		if err = try(address); err == nil {
			return address, nil
		}
	}
	return "", fmt.Errorf("no free loopback port: %w", err)
}

// try listens for a moment. A child that was started meanwhile would hold the port until it had run its program.
func try(address string) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}
