package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/index"
)

// A node that cannot reach a store which another node can reach stands aside: it leads
// nothing, is offered to no client, refuses control calls, and drops its connections to a
// database that it has lost. When every node lacks the same store they all carry on, because
// the other stores still work and a handover would mend nothing.

const (
	lackDatabase = "the database"
	lackTree     = "the file tree"
	lackBucket   = "the bucket"

	fitnessEvery = 100 * time.Millisecond
	// worseFor is how long a node must be worse off than another. Nodes notice one outage at slightly different times.
	worseFor = 1500 * time.Millisecond

	blobProbeEvery, blobProbeTimeout = 2 * time.Second, 3 * time.Second
	// lostProbeEvery is well within worseFor, or a node that is the last to see a store return would stand aside when it has.
	lostProbeEvery = 250 * time.Millisecond
)

// starting is the fitness of a node whose doors have yet to open.
var starting = consensus.Fitness{Lacks: []string{lackDatabase, lackTree, lackBucket}, Aside: true}

// watchFitness keeps the other nodes told of this one's fitness, until ctx ends.
func (n *node) watchFitness(ctx context.Context) {
	var cutOff, treeLost, bucketLost atomic.Bool
	var probes sync.WaitGroup
	defer probes.Wait()
	reachMethod.Handle(n.peers, func(ctx context.Context, _ *struct{}) (*bool, error) { return new(n.rows.Reaches(ctx)), nil })
	probes.Go(func() { watchRoute(ctx, n.rows, n.anotherReaches, &cutOff) })
	probes.Go(func() { watchStore(ctx, n.probeTree, &treeLost) })
	probes.Go(func() { watchStore(ctx, n.blobs[index.Objects].Probe, &bucketLost) })

	level := time.Now() // when this node was last no worse off than any other
	for retry.Sleep(ctx, fitnessEvery) {
		now := consensus.Fitness{Failing: n.manifest.Failing()}
		proven := cutOff.Load()
		for name, lost := range map[string]bool{lackDatabase: proven || n.rows.Lost(), lackTree: treeLost.Load(), lackBucket: bucketLost.Load()} {
			if lost {
				now.Lacks = append(now.Lacks, name)
			}
		}
		slices.Sort(now.Lacks)
		outdone := n.outdone(now)
		if !outdone {
			level = time.Now()
		}
		now.Aside = outdone && proven || time.Since(level) > worseFor || n.leaving.Load()
		n.announce(now)
		n.alone.Store(n.hearsNobody())
	}
}

// outdone reports whether another node that is up lacks less.
func (n *node) outdone(own consensus.Fitness) bool {
	return len(own.Lacks) > 0 && slices.ContainsFunc(n.host.Roster(), func(peer consensus.NodeInfo) bool {
		return peer.Name != n.host.Name() && peer.Serving() && len(peer.Fitness.Lacks) < len(own.Lacks)
	})
}

func (n *node) announce(now consensus.Fitness) {
	was := n.host.Fitness()
	n.host.SetFitness(now)
	switch {
	case n.leaving.Load():
	case now.Aside && !was.Aside:
		slog.Warn("standing aside for the other nodes", "unreachable", strings.Join(now.Lacks, ", "))
	case was.Aside && !now.Aside:
		slog.Info("serving again")
	}
	if now.Aside && slices.Contains(now.Lacks, lackDatabase) {
		n.rows.GiveUp()
	}
}

// probeTree also fails on a tree that is not mounted, where reads find an empty directory.
func (n *node) probeTree(ctx context.Context) error {
	return errors.Join(n.blobs[index.Files].Probe(ctx), n.plain.Present(ctx))
}

// watchStore notes whether a store has failed two probes in a row, until ctx ends. A call to a hung
// file system cannot be interrupted, so a probe that is late counts as failed, and no other begins until it ends.
func watchStore(ctx context.Context, probe func(context.Context) error, lost *atomic.Bool) {
	var outcome chan error // of the probe under way
	failed := false
	for pause := blobProbeEvery; retry.Sleep(ctx, pause); {
		probing, cancel := context.WithTimeout(ctx, blobProbeTimeout)
		if outcome == nil || len(outcome) > 0 {
			outcome = make(chan error, 1)
			go func(outcome chan<- error) { outcome <- probe(probing) }(outcome)
		}
		var err error
		select {
		case err = <-outcome:
			outcome = nil
		case <-probing.Done():
			err = probing.Err()
		}
		cancel()
		lost.Store(failed && err != nil)
		failed, pause = err != nil, blobProbeEvery
		if lost.Load() {
			pause = lostProbeEvery
		}
	}
}
