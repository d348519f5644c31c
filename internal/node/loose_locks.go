package node

import (
	"context"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/door/sql/session"
)

// looseLocksOutlast is how long a silent node keeps the table locks that only it knows of. It is under the promised time to recover.
const looseLocksOutlast = 2 * time.Second

const obstructsMethod rpc.Method[session.Wanted, bool] = "sql.obstructs"

func (n otherDoors) Obstructs(ctx context.Context, wanted *session.Wanted) (held bool, silent []string) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, peer := range n.host.Nodes() {
		if string(peer.Name) == n.config.Name {
			continue
		}
		asking.Go(func() {
			asked, cancel := context.WithTimeout(ctx, looseLocksOutlast-peer.Silence)
			defer cancel()
			there, err := obstructsMethod.Call(asked, n.host.Client(peer.Name), wanted)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				held = held || *there
			} else {
				silent = append(silent, string(peer.Name))
			}
		})
	}
	asking.Wait()
	return held, silent
}
