package hosts_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
	"github.com/tinedb/tine/test/cluster"
)

func refuses(t *testing.T, c *cluster.Cluster, why string, args ...string) {
	t.Helper()
	result := cluster.Run(t, c.Command(t, args...))
	require.Equal(t, 1, result.Status, result.Stdout)
	require.Contains(t, result.Stderr, why)
}

func TestHostsComeAndGoUnderLoad(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Nodes: 2, Flags: quick})
	main := newSite(t, c, ledger)
	prepared := main.fork("")
	prepared.exec(`INSERT INTO ledger (note) VALUES ('prepared')`)
	l := startLoad(main, prepared)
	l.reaches("")

	first, second := postgrestest.Start(t), postgrestest.Start(t)
	refuses(t, c, "main's own database", "host", "add", "first", c.Plan.DatabaseURL())
	refuses(t, c, "not valid", "host", "add", "first", "postgres://[")
	refuses(t, c, "no synchronous standby", "host", "add", "first", first)
	c.Tine(t, "host", "add", "--no-standby", "first", first)
	require.Contains(t, c.Tine(t, "status"), "first has no synchronous standby")
	refuses(t, c, "another row host", "host", "add", "again", first+"&application_name=x")
	c.Tine(t, "host", "add", "--no-standby", "second", second)
	l.reaches("first")
	l.reaches("second")

	// A new URL must lead to the same database.
	kept := main.fork("first")
	kept.exec(`INSERT INTO ledger (note) VALUES ('kept')`)
	heir := kept.fork("second")
	refuses(t, c, "lacks cut marker", "host", "add", "first", second+"&application_name=x")

	require.NoError(t, c.Client.DrainHost(t.Context(), api.HostRequest{Name: "first"}))
	refuses(t, c, "draining", "fork", "--host", "first")
	await(t, "the host's rollouts to end", func() bool {
		reply, err := c.Client.Hosts(t.Context())
		return err == nil && reply.Hosts[0].Branches == 1
	})
	refuses(t, c, kept.Name, "host", "remove", "first")
	require.Equal(t, "1", heir.exec(`SELECT count(*) FROM ledger WHERE note = 'kept'`))
	for range 2 {
		require.NoError(t, c.Client.RemoveHost(t.Context(), api.HostRequest{RequestID: "once", Name: "first", Discard: true}))
	}
	refuses(t, c, "no row host is named", "host", "remove", "first")
	_, err := c.Client.Branch(t.Context(), heir.Name)
	require.Error(t, err)
	require.Equal(t, "public", ask(t, first, `SELECT string_agg(nspname, ' ') FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema)'`))
	require.NotContains(t, c.Tine(t, "host", "list"), "first")

	c.Tine(t, "host", "add", "--no-standby", "first", first)
	l.reaches("first")
	c.Tine(t, "host", "drain", "first")
	c.Tine(t, "host", "drain", "second")
	l.reaches("")
	l.finish()
}

