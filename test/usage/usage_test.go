// Package usage_test looks at rollouts as a trainer would, on a real cluster.
package usage_test

import (
	"bytes"
	"context"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

const patience, pause = 90 * time.Second, 50 * time.Millisecond

var shared *cluster.Cluster

func TestMain(m *testing.M) { cluster.Main(m, cluster.Options{RowHosts: 1}, &shared) }

func fork(t *testing.T, request api.ForkRequest) client.Branch {
	t.Helper()
	request.Labels = map[string]string{"test": t.Name()}
	reply, err := shared.Client.Fork(t.Context(), request)
	require.NoError(t, err)
	name := reply.Branches[0].Name
	t.Cleanup(func() { _ = shared.Client.Discard(context.Background(), api.DiscardRequest{Branches: []string{name}}) })
	return shared.Branch(t, name)
}

func usageOf(t *testing.T, c *client.Client, name string) api.BranchUsage {
	t.Helper()
	used, err := c.Usage(t.Context(), api.UsageRequest{Branch: name})
	require.NoError(t, err)
	return used
}

// awaitUsage returns the first whole sum that is as wanted. On a loaded machine a node can be late with its share.
func awaitUsage(t *testing.T, name, what string, wanted func(api.BranchUsage) bool) api.BranchUsage {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(pause) {
		used := usageOf(t, shared.Client, name)
		if len(used.Gaps) == 0 && wanted(used) {
			return used
		}
		require.True(t, time.Now().Before(deadline), "waited in vain for %s: %+v", what, used)
	}
}

func whole(t *testing.T, name string) api.BranchUsage {
	t.Helper()
	return awaitUsage(t, name, "every node's share", func(api.BranchUsage) bool { return true })
}

func top(t *testing.T, c *client.Client, by string, limit int) (names []string) {
	t.Helper()
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		reply, err := c.Top(t.Context(), api.TopRequest{By: by, Limit: limit, Labels: map[string]string{"test": t.Name()}})
		require.NoError(attempt, err)
		require.Empty(attempt, reply.Gaps)
		for _, u := range reply.Branches {
			names = append(names, u.Name)
		}
	}, patience, pause)
	return names
}

func exec(t *testing.T, conn *pgx.Conn, sql string) {
	t.Helper()
	_, err := conn.Exec(t.Context(), sql)
	assert.NoError(t, err, sql)
}

// refused runs something that a branch cannot do, and returns the code that its client is told.
func refused(t *testing.T, conn *pgx.Conn) (code string) {
	t.Helper()
	_, err := conn.Exec(t.Context(), "SELECT lo_creat(-1)")
	var refusal *pgconn.PgError
	require.ErrorAs(t, err, &refusal)
	_, code, found := strings.Cut(strings.TrimSuffix(refusal.Detail, "."), "Tine refusal ")
	require.True(t, found, "%#v", refusal)
	return code
}

