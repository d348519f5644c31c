package relay

// A branch's SQL is cheap only at a door that is in daily use with its row host. When the first door is lost, the branch may
// move to any host, and clients that took the next door on the list would start it cold with all of them. So the relay asks.

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

const (
	// A node answers within a second. It is asked again, for up to redirectWait, while it says that the branch is on its way.
	redirectTimeout, redirectWait = 2 * time.Second, 10 * time.Second
	maxStartup                    = 10000
	mostUsers                     = 5000
)

// A guide asks a cluster's nodes where a branch's SQL should go.
type guide struct {
	route Route
	nodes []filewire.Node
}

// users remembers the latest that it has been given: at least mostUsers, and at most twice that.
type users struct {
	mu             sync.Mutex
	recent, former map[string]bool
}

func (u *users) add(user string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.recent == nil || len(u.recent) >= mostUsers {
		u.recent, u.former = map[string]bool{}, u.recent
	}
	u.recent[user] = true
}

func (u *users) has(user string) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.recent[user] || u.former[user]
}

func (u *users) any() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.recent != nil
}

// reach returns all that it has read of a client, and a connection to the door for it.
func (r *Relay) reach(e *entrance, client net.Conn, read []byte, doors []*door) ([]byte, *door, net.Conn, error) {
	unsuspected := !doors[0].isSilent()
	read, order := r.redirect(e, client, read, doors)
	d, conn, err := r.connect(order, order)
	if err == nil && unsuspected && order[0] == doors[0] && d != doors[0] && e.guided() != nil { // the client has come before any probe
		d.release(conn)
		doors[0].note(r.ctx, nil, doors) // a dial that hangs has yet to say so
		read, order = r.redirect(e, client, read, doors)
		d, conn, err = r.connect(order, order)
	}
	return read, d, conn, err
}

// guided returns the entrance's guide, if it has one and is for SQL.
func (e *entrance) guided() *guide {
	if g := e.guide.Load(); g != nil && g.route.Kind == SQL {
		return g
	}
	return nil
}

// redirect returns all that it has read of a client, and the doors with the best for it first.
func (r *Relay) redirect(e *entrance, client net.Conn, read []byte, doors []*door) ([]byte, []*door) {
	g := e.guided()
	if g == nil || !doors[0].isSilent() && !e.led.any() {
		return read, doors
	}
	read, user := readUser(client, read)
	// One that has been led away is not sent back when its first door returns: it would be a second writer there.
	if user == "" || !e.led.has(user) && !doors[0].isSilent() {
		return read, doors
	}
	best := r.ask(g, user, doors)
	if best != doors[0].address && doors[0].isSilent() {
		e.led.add(user)
	}
	return read, g.preferring(best, doors)
}

// preferring puts a door first, and then the others in the cluster's own order from there. If that door fails
// too, every relay so sends its clients to the same deputy. Each further door would start a pool of backends on their host.
func (g *guide) preferring(address string, doors []*door) []*door {
	place := func(address string) int {
		return slices.IndexFunc(g.nodes, func(n filewire.Node) bool { return n.SQL == address })
	}
	first := place(address)
	if first < 0 {
		return doors
	}
	distance := func(d *door) int {
		if at := place(d.address); at >= 0 {
			return (at - first + len(g.nodes)) % len(g.nodes)
		}
		return len(g.nodes)
	}
	return slices.SortedStableFunc(slices.Values(doors), func(a, b *door) int { return distance(a) - distance(b) })
}

// readUser reads any rest of a startup message. The door says what is wrong with one that names nobody.
func readUser(client net.Conn, begun []byte) (read []byte, user string) {
	length := int64(binary.BigEndian.Uint32(begun))
	if length > maxStartup {
		return begun, ""
	}
	read, _ = io.ReadAll(io.MultiReader(bytes.NewReader(begun), io.LimitReader(client, length-int64(len(begun)))))
	for pair := range slices.Chunk(strings.Split(string(read[len(sslRequest):]), "\x00"), 2) {
		if len(pair) == 2 && pair[0] == "user" {
			user = pair[1]
		}
	}
	return read, user
}

// ask returns nothing if the nodes that are not known to be silent cannot tell. It turns to the next when one is slow, since to guess would be slower.
func (r *Relay) ask(g *guide, user string, doors []*door) string {
	var heard []filewire.Node
	for _, d := range doors {
		if node := slices.IndexFunc(g.nodes, func(n filewire.Node) bool { return n.SQL == d.address }); node >= 0 && !d.isSilent() {
			heard = append(heard, g.nodes[node])
		}
	}
	if heard == nil {
		return ""
	}
	patience, cancel := context.WithTimeout(r.ctx, fault.Wait("redirect", redirectWait))
	defer cancel()
	address, err := retry.WhileBusy(patience, func() (*string, error) {
		asking, cancel := context.WithTimeout(patience, redirectTimeout)
		defer cancel()
		address, err := filewire.SQLDoorCall.Call(asking, r.client(g.route, heard[0].File), &user)
		if err != nil && asking.Err() != nil {
			heard, err = append(heard[1:], heard[0]), branch.ErrBusy
		}
		return address, err
	})
	if err != nil {
		return ""
	}
	return *address
}
