package hosts_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/door/relay"
	"github.com/tinedb/tine/internal/node"
	"github.com/tinedb/tine/internal/standin/postgres"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
	"github.com/tinedb/tine/test/cluster"
)

// addGuest adds the row host "guest", whose primary has an address to itself, and whose standbys have that of the cluster's other hosts.
func addGuest(t *testing.T, c *cluster.Cluster) (losePrimary func()) {
	var configs [3]postgres.Config
	var peers []string
	for i := range configs {
		var err error
		configs[i], err = postgrestest.Config(filepath.Join(t.TempDir(), "postgres"))
		require.NoError(t, err)
		if i == 0 {
			configs[i].Listen = strings.Replace(configs[i].Listen, "127.0.0.1", "127.0.0.2", 1)
		}
		peers = append(peers, configs[i].Listen)
	}
	var stops [3]func()
	for i := range configs {
		configs[i].Peers, configs[i].Password = peers, "secret"
		ctx, cancel := context.WithCancel(context.Background())
		var running sync.WaitGroup
		running.Go(func() { assert.NoError(t, postgres.Keep(ctx, configs[i])) })
		stops[i] = func() { cancel(); running.Wait() }
		t.Cleanup(stops[i])
	}
	await(t, "two standbys", func() bool {
		conn, err := pgx.Connect(t.Context(), configs[0].URL())
		if err != nil {
			return false
		}
		defer conn.Close(t.Context())
		var standbys int
		return conn.QueryRow(t.Context(), `SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'`).Scan(&standbys) == nil && standbys == 2
	})
	c.Tine(t, "host", "add", "guest", configs[0].URL())
	return stops[0]
}

func hostNamed(t *testing.T, c *cluster.Cluster, name string) (found api.HostStatus) {
	reply, err := c.Client.Hosts(t.Context())
	require.NoError(t, err)
	for _, host := range reply.Hosts {
		if host.Name == name {
			found = host
		}
	}
	return found
}

// A diarist sends each number once, to a table with no key, where a repeat would show.
type diarist struct {
	*site
	sent         int
	acknowledged []string
	written      atomic.Int64
}

const diary = `CREATE TABLE diary (n int);`

func (d *diarist) write() {
	d.sent++
	if _, err := d.try(fmt.Sprintf(`INSERT INTO diary VALUES (%d)`, d.sent)); err == nil {
		d.acknowledged = append(d.acknowledged, fmt.Sprint(d.sent))
		d.written.Add(1)
	}
}

func (d *diarist) check() {
	d.conn = nil // which may have died with a node
	got := strings.Fields(d.exec(`SELECT n FROM diary ORDER BY n`))
	require.Subset(d.t, got, d.acknowledged, "%s has lost a write", d.Name)
	require.Equal(d.t, fmt.Sprint(len(got)), d.exec(`SELECT count(DISTINCT n) FROM diary`), "%s has repeated a write", d.Name)
}

// keepWriting returns a function that waits until each has written again, stops them, and checks what they show.
func keepWriting(t *testing.T, sites []*site) (finish func()) {
	var done atomic.Bool
	var writing sync.WaitGroup
	stop := func() { done.Store(true); writing.Wait() }
	t.Cleanup(stop)
	diarists := make([]*diarist, len(sites))
	for i, s := range sites {
		diarists[i] = &diarist{site: s}
		diarists[i].write()
		writing.Go(func() {
			for ; !done.Load(); time.Sleep(100 * time.Millisecond) {
				diarists[i].write()
			}
		})
	}
	return func() {
		for _, d := range diarists {
			was := d.written.Load()
			await(t, d.Name+" to write again", func() bool { return d.written.Load() > was })
		}
		stop()
		for _, d := range diarists {
			d.check()
		}
	}
}

func TestALodgersBranchesAreSharedOutThroughFaults(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{RowHosts: 2, Faults: true, Flags: quick})
	losePrimary, main := addGuest(t, c), newSite(t, c, diary+notes)
	plain, migrated, large := main.fork("guest"), main.fork("guest"), main.fork("guest")
	plain.exec(`UPDATE notes SET v = 'plain' WHERE k = 1`)
	migrated.exec(`CREATE TABLE own (id serial PRIMARY KEY); INSERT INTO own DEFAULT VALUES`)
	large.exec(`INSERT INTO notes SELECT generate_series(10, 3009)`)
	var rollouts []*site
	for i := range 12 {
		rollouts = append(rollouts, []*site{plain, migrated, large, main}[i%4].fork("guest"))
	}
	forks, err := c.Client.Branches(t.Context(), api.ForkRequest{Host: "guest", RealDatabases: new(true)})
	require.NoError(t, err)
	tester := main.adopt(forks[0])
	tester.exec(`CREATE DATABASE tests`)
	inTests := &site{Branch: tester.Branch, t: t, cluster: c, schema: tester.schema}
	inTests.Doors.Database = "tests"
	inTests.exec(`CREATE TABLE public.t AS SELECT 7`)
	finish := keepWriting(t, append(rollouts, tester))

	// The node that moves them dies in a shared copy. Its successor, or itself, dies again with their writers held, and after the decision.
	var deaths []func() bool
	for _, step := range []string{"mirror.copied", "rebase.merged", "rebase.decided"} {
		deaths = append(deaths, c.Arm(t, step, "kill"))
	}
	losePrimary()
	await(t, "the guest to be emptied", func() bool { return hostNamed(t, c, "guest").Branches == 0 })
	finish()
	tester.requireRows("notes", "(1,main) (2,main) (3,main)")
	inTests.conn = nil // it may have died with a node
	require.Equal(t, "7", inTests.exec(`TABLE public.t`))
	for _, died := range deaths {
		require.True(t, died())
	}
	require.Positive(t, hostNamed(t, c, "host1").Branches)
	require.Positive(t, hostNamed(t, c, "host2").Branches)
	require.Equal(t, "plain", rollouts[0].exec(`SELECT v FROM notes WHERE k = 1`))
	require.Equal(t, "2", rollouts[1].exec(`INSERT INTO own DEFAULT VALUES; SELECT count(*) FROM own`))
	require.Equal(t, "3003", rollouts[2].exec(`SELECT count(*) FROM notes`))
	main.conn = nil // it may have died with a node
	rollouts[4].land(main)
	require.Equal(t, rollouts[4].exec(listing("diary")), main.exec(listing("diary")))

	require.Contains(t, c.Tine(t, "host", "list"), "guest has failed over to the machine of host1")
	for range 3 {
		require.NotEqual(t, "guest", main.fork("").Host)
	}
	c.Tine(t, "host", "resume", "guest")
	await(t, "a fork on the guest", func() bool { return main.fork("").Host == "guest" })
}