func TestUsageIsSummedOverNodesAndDoors(t *testing.T) {
	t.Parallel()
	ctx, name, bystander := t.Context(), fork(t, api.ForkRequest{}).Name, fork(t, api.ForkRequest{})
	contents := bytes.Repeat([]byte("x"), 10_000)
	b := shared.Branch(t, name)
	var conns []*pgx.Conn
	for node := range 3 {
		b := b.Via(node)
		conns = append(conns, cluster.SQL(t, b))
		exec(t, conns[node], "SELECT pg_sleep(0.1), repeat('x', 10000)")
		_, err := conns[node].Exec(ctx, "SELECT 1 / 0")
		require.Error(t, err)

		files := client.OpenFiles(b.Doors, b.Credentials)
		require.NoError(t, files.WriteFile(ctx, "f", contents, 0o644))
		_, err = files.ReadFile(ctx, "f")
		require.NoError(t, err)
		_, err = files.ReadFile(ctx, "absent")
		require.ErrorIs(t, err, os.ErrNotExist)

		_, err = cluster.S3(b).PutObject(ctx, &s3.PutObjectInput{Bucket: &b.Doors.Bucket, Key: aws.String("k"), Body: bytes.NewReader(contents)})
		require.NoError(t, err)
		got, err := cluster.S3(b).GetObject(ctx, &s3.GetObjectInput{Bucket: &b.Doors.Bucket, Key: aws.String("k")})
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, got.Body)
		require.NoError(t, err)
	}
	used := whole(t, name)
	assert.True(t, used.Clean, "a program's own errors are not Tine's: %+v", used.Refusals)
	assert.Equal(t, "admin", used.Owner)
	assert.Equal(t, []int64{3, 3, 3 * 3}, []int64{int64(used.Connections), used.Logins, used.SQL.Requests})
	assert.Greater(t, used.SQL.Seconds, 0.3)
	assert.InDelta(t, 32_000, used.SQL.BytesOut, 2_000)
	assert.GreaterOrEqual(t, min(used.Files.BytesIn, used.Files.BytesOut), int64(30_000)) // its client repeats a call that a node is late with
	assert.Equal(t, []int64{6, 30_000, 30_000}, []int64{used.Objects.Requests, used.Objects.BytesIn, used.Objects.BytesOut})
	assert.WithinRange(t, used.LastUsed, used.Created, time.Now().Add(time.Millisecond))

	idle := awaitUsage(t, name, "idleness", func(u api.BranchUsage) bool { return len(u.Running) == 0 })
	assert.InDelta(t, idle.SQL.Seconds, whole(t, name).SQL.Seconds, 1e-9, "an idle connection takes no time")
	assert.Zero(t, whole(t, bystander.Name).Consumption)

	code := refused(t, conns[0])
	refused(t, conns[1])
	_, err := cluster.S3(b).PutBucketPolicy(ctx, &s3.PutBucketPolicyInput{Bucket: &b.Doors.Bucket, Policy: aws.String("{}")})
	require.ErrorContains(t, err, "NotImplemented")
	used = whole(t, name)
	assert.False(t, used.Clean)
	assert.Equal(t, []api.Refusal{
		{Door: "objects", Kind: api.RefusalUnsupported, Code: "NotImplemented", Count: 1},
		{Door: "sql", Kind: api.RefusalUnsupported, Code: code, Count: 2},
	}, slices.DeleteFunc(used.Refusals, func(r api.Refusal) bool { return r.Kind == api.RefusalRetried }))
	assert.Regexp(t, `(?s)Verdict +3 refusals.*`+code+` +sql +unsupported +2`, shared.Tine(t, "usage", name))
	assert.Regexp(t, name+` +admin .* 3 refusals\n$`, shared.Tine(t, "top", "--by", "refusals", "--label", "test="+t.Name()))

	for _, conn := range conns {
		require.NoError(t, conn.Close(ctx))
	}
	awaitUsage(t, name, "its connections to close", func(u api.BranchUsage) bool { return u.Connections == 0 })
}

func TestAWrongSecretCountsForNothing(t *testing.T) {
	t.Parallel()
	b := fork(t, api.ForkRequest{})
	b.Credentials.Secret = "mistyped"
	_, err := pgx.Connect(t.Context(), b.DatabaseURL())
	require.Error(t, err)
	_, err = cluster.S3(b).ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &b.Doors.Bucket})
	require.Error(t, err)
	_, err = client.OpenFiles(b.Doors, b.Credentials).Stat(t.Context(), "")
	require.Error(t, err)
	require.Zero(t, whole(t, b.Name).Consumption)
}

func TestTopRanksByTheSum(t *testing.T) {
	t.Parallel()
	spread := fork(t, api.ForkRequest{})
	for node := range 3 {
		local := fork(t, api.ForkRequest{})
		local.Doors = spread.Via(node).Doors
		for _, b := range []client.Branch{local, local, spread.Via(node)} {
			cluster.SQL(t, b)
		}
	}
	require.Equal(t, []string{spread.Name}, top(t, shared.Client, "connections", 1), "though it is first on no node")
	require.Len(t, top(t, shared.Client, "connections", 0), 4)
	_, err := shared.Client.Top(t.Context(), api.TopRequest{By: "size"})
	require.ErrorIs(t, err, client.ErrInvalid)
	_, err = shared.Client.Usage(t.Context(), api.UsageRequest{Branch: "absent"})
	require.ErrorIs(t, err, client.ErrNotFound)
}

