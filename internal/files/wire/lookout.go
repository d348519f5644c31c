package filewire

import (
	"context"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/base/rpc"
)

// NodesCall lists the cluster's nodes. It takes no credentials, since a relay has none.
const NodesCall rpc.Method[None, []Node] = "file/1/nodes"

// SQLDoorCall returns the SQL door that now suits a user's branch, or nothing if any does. It is for a relay whose first door
// is silent. While the branch's row host is failing over, or the branch is leaving it, it returns ErrBusy.
const SQLDoorCall rpc.Method[string, string] = "file/1/sql-door"

// Node is the addresses of one node's doors.
type Node struct {
	SQL  string `cbor:"1,keyasint"`
	S3   string `cbor:"2,keyasint"`
	File string `cbor:"3,keyasint"`
}

const lookEvery, lookAtLeastEvery = time.Second, 15 * time.Second

// LookOut tells of the cluster's nodes whenever they change, until ctx ends. It asks the given file doors
// at first, and then those that it has learnt of, so it outlasts the replacement of every node.
// If the cluster lists none of the given ones, the caller has a way of its own to it, and is told nothing.
func LookOut(ctx context.Context, doors []string, client func(addr string) *rpc.Client, tell func([]Node)) {
	var known []Node
	doors = slices.Clone(doors)
	for pause := lookEvery; len(doors) > 0; pause = min(2*pause, lookAtLeastEvery) {
		for _, addr := range doors {
			asking, cancel := context.WithTimeout(ctx, probeTimeout)
			nodes, err := NodesCall.Call(asking, client(addr), &None{})
			cancel()
			if err != nil || len(*nodes) == 0 {
				continue
			}
			listed := FileDoors(*nodes)
			if known == nil && !slices.ContainsFunc(doors, func(door string) bool { return slices.Contains(listed, door) }) {
				return
			}
			if !slices.Equal(known, *nodes) {
				known = *nodes
				tell(known)
			}
			i := max(0, slices.Index(listed, addr))
			doors, pause = slices.Concat(listed[i:], listed[:i]), lookEvery
			break
		}
		if !retry.Sleep(ctx, pause) {
			return
		}
	}
}

// FileDoors returns the nodes' file doors.
func FileDoors(nodes []Node) (addrs []string) {
	for _, node := range nodes {
		addrs = append(addrs, node.File)
	}
	return addrs
}
