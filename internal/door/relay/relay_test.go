package relay

import (
	"context"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/rpc"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// The first door accepts, and says nothing. The second answers only if the first is still being waited for.
func TestANewClientDoesNotWaitOutAFrozenDoor(t *testing.T) {
	r := New(t.Context())
	var listeners []net.Listener
	var doors []*door
	for range 2 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		d, err := r.door(Route{Kind: SQL}, listener.Addr().String())
		require.NoError(t, err)
		listeners, doors = append(listeners, listener), append(doors, d)
	}
	go func() {
		conn, err := listeners[1].Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		if !doors[0].isSilent() {
			_, _ = conn.Write([]byte{'N'})
			_, _ = io.Copy(io.Discard, conn)
		}
	}()
	d, conn, err := r.connect(doors, doors)
	require.NoError(t, err)
	defer d.release(conn)
	require.Same(t, doors[1], d)
}

// sqlDoor returns the address of one that answers a request for TLS with a text, and says no more. With nil it hangs up.
func sqlDoor(t *testing.T, answer []byte) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				if answer != nil {
					_, _ = conn.Write(answer)
					_, _ = io.Copy(io.Discard, conn)
				}
			}()
		}
	}()
	return listener.Addr().String()
}

// One that took the next door on the list would later go back to the first, and be a second writer there.
func TestAClientThatIsFirstToFindItsDoorGoneIsLedToItsBranch(t *testing.T) {
	t.Run("it hangs up", func(t *testing.T) { beLedPast(t, sqlDoor(t, nil)) })
	t.Run("it says nothing", func(t *testing.T) { beLedPast(t, sqlDoor(t, []byte{})) })
}

func beLedPast(t *testing.T, gone string) {
	t.Parallel()
	const startup = "\x00\x00\x00\x10\x00\x03\x00\x00user\x00b\x00\x00"
	route, asked := Route{Kind: SQL, Doors: []string{gone, sqlDoor(t, []byte("N")), sqlDoor(t, []byte("N"))}}, make(chan string, 100)
	files := rpc.NewServer(rpc.Security{})
	defer files.Close()
	filewire.SQLDoorCall.Handle(files, func(_ context.Context, user *string) (*string, error) {
		asked <- *user
		return &route.Doors[2], nil
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = files.Serve(listener) }()
	var nodes []filewire.Node
	for _, address := range route.Doors {
		nodes = append(nodes, filewire.Node{SQL: address, File: listener.Addr().String()})
	}
	for _, othersLed := range []bool{false, true} { // after which it reads each client's name before it dials
		r := New(t.Context())
		e, err := r.entrance(route)
		require.NoError(t, err)
		require.NoError(t, r.learn(e, route, nodes, false))
		if othersLed {
			e.led.add("other")
		}
		client, far := net.Pipe()
		go func() { _, _ = io.WriteString(far, startup[8:]) }()
		read, d, conn, err := r.reach(e, client, []byte(startup[:8]), *e.doors.Load())
		require.NoError(t, err)
		d.release(conn)
		require.Equal(t, startup, string(read))
		require.True(t, e.led.has("b"))
		require.Equal(t, "b", <-asked)
	}
}

func TestEveryRouteLeadsToABranchsDoorAndThenToOneDeputy(t *testing.T) {
	nodes := []filewire.Node{{SQL: "a:1"}, {SQL: "b:1"}, {SQL: "c:1"}, {SQL: "d:1"}}
	r := New(t.Context())
	e, err := r.entrance(Route{Kind: SQL, Doors: []string{"a:1"}})
	require.NoError(t, err)
	require.NoError(t, r.learn(e, Route{Kind: SQL, Doors: []string{"a:1"}}, nodes, false))
	for _, doors := range [][]string{{"a:1", "b:1"}, {"a:1", "d:1"}} { // no node has answered since
		_, err := r.entrance(Route{Kind: SQL, Doors: doors})
		require.NoError(t, err)
		order := ""
		for _, d := range e.guide.Load().preferring("c:1", *e.doors.Load()) {
			order += d.address[:1]
		}
		require.Equal(t, "cdab", order)
	}
}