func TestAHostThatIsDownHoldsUpOnlyItsOwn(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Nodes: 2, RowHosts: 2, Flags: quick})
	main := newSite(t, c, notes)
	parent := main.fork("host1")
	parent.exec(`UPDATE notes SET v = 'parent' WHERE k = 1`)
	child, doomed := parent.fork("host2"), parent.fork("host2")
	child.requireRows("notes", "(1,parent) (2,main) (3,main)")

	down := func() {
		c.Down(t, "host1")
		await(t, "the host to be passed over", func() bool {
			forks, err := c.Client.Branches(t.Context(), api.ForkRequest{Count: 2})
			return err == nil && forks[0].Host == "host2" && forks[1].Host == "host2"
		})
	}
	down()
	await(t, "the status to say so", func() bool { return strings.Contains(c.Tine(t, "status"), `row host "host1" does not answer`) })
	main.exec(`UPDATE notes SET v = 'later'`)
	other := main.fork("host2")
	other.exec(`INSERT INTO notes VALUES (4, 'other')`)
	other.land(main)
	other.discard()
	doomed.discard()
	c.AwaitReclaim(t)
	c.AwaitPruning(t)
	child.requireRows("notes", "(1,parent) (2,main) (3,main)")

	c.Up(t, "host1")
	parent.eventually("notes", "(1,parent) (2,main) (3,main)")
	main.fork("host1").eventually("notes", "(1,later) (2,later) (3,later) (4,other)")
	require.NoError(t, c.Client.AddHost(t.Context(), api.HostRequest{Name: "host1", URL: c.Plan.Databases()[1].URL() + "&application_name=moved"}))
	parent.eventually("notes", "(1,parent) (2,main) (3,main)")

	down()
	refuses(t, c, "--discard", "host", "remove", "host1", "--lost")
	c.Tine(t, "host", "remove", "host1", "--lost", "--discard")
	_, err := child.try(`TABLE notes`)
	require.ErrorContains(t, err, "discarded")
	require.Equal(t, "1", ask(t, c.Plan.DatabaseURL(), `SELECT count(*)::text FROM tine.followers`))
}

func TestARemovalWaitsToEmptyAHostUnlessItIsLost(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Nodes: 1, RowHosts: 2, Flags: quick})
	removals := make(chan error, 2)
	for _, name := range []string{"host1", "host2"} {
		c.Down(t, name)
		go func() { removals <- c.Client.RemoveHost(t.Context(), api.HostRequest{Name: name}) }()
	}
	await(t, "both to be severed", func() bool {
		reply, err := c.Client.Hosts(t.Context())
		require.Empty(t, removals)
		return err == nil && len(reply.Hosts) == 2 && reply.Hosts[0].State == "severed" && reply.Hosts[1].State == "severed"
	})
	c.Tine(t, "host", "remove", "host2", "--lost")
	require.NoError(t, <-removals)
	c.Up(t, "host1")
	require.NoError(t, <-removals)
	require.Equal(t, "0", ask(t, c.Plan.Databases()[1].URL(), `SELECT count(*)::text FROM pg_namespace WHERE nspname ~ '^tine'`))
}

func TestAHostSurvivesLosingItsPrimary(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Nodes: 1, RowHosts: 1, Failover: true, Flags: quick})
	main := newSite(t, c, notes)
	primary := c.HostPrimary(t, 1, 2)
	parent := main.fork("")
	parent.exec(`UPDATE notes SET v = 'parent' WHERE k = 1`)
	child := parent.fork("")
	child.exec(`UPDATE notes SET v = 'child' WHERE k = 2`)

	c.Down(t, primary)
	main.exec(`UPDATE notes SET v = 'later' WHERE k = 3`)
	child.eventually("notes", "(1,parent) (2,child) (3,main)")
	child.land(parent)
	parent.land(main)
	main.fork("host1").eventually("notes", "(1,parent) (2,child) (3,later)")
}

func TestASnapshotIsForkedOnEveryHostWhileMainIsDown(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Nodes: 2, RowHosts: 2, Flags: quick})
	prepared := newSite(t, c, notes).fork("host1")
	prepared.exec(`UPDATE notes SET v = 'prepared' WHERE k = 1`)
	start := prepared.adopt(c.Snapshot(t, prepared.Name))
	prepared.fork("host2").requireRows("notes", "(1,prepared) (2,main) (3,main)")
	_, err := c.Client.Branches(t.Context(), api.ForkRequest{}) // a cut that the hosts may not have pulled
	require.NoError(t, err)

	c.Down(t, "postgres")
	defer c.Up(t, "postgres")
	for _, host := range []string{"host1", "host2"} {
		rollout := start.fork(host)
		rollout.exec(`UPDATE notes SET v = 'mine' WHERE k = 2`)
		rollout.requireRows("notes", "(1,prepared) (2,mine) (3,main)")
	}
}