func TestAClientOfALostMachineGoesWhereItsBranchHasAndKeepsItsFastPaths(t *testing.T) {
	t.Parallel()
	// Only its client can have the branch moved, and it waits however long that takes. Here the node goes before the primary, and the
	// client learns of that at once, so what other nodes have heard of the primary in between must not count.
	waits := []string{"TINE_WAIT_sweep=1h", "TINE_WAIT_move=1h", "TINE_WAIT_failover=1m", "TINE_WAIT_news=0s"}
	c := cluster.Start(t, cluster.Options{RowHosts: 2, Faults: true, Env: waits, Flags: quick})
	losePrimary, main := addGuest(t, c), newSite(t, c, notes)
	b := main.fork("guest")
	forks, err := c.Client.Branches(t.Context(), api.ForkRequest{Host: "guest", RealDatabases: new(true)})
	require.NoError(t, err)
	tester := main.adopt(forks[0])
	tester.exec(`CREATE DATABASE tests`)
	route, _, err := relay.RoutesTo(b.Doors)
	require.NoError(t, err)
	address, err := relay.New(t.Context()).Open(route)
	require.NoError(t, err)
	lost := c.Plan.NodeNames()[nodeWith(c, b.Doors.SQL[0])]
	b.Doors.SQL = []string{address}
	b.exec(`UPDATE notes SET v = 'own' WHERE k = 1`)

	c.Down(t, lost)
	losePrimary()
	await(t, "a write", func() bool { _, err := b.try(`UPDATE notes SET v = 'moved' WHERE k = 2`); return err == nil })
	moved := c.Branch(t, b.Name)
	require.NotEqual(t, "guest", moved.Host, "it was served before it had moved")

	// Only the door that is a branch's sole writer answers for it.
	c.Up(t, lost)
	usual := moved.Doors.SQL[0]
	before := answeredAt(t, c, usual)
	await(t, "its new host's door to answer a read itself", func() bool {
		b.conn = nil // a new connection does not go back to the first door
		for range 20 {
			require.Equal(t, "own", b.exec(`SELECT v FROM notes WHERE k = 1`))
			require.Equal(t, "moved", b.exec(`SELECT v FROM notes WHERE k = 2`))
		}
		return answeredAt(t, c, usual) > before
	})

	// No client waits for a real database to be copied. Its branch leaves once it has none.
	tester.conn = nil
	tester.exec(`DROP DATABASE tests`)
	require.Equal(t, "guest", tester.home())
	tester.exec(`CREATE DATABASE tests`)
	require.NotEqual(t, "guest", tester.home())
}

func nodeWith(c *cluster.Cluster, sqlDoor string) int {
	return slices.IndexFunc(c.Plan.Nodes, func(n node.Addresses) bool { return n.SQL == sqlDoor })
}

func answeredAt(t *testing.T, c *cluster.Cluster, sqlDoor string) int {
	one := &cluster.Cluster{Plan: c.Plan}
	one.Plan.Nodes = c.Plan.Nodes[nodeWith(c, sqlDoor):][:1]
	text := one.Metrics(t)
	return cluster.Sum(t, text, "tine_sql_recalled_total") + cluster.Sum(t, text, "tine_sql_composed_total")
}

func TestADrainLosesNoWriteWhenAServerDiesInASharedStep(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Nodes: 1, RowHosts: 2, Faults: true, Flags: quick})
	main := newSite(t, c, diary)
	var rollouts []*site
	for range 6 {
		rollouts = append(rollouts, main.fork("host1"))
	}
	finish := keepWriting(t, rollouts)
	from, to := "host1", "host2"
	for _, fault := range []struct {
		step   string
		source bool
	}{{"mirror.copied", false}, {"rebase.merged", true}, {"rebase.merged", false}} {
		await(t, "both hosts to be well", func() bool { return main.spreadsOver(2) })
		reached, release := c.StallAll(t, fault.step)
		var draining sync.WaitGroup
		request := api.EvacuateRequest{Name: from}
		for _, b := range rollouts {
			request.Branches = append(request.Branches, b.Name)
		}
		draining.Go(func() { _, _ = c.Client.EvacuateHost(t.Context(), request) })
		await(t, fault.step, reached)
		c.Kill(t, map[bool]string{true: from, false: to}[fault.source])
		release()
		draining.Wait()
		await(t, from+" to be left", func() bool {
			reply, err := c.Client.EvacuateHost(t.Context(), request)
			return err == nil && len(reply.Stay) == 0
		})
		from, to = to, from
	}
	finish()
}

func (s *site) spreadsOver(hosts int) bool {
	homes := map[string]bool{}
	for range hosts {
		homes[s.fork("").Host] = true
	}
	return len(homes) == hosts
}