func TestASlowStatementIsFoundWhileItRuns(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"forked", "real"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			b, quick := fork(t, api.ForkRequest{RealDatabases: new(true)}), fork(t, api.ForkRequest{})
			exec(t, cluster.SQL(t, quick), "SELECT 1")
			if kind == "real" {
				exec(t, cluster.SQL(t, b), "CREATE DATABASE own")
				b.Doors.Database = "own"
			}
			holder, waiter := cluster.SQL(t, b), cluster.SQL(t, b.Via(1))
			exec(t, holder, "BEGIN; SELECT pg_advisory_xact_lock(7301)")
			var waiting sync.WaitGroup
			waiting.Go(func() { exec(t, waiter, "SELECT 'hunter2' /* swordfish */, pg_advisory_xact_lock(7301)") })

			const shown = "SELECT ? , pg_advisory_xact_lock(?)"
			used := awaitUsage(t, b.Name, "a wait for a lock", func(u api.BranchUsage) bool { return u.LockSeconds >= 1.5 })
			require.Len(t, used.Running, 1)
			assert.Equal(t, []string{shown, "Lock"}, []string{used.Running[0].What, used.Running[0].WaitsFor})
			assert.NotZero(t, used.Running[0].ServerPID)
			assert.GreaterOrEqual(t, used.SQL.Seconds, used.Running[0].Seconds)
			assert.Equal(t, []string{b.Name}, top(t, shared.Client, "running", 0))

			exec(t, holder, "COMMIT")
			waiting.Wait()
			var logs string
			require.Eventually(t, func() bool {
				logs = ""
				for _, node := range shared.Plan.NodeNames() {
					text, _ := os.ReadFile(shared.Dir.Log(node))
					logs += string(text)
				}
				return strings.Contains(logs, `msg="slow request" branch=`+b.Name+` door=sql what="`+shown)
			}, patience, pause, "the statement is in no node's log")
			assert.NotRegexp(t, "hunter2|swordfish", logs)
		})
	}
}

func TestAWaitForABackendIsQueueing(t *testing.T) {
	t.Parallel()
	b := fork(t, api.ForkRequest{})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	for range 12 { // more than a branch may run at once
		conn := cluster.SQL(t, b)
		running.Go(func() {
			for ctx.Err() == nil {
				_, _ = conn.Exec(ctx, "SELECT pg_sleep(0.02)")
			}
		})
	}
	used := awaitUsage(t, b.Name, "time in the queue", func(u api.BranchUsage) bool { return u.SQL.QueuedSeconds > 0.1 })
	require.Less(t, used.SQL.QueuedSeconds, used.SQL.Seconds)
}

func TestUsageFollowsTheHandle(t *testing.T) {
	t.Parallel()
	b := fork(t, api.ForkRequest{})
	checkpoint := fork(t, api.ForkRequest{From: b.Name, Snapshot: true, AtHome: true})
	conn := cluster.SQL(t, b)
	use := func(times int64) {
		t.Helper()
		refused(t, conn)
		_, err := cluster.S3(b).PutObject(t.Context(), &s3.PutObjectInput{Bucket: &b.Doors.Bucket, Key: aws.String("k"), Body: strings.NewReader("x")})
		require.NoError(t, err)
		used := whole(t, b.Name)
		require.Equal(t, []int64{times, times}, []int64{used.Refused(), used.Objects.BytesIn})
		require.Equal(t, []string{b.Name}, top(t, shared.Client, "refusals", 0))
	}
	use(1)
	shared.Tine(t, "reset", b.Name, "--to", checkpoint.Name)
	use(2)
	shared.Tine(t, "rebase", b.Name)
	use(3)
	require.True(t, whole(t, fork(t, api.ForkRequest{From: b.Name}).Name).Clean, "a fork starts afresh")
}

