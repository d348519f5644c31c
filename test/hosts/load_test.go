package hosts_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tinedb/tine/api"
)

const ledger = `CREATE TABLE ledger (id bigserial PRIMARY KEY, note text)`

// load runs rollouts from a prepared branch, and merges each into main. None may fail.
type load struct {
	main, prepared *site
	merged         atomic.Int64
	homes          sync.Map
	stop           func()
}

func startLoad(main, prepared *site) *load {
	l := &load{main: main, prepared: prepared}
	var workers sync.WaitGroup
	var stopping atomic.Bool
	for range 2 {
		workers.Go(func() {
			for !stopping.Load() && assert.NoError(main.t, l.rollout(main.t.Context())) {
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	l.stop = func() { stopping.Store(true); workers.Wait() }
	main.t.Cleanup(l.stop)
	return l
}

func (l *load) rollout(ctx context.Context) error {
	c := l.main.cluster.Client
	forks, err := c.Branches(ctx, api.ForkRequest{From: l.prepared.Name})
	if err != nil {
		return err
	}
	s := &site{Branch: forks[0], t: l.main.t, schema: l.main.schema}
	// Each goes by itself, since a drain may move the branch, and that fails a transaction of several statements.
	if _, err := s.try(`INSERT INTO ledger (note) VALUES ('rollout')`); err != nil {
		return fmt.Errorf("%s on %q: %w", s.Name, s.Host, err)
	}
	notes, err := s.try(`SELECT note FROM ledger ORDER BY id`)
	if err != nil || notes != "prepared rollout" {
		return fmt.Errorf("%s on %q read %q: %w", s.Name, s.Host, notes, err)
	}
	_ = s.conn.Close(ctx)
	if reply, err := c.Merge(ctx, api.MergeRequest{Branch: s.Name, Into: "main"}); err != nil || !reply.Landed {
		return fmt.Errorf("merging %s from %q: %v: %w", s.Name, s.Host, reply.Conflicts, err)
	}
	l.merged.Add(1)
	l.homes.Store(s.Host, true)
	return c.Discard(ctx, api.DiscardRequest{Branches: []string{s.Name}})
}

// reaches waits until a rollout has run on a host.
func (l *load) reaches(host string) {
	l.homes.Delete(host)
	await(l.main.t, fmt.Sprintf("a rollout on %q", host), func() bool {
		_, ok := l.homes.Load(host)
		return ok || l.main.t.Failed()
	})
}

func (l *load) finish() {
	l.stop()
	assert.Equal(l.main.t, fmt.Sprint(1+l.merged.Load()), l.main.exec(`SELECT count(*) FROM ledger`))
}
