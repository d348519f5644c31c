package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/consensus"
	sqldoor "github.com/tinedb/tine/internal/door/sql"
	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/rows/realdb"
)

// evictTimeout is how long a node has to say that a database is in use.
const evictTimeout = 3 * time.Second

// A node that is down must not stop every DROP DATABASE. After sessionsOutlast of silence, the database has rolled back a frozen one's transactions.
const sessionsOutlast = 15 * time.Second

const (
	evictMethod  rpc.Method[sqldoor.Eviction, bool]       = "sql.evict"
	errandMethod rpc.Method[realdb.Errand, realdb.Report] = "sql.errand"
)

// otherDoors implements sqldoor.Others.
type otherDoors struct{ *node }

func (n otherDoors) Evict(ctx context.Context, e sqldoor.Eviction) bool {
	asked, cancel := context.WithTimeout(ctx, evictTimeout)
	defer cancel()
	var found atomic.Bool
	var asking sync.WaitGroup
	for _, peer := range n.host.Nodes() {
		if string(peer.Name) == n.config.Name {
			continue
		}
		asking.Go(func() {
			has, err := evictMethod.Call(asked, n.host.Client(peer.Name), &e)
			mayHave := err != nil && !errors.Is(err, syscall.ECONNREFUSED) && peer.Silence < sessionsOutlast
			if err == nil && *has || mayHave && !e.Force {
				found.Store(true)
			}
		})
	}
	asking.Wait()
	return found.Load() || ctx.Err() != nil
}

// errand gives one to this node's door, and to every other that has not fallen silent.
func (n otherDoors) errand(ctx context.Context, own *sqldoor.Door, e realdb.Errand) (all realdb.Report) {
	ctx, cancel := context.WithTimeout(ctx, e.Allowed())
	defer cancel()
	peers := slices.DeleteFunc(n.host.Roster(), func(peer consensus.NodeInfo) bool {
		return string(peer.Name) == n.config.Name || peer.Silence >= failedAfter
	})
	reports := make(chan *realdb.Report, len(peers))
	for _, peer := range peers {
		go func() {
			report, _ := errandMethod.Call(ctx, n.host.Client(peer.Name), &e)
			reports <- cmp.Or(report, &realdb.Report{})
		}()
	}
	all = own.Errand(ctx, e)
	for range peers {
		all.Add(*<-reports)
	}
	return all
}

// failedAfter is how long a node has been silent once its groups have other leaders, and its clients other doors.
const failedAfter = 2 * time.Second

func (n otherDoors) Failed() []string { return failedAmong(n.host.Roster(), n.host.Name()) }

func failedAmong(roster []consensus.NodeInfo, own consensus.NodeName) (names []string) {
	steady := 0
	for _, peer := range roster {
		stranded := peer.Fitness.Aside && slices.Contains(peer.Fitness.Lacks, lackDatabase) // it has sent its clients away, and cannot close its backends
		if peer.Name != own && (peer.Silence >= failedAfter || stranded) {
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
	evictMethod.Handle(n.peers, func(_ context.Context, e *sqldoor.Eviction) (*bool, error) { return new(own.Evict(*e)), nil })
	errandMethod.Handle(n.peers, func(ctx context.Context, e *realdb.Errand) (*realdb.Report, error) {
		return new(own.Errand(ctx, *e)), nil
	})
	n.cutter.AskDoorsBy(func(ctx context.Context, e realdb.Errand) realdb.Report { return n.errand(ctx, own, e) })
}
