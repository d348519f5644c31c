package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	sqldoor "github.com/tinedb/tine/internal/door/sql"
	"github.com/tinedb/tine/internal/door/sql/session"
)

// evictTimeout is how long a node has to say that a database is in use.
const evictTimeout = 3 * time.Second

// A node that is down must not stop every DROP DATABASE. After sessionsOutlast of silence, the database has rolled back a frozen one's transactions.
const sessionsOutlast = 15 * time.Second

type eviction struct {
	Database branch.ID
	Force    bool
}

const evictMethod rpc.Method[eviction, bool] = "sql.evict"

// otherDoors implements sqldoor.Others.
type otherDoors struct{ *node }

func (n otherDoors) Evict(ctx context.Context, database branch.ID, force bool) bool {
	asked, cancel := context.WithTimeout(ctx, evictTimeout)
	defer cancel()
	var found atomic.Bool
	var asking sync.WaitGroup
	for _, peer := range n.host.Nodes() {
		if string(peer.Name) == n.config.Name {
			continue
		}
		asking.Go(func() {
			has, err := evictMethod.Call(asked, n.host.Client(peer.Name), &eviction{database, force})
			mayHave := err != nil && !errors.Is(err, syscall.ECONNREFUSED) && peer.Silence < sessionsOutlast
			if err == nil && *has || mayHave && !force {
				found.Store(true)
			}
		})
	}
	asking.Wait()
	return found.Load() || ctx.Err() != nil
}

// failedAfter is how long a node has been silent once its groups have other leaders, and its clients other doors.
const failedAfter = 2 * time.Second

func (n otherDoors) Failed() []string { return failedAmong(n.host.Roster(), n.host.Name()) }

func failedAmong(roster []consensus.NodeInfo, own consensus.NodeName) (names []string) {
	steady := 0
	for _, peer := range roster {
		if peer.Name != own && peer.Silence >= failedAfter {
			names = append(names, string(peer.Name))
		} else if peer.Name == own || peer.UpFor >= failedAfter {
			steady++
		}
	}
	if 2*steady <= len(roster) { // so this is the one that is cut off, or that has just come back and has yet to hear the rest
		return nil
	}
	return names
}

func (n otherDoors) answer(own *sqldoor.Door) {
	n.answerCensus(own)
	obstructsMethod.Handle(n.peers, func(_ context.Context, w *session.Wanted) (*bool, error) { return new(own.Obstructs(w)), nil })
	evictMethod.Handle(n.peers, func(_ context.Context, e *eviction) (*bool, error) { return new(own.Evict(e.Database, e.Force)), nil })
}
