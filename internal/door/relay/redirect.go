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

	"github.com/tinedb/tine/internal/base/retry"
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

// redirect returns all that it has read of a client, and the doors with the best for it first.
func (r *Relay) redirect(e *entrance, client net.Conn, read []byte, doors []*door) ([]byte, []*door) {
	g := e.guide.Load()
	if g == nil || g.route.Kind != SQL || !doors[0].isSilent() && !e.led.any() {
		return read, doors
	}
	read, user := readUser(client, read)
	// One that has been led away is not sent back when its first door returns: it would be a second writer there.
	if user == "" || !e.led.has(user) && !doors[0].isSilent() {
		return read, doors
	}
	address := r.ask(g, user, doors)
	best := slices.IndexFunc(doors, func(d *door) bool { return d.address == address })
	if best != 0 && doors[0].isSilent() {
		e.led.add(user)
	}
	if best <= 0 {
		return read, doors
	}
	return read, slices.Concat(doors[best:best+1], doors[:best], doors[best+1:])
}

// readUser reads the rest of a startup message. The door says what is wrong with one that names nobody.
func readUser(client net.Conn, begun []byte) (read []byte, user string) {
	length := int64(binary.BigEndian.Uint32(begun))
	if length > maxStartup {
		return begun, ""
	}
	read, _ = io.ReadAll(io.MultiReader(bytes.NewReader(begun), io.LimitReader(client, length-int64(len(begun)))))
	for pair := range slices.Chunk(strings.Split(string(read[len(begun):]), "\x00"), 2) {
		if len(pair) == 2 && pair[0] == "user" {
			user = pair[1]
		}
	}
	return read, user
}

// ask returns nothing if the first node that is not known to be silent cannot tell.
func (r *Relay) ask(g *guide, user string, doors []*door) string {
	heard := slices.IndexFunc(doors, func(d *door) bool { return !d.isSilent() })
	node := slices.IndexFunc(g.nodes, func(n filewire.Node) bool { return heard >= 0 && n.SQL == doors[heard].address })
	if node < 0 {
		return ""
	}
	patience, cancel := context.WithTimeout(r.ctx, redirectWait)
	defer cancel()
	address, err := retry.WhileBusy(patience, func() (*string, error) {
		asking, cancel := context.WithTimeout(patience, redirectTimeout)
		defer cancel()
		return filewire.SQLDoorCall.Call(asking, r.client(g.route, g.nodes[node].File), &user)
	})
	if err != nil {
		return ""
	}
	return *address
}