func TestATokenSeesOnlyItsReach(t *testing.T) {
	t.Parallel()
	root, other := fork(t, api.ForkRequest{}), fork(t, api.ForkRequest{})
	token, err := shared.Client.CreateToken(t.Context(), api.TokenRequest{Can: []string{"fork"}, Under: root.Name})
	require.NoError(t, err)
	agent, err := client.New(client.Config{URL: "http://" + shared.Plan.Nodes[0].Control, Token: token.Secret})
	require.NoError(t, err)
	made, err := agent.Fork(t.Context(), api.ForkRequest{From: root.Name, Labels: root.Labels, TTLSeconds: 600})
	require.NoError(t, err)
	own := made.Branches[0].Name
	cluster.SQL(t, shared.Branch(t, own))
	cluster.SQL(t, other)

	require.Equal(t, token.Name, usageOf(t, agent, own).Owner)
	require.Equal(t, []string{own}, top(t, agent, "time", 0))
	for _, name := range []string{other.Name, "main"} {
		_, err := agent.Usage(t.Context(), api.UsageRequest{Branch: name})
		require.ErrorIs(t, err, client.ErrDenied)
	}
}

func TestAMissingShareIsNamed(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	b := c.Fork(t, "main")
	b.Doors.SQL = []string{c.Plan.Nodes[2].SQL}
	refused(t, cluster.SQL(t, b))
	lacks := func(reason string) {
		t.Helper()
		used := usageOf(t, c.Client, b.Name)
		require.Empty(t, used.Refusals)
		require.False(t, used.Clean)
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			assert.Regexp(attempt, `(?s)^These figures may be too low.*node3: `+reason+`.*Verdict +unknown`, c.Tine(t, "usage", b.Name))
			assert.Contains(attempt, c.Tine(t, "top"), "node3: "+reason, "though the branch is not listed")
		}, patience, pause)
	}
	c.Down(t, "node3")
	lacks("it does not answer")
	c.Up(t, "node3")
	lacks("it has stopped without handing over")
	later := c.Fork(t, "main")
	require.Eventually(t, func() bool { return usageOf(t, c.Client, later.Name).Clean }, patience, pause, "a later fork has lost nothing")
	c.Down(t, "node3")
	c.Tine(t, "cluster", "remove", "node3")
	lacks("it has been removed")
	require.False(t, usageOf(t, c.Client, later.Name).Clean)
}

func TestCountsOutlastARollingRestart(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	quiet, spoiled := c.Fork(t, "main"), c.Fork(t, "main")
	for _, node := range c.Plan.Nodes {
		quiet.Doors.SQL, spoiled.Doors.SQL = []string{node.SQL}, []string{node.SQL}
		refused(t, cluster.SQL(t, spoiled))
		require.NoError(t, cluster.SQL(t, quiet).Close(t.Context()))
	}
	require.Eventually(t, func() bool { u := usageOf(t, c.Client, quiet.Name); return u.Clean && u.Connections == 0 }, patience, pause)
	before := usageOf(t, c.Client, quiet.Name)
	check := func() {
		t.Helper()
		now := usageOf(t, c.Client, quiet.Name)
		require.True(t, now.Clean, "%+v", now)
		require.Equal(t, [2]int64{3, before.SQL.Requests}, [2]int64{now.Logins, now.SQL.Requests})
		now = usageOf(t, c.Client, spoiled.Name)
		require.True(t, slices.ContainsFunc(now.Refusals, func(r api.Refusal) bool { return r.Kind == api.RefusalUnsupported && r.Count == 3 }), "%+v", now)
	}
	for _, node := range c.Plan.NodeNames() {
		c.Hold(t, node)
		pid := c.PID(t, node)
		require.NoError(t, syscall.Kill(pid, syscall.SIGTERM))
		for running := true; running; {
			running = syscall.Kill(pid, 0) == nil
			check()
		}
		c.Up(t, node)
		c.Tine(t, "cluster", "wait")
		check()
	}
}
