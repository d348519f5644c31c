package client

import (
	"context"
	"net"
	"sync"

	"github.com/tinedb/tine/internal/door/relay"
)

// Relayed has a branch's addresses on this machine.
type Relayed struct {
	DatabaseURL, S3Endpoint string
	Env                     []string // as from Branch.Env
}

// ownRelay serves all of this process's branches, so that each door is watched once.
var ownRelay = sync.OnceValue(func() *relay.Relay { return relay.New(context.Background()) })

// Relay returns addresses that lead through this process to a node that answers, until ctx ends.
// A connection whose node freezes is cut within seconds, where one to DatabaseURL or S3Endpoint would wait.
func (b Branch) Relay(ctx context.Context) (Relayed, error) {
	sql, s3, err := relay.RoutesTo(b.Doors)
	if err != nil {
		return Relayed{}, err
	}
	var local [2]string
	for i, route := range []relay.Route{sql, s3} {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
		if err != nil {
			return Relayed{}, err
		}
		context.AfterFunc(ctx, func() { _ = listener.Close() })
		if err := ownRelay().Attach(ctx, listener, route); err != nil {
			return Relayed{}, err
		}
		local[i] = listener.Addr().String()
	}
	near := b.through(local[0], local[1])
	return Relayed{near.DatabaseURL(), near.S3Endpoint(), b.RelayedEnv(local[0], local[1])}, nil
}
