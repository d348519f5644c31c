package primary

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

// A machine says how long its server takes over a login, or is one of these.
type machine = time.Duration

const (
	sound    machine = 0
	frozen   machine = time.Hour // its kernel accepts connections
	vanished machine = -1        // answers no dial
	standby  machine = -2        // refuses
)

// network has servers in memory, for a test under synctest.
type network struct {
	t *testing.T

	mu       sync.Mutex
	names    map[string][]string
	machines map[string]machine // by IP address
	dials    int
}

// follow runs a Follower for a URL until the test ends.
func (n *network) follow(url string) (*Follower, *pgconn.Config) {
	config, err := pgconn.ParseConfig(url)
	require.NoError(n.t, err)
	config.DialFunc = n.dial
	config.LookupFunc = func(_ context.Context, name string) ([]string, error) {
		n.mu.Lock()
		defer n.mu.Unlock()
		return n.names[name], nil
	}
	f := Follow(config)
	f.dialed = time.Now()
	go f.Run(n.t.Context())
	n.t.Cleanup(func() { time.Sleep(time.Minute) }) // for pgx's own goroutines
	return f, config
}

func (n *network) change(do func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	do()
}

func (n *network) machine(ip string) machine {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.machines[ip]
}

type pipe struct {
	net.Conn
	address string
}

func (p pipe) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(p.address))
}

func (n *network) dial(ctx context.Context, _, address string) (net.Conn, error) {
	n.change(func() { n.dials++ })
	switch n.machine(ip(address)) {
	case vanished:
		<-ctx.Done()
		return nil, ctx.Err()
	case standby:
		return nil, errors.New("refused")
	}
	near, far := net.Pipe()
	context.AfterFunc(n.t.Context(), func() { _ = far.Close() })
	go n.serve(far, ip(address))
	return pipe{near, address}, nil
}

func (n *network) serve(conn net.Conn, ip string) {
	defer conn.Close()
	server := pgproto3.NewBackend(conn, conn)
	after := func(pause time.Duration) bool {
		select {
		case <-time.After(pause):
			return true
		case <-n.t.Context().Done():
			return false
		}
	}
	first, err := server.ReceiveStartupMessage()
	if err != nil || !after(n.machine(ip)) {
		return
	}
	if _, ok := first.(*pgproto3.SSLRequest); ok {
		_, _ = conn.Write([]byte("N"))
		return
	}
	server.Send(&pgproto3.AuthenticationOk{})
	for {
		server.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		if server.Flush() != nil {
			return
		}
		if _, err := server.Receive(); err != nil {
			return
		}
		if m := n.machine(ip); m == frozen || m == vanished {
			after(frozen)
			return
		}
	}
}
