package relay

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/tinedb/tine/internal/base/daemon"
	"github.com/tinedb/tine/internal/base/retry"
)

// ServerCommand is the argument that makes the tine program call Serve.
const ServerCommand = "relay-server"

const (
	// lifetime is how long the process outlives its last use. It cannot know who still has its addresses.
	lifetime   = 7 * 24 * time.Hour
	answerWait = 10 * time.Second
	advice     = "use --doors direct"
)

type reply struct {
	Addresses []string
	Error     string
	PID       int
}

// The name has the version of the messages, since the process outlives an upgrade. Only those who would be killed with it share it.
func socket() *net.UnixAddr {
	return &net.UnixAddr{Net: "unix", Name: fmt.Sprintf("@tine-relay1-%d-%.8x", os.Geteuid(), sha256.Sum256([]byte(daemon.Confines())))}
}

// Ask returns a local address for each route, from this user's relay process.
// If none is running it starts one from program, the tine binary, with env.
func Ask(program string, env []string, routes ...Route) ([]string, error) {
	answer, err := consult(socket(), program, ServerCommand, env, routes)
	if err == nil && answer.elsewhere() {
		routes = slices.Clone(routes)
		for i := range routes {
			routes[i].At = answer.Addresses[i]
		}
		_, err = consult(standbySocket(), program, StandbyCommand, env, routes)
		if err != nil { // it may have been leaving
			_, err = consult(standbySocket(), program, StandbyCommand, env, routes)
		}
	}
	return answer.Addresses, err
}

// PID returns the id of the process that answers Ask, which it starts as Ask does.
func PID(program string, env []string) (int, error) {
	answer, err := consult(socket(), program, ServerCommand, env, nil)
	return answer.PID, err
}

// consult sends routes to the process at addr, which it starts with command if need be.
func consult(addr *net.UnixAddr, program, command string, env []string, routes []Route) (answer reply, _ error) {
	conn, err := net.DialUnix("unix", nil, addr)
	if errors.Is(err, syscall.ECONNREFUSED) {
		err = daemon.Start(addr, env, program, command)
		if err == nil || errors.Is(err, syscall.EADDRINUSE) {
			conn, err = dialStarted(addr)
		}
	}
	if err != nil {
		return answer, err
	}
	defer conn.Close()
	if _, err := daemon.CheckPeer(conn, advice); err != nil {
		return answer, err
	}
	err = errors.Join(conn.SetDeadline(time.Now().Add(answerWait)), json.NewEncoder(conn).Encode(routes), json.NewDecoder(conn).Decode(&answer))
	if err == nil && answer.Error != "" {
		err = errors.New(answer.Error)
	}
	return answer, err
}

// dialStarted waits out the moment between another command's binding the socket and its listening there.
func dialStarted(addr *net.UnixAddr) (conn *net.UnixConn, err error) {
	for range 100 {
		conn, err = net.DialUnix("unix", nil, addr)
		if !errors.Is(err, syscall.ECONNREFUSED) {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	return conn, err
}

// Serve answers Ask on the socket that the process was started with, until ctx ends or it has long been unused.
func Serve(ctx context.Context) error {
	r := New(ctx)
	if err := answerAll(ctx, r.Open); err != nil {
		return err
	}
	for r.Idle() < lifetime {
		if !retry.Sleep(ctx, time.Minute) {
			break
		}
	}
	return nil
}

// answerAll starts passing to open the routes that arrive on the socket that the process was started with.
func answerAll(ctx context.Context, open func(Route) (string, error)) error {
	listener, err := net.FileListener(os.NewFile(3, "socket"))
	if err != nil {
		return err
	}
	go func() {
		for ctx.Err() == nil {
			conn, err := listener.Accept()
			if err != nil {
				retry.Sleep(ctx, 100*time.Millisecond)
				continue
			}
			go answerOne(conn.(*net.UnixConn), open)
		}
	}()
	return nil
}

func answerOne(conn *net.UnixConn, open func(Route) (string, error)) {
	defer conn.Close()
	var routes []Route
	if _, err := daemon.CheckPeer(conn, advice); err != nil || json.NewDecoder(conn).Decode(&routes) != nil {
		return
	}
	answer := reply{PID: os.Getpid()}
	for _, route := range routes {
		address, err := open(route)
		if err != nil {
			answer.Error = err.Error()
		}
		answer.Addresses = append(answer.Addresses, address)
	}
	_ = json.NewEncoder(conn).Encode(answer)
}
