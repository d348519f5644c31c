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
// taken while its server restarts, so the range lies below. It lies above a relay's for the same reason.
const first, count = 20000, 12000

// claims holds an abstract socket named after each port that this process was
// given. Only one process can have it, and the kernel frees it when that one ends.
var claims sync.Map

// Address returns a host:port that is free now, and that no running process has been given before.
func Address() (address string, err error) {
	for range 1000 {
		port := first + rand.IntN(count)
		address = fmt.Sprintf("127.0.0.1:%d", port)
		if err = Claim(address); err != nil {
			continue
		}
		if err = try(port); err == nil {
			return address, nil
		}
	}
	return "", fmt.Errorf("no free loopback port: %w", err)
}

// Claim keeps Address from giving this one out, until the process ends. It fails if a running process has claimed it.
func Claim(address string) error {
	claim, err := net.Listen("unix", "@tine-port-"+address)
	if err == nil {
		claims.Store(address, claim)
	}
	return err
}

// try binds the port as a server would, and does not listen. A child that starts meanwhile has a copy of
// the socket for a moment, and one that listened would keep the real server out.
func try(port int) error {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer syscall.Close(socket)
	if err := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
}
