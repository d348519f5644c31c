package online_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/test/cluster"
)

const adopted = `SELECT to_regclass('rule') IS NOT NULL OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = 'orders'::regclass AND conname = 'rule')`

// Writers break a rule and mend it again while merges try to add it. None may find that it has come in between.
func TestWritersRaceTheProofs(t *testing.T) {
	for name, c := range map[string]struct{ migration, spoil string }{
		"unique":      {`CREATE UNIQUE INDEX rule ON orders (code)`, `code = 'c1'`},
		"too large":   {`CREATE INDEX rule ON orders (code)`, `code = ` + tooLarge},
		"check":       {`ALTER TABLE orders ADD CONSTRAINT rule CHECK (n > 0)`, `n = 0`},
		"foreign key": {`ALTER TABLE orders ADD CONSTRAINT rule FOREIGN KEY (parent) REFERENCES parents`, `parent = 9`},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, plain)
			request := s.migrate(c.migration)
			ctx, stop := context.WithCancel(t.Context())
			var writers sync.WaitGroup
			for seed := range uint64(3) {
				writers.Go(func() { s.spoilAndMend(ctx, rand.New(rand.NewPCG(seed, 0)), c.spoil) })
			}
			var reply api.MergeReply
			for try := 0; try < 10 && !reply.Landed; try++ {
				reply, _ = shared.Client.Merge(t.Context(), request)
			}
			stop()
			writers.Wait()
			if !reply.Landed {
				s.land(request)
			}
			s.requireSwept()
			s.onMain(`CREATE EXTENSION IF NOT EXISTS amcheck SCHEMA public;
				SELECT bt_index_parent_check(indexrelid, heapallindexed => true) FROM pg_index WHERE indrelid = 'orders'::regclass`)
		})
	}
}

func (s site) spoilAndMend(ctx context.Context, random *rand.Rand, spoil string) {
	url, pause := shared.Plan.DatabaseURL(), func(most int) { time.Sleep(time.Duration(random.IntN(most)) * time.Millisecond) }
	for ; ctx.Err() == nil; pause(300) {
		id := 2 + random.IntN(4000)
		_, refused := s.query(url, fmt.Sprintf("UPDATE orders SET %s WHERE id = %d; SELECT pg_sleep(%f)", spoil, id, random.Float64()/10))
		pause(60)
		// The update's lock keeps the merge off while the catalogs are read.
		there, err := s.query(url, fmt.Sprintf("UPDATE orders SET n = id, code = 'c' || id, parent = 1 WHERE id = %d; %s", id, adopted))
		assert.NoError(s.t, err)
		assert.Equal(s.t, refused != nil, refused != nil && there == "t", "a write was rejected before the verdict: %v", refused)
		assert.False(s.t, refused == nil && there == "t", "the rule was adopted while row %d broke it", id)
	}
}

// The build waits for a transaction that began before it, and the primary dies meanwhile.
func TestAFailoverRemovesAHalfBuiltIndex(t *testing.T) {
	first := shared
	shared = cluster.Start(t, cluster.Options{Faults: true, Failover: true})
	defer func() { shared = first }()
	s := newSite(t, plain)
	before, request := s.onMain(definitions), s.migrate(`CREATE UNIQUE INDEX once ON orders (code);`+checks)
	primary := shared.Primary(t, 2)

	// A snapshot that is older than the build holds it up, and takes no lock on the table.
	old, err := pgx.Connect(t.Context(), shared.Plan.DatabaseURL())
	require.NoError(t, err)
	defer old.Close(context.Background())
	_, err = old.Exec(t.Context(), `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`)
	require.NoError(t, err)
	ended := make(chan outcome, 1)
	go func() {
		reply, err := shared.Client.Merge(t.Context(), request)
		ended <- outcome{reply, err}
	}()
	require.Eventually(t, func() bool {
		return s.onMain(`SELECT count(*) FROM pg_index WHERE indrelid = 'orders'::regclass AND indisready AND NOT indisvalid`) == "1"
	}, time.Minute, 10*time.Millisecond)
	s.onMain(`INSERT INTO orders VALUES (6000, 0, 'c1'), (6001, 1, ` + tooLarge + `)`)
	require.Equal(t, before, s.inNewFork(definitions))

	shared.Down(t, primary)
	require.False(t, (<-ended).Landed)
	shared.Primary(t, 1)
	s.requireSwept()
	require.Equal(t, before, s.onMain(definitions))
	s.onMain(`DELETE FROM orders WHERE id >= 6000`)
	s.land(request)
}
