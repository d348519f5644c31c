// Package cli_test runs the tine program against a real cluster.
package cli_test

import (
	"encoding/json"
	"os/exec"
	"strings"
	"testing"

	"github.com/lib/pq"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

var shared *cluster.Cluster

func TestMain(m *testing.M) { cluster.Main(m, cluster.Options{}, &shared) }

func tine(t *testing.T, args ...string) cluster.Result {
	t.Helper()
	return cluster.Run(t, shared.Command(t, args...))
}

func asJSON[T any](t *testing.T, args ...string) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(shared.Tine(t, append(args, "--json")...)), &value))
	return value
}

// shell runs a script with tine on PATH and the admin token, and returns what it printed.
func shell(t *testing.T, script string) string {
	t.Helper()
	cmd := exec.Command("bash", "-euc", `PATH=${0%/*}:$PATH; `+script, shared.Bin)
	cmd.Env = shared.AdminEnv()
	result := cluster.Run(t, cmd)
	require.Zero(t, result.Status, result.Stderr)
	return result.Stdout
}

func labelled(t *testing.T, label string) (names []string) {
	t.Helper()
	for _, b := range asJSON[api.ListReply](t, "list", "--label", label).Branches {
		names = append(names, b.Name)
	}
	return names
}

func TestForkListAndDiscard(t *testing.T) {
	const label = `team=red, "blue"=x`
	require.Equal(t, "größe-1\ngröße-2\n", shared.Tine(t, "fork", "größe", "--count", "2", "--label", label, "--ttl", "1h"))
	child := strings.TrimSpace(shared.Tine(t, "snapshot", "--from", "größe-1", "--label", label))
	require.Equal(t, []string{"größe-1", "größe-2", child}, labelled(t, label))
	require.Regexp(t, `größe-2 +branch +main +1 +\S+ +(1h0m|59m)\S+ +team=red, "blue"=x`, shared.Tine(t, "list"))

	shared.Tine(t, "renew", "größe-2", "--ttl", "0")
	require.Zero(t, shared.Branch(t, "größe-2").Expires)

	for range 2 {
		require.Empty(t, shared.Tine(t, "discard", "größe-1", "größe-2"))
	}
	require.Equal(t, []string{child}, labelled(t, label))
	require.True(t, shared.Branch(t, child).Snapshot)
	shared.Tine(t, "discard", child)
}

func TestRequestIDRepeatsTheFirstOutcome(t *testing.T) {
	args := []string{"fork", "--request-id", t.Name(), "--label", "test=once"}
	first := shared.Tine(t, args...)
	require.Equal(t, first, shared.Tine(t, args...))
	require.Equal(t, strings.Fields(first), labelled(t, "test=once"))
}

func TestEnvPointsPsqlAtTheBranch(t *testing.T) {
	out := shell(t, `
		(eval "$(tine env main)"; psql -Xqc "CREATE TABLE env_test AS SELECT 1 AS n")
		eval "$(tine env "$(tine fork)")"
		psql -Xqc "UPDATE env_test SET n = 2"
		psql -XAtc "SELECT n FROM env_test" "$DATABASE_URL"
		eval "$(tine env main)"
		psql -XAtc "SELECT n FROM env_test"`)
	require.Equal(t, "2\n1\n", out)

	variables := asJSON[map[string]string](t, "env", "main")
	for _, name := range strings.Fields("PGHOST PGPORT PGUSER PGPASSWORD PGDATABASE DATABASE_URL AWS_ENDPOINT_URL AWS_REGION AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY TINE_BUCKET") {
		require.NotEmpty(t, variables[name], name)
	}
	require.NotContains(t, shared.Tine(t, "env", "main"), shared.Plan.Token)
}

func TestInheritedSettingsNeverLeadToMain(t *testing.T) {
	out := shell(t, `
		fork=$(tine fork) services=$(mktemp)
		trap 'rm "$services"' EXIT
		eval "$(tine env main)"
		main=$PGUSER
		printf '[real]\nhost=%s\nport=%s\nuser=%s\npassword=%s\n' "$PGHOST" "$PGPORT" "$PGUSER" "$PGPASSWORD" >"$services"
		export PGSERVICEFILE=$services PGSERVICE=real PGHOSTADDR=hush TINE_HOST_DATABASE=hush TINE_LATER_SETTING=hush PGPASSFILE=hush
		(eval "$(tine env "$fork")"; psql -XAtc '\echo :USER' | grep -cvx "$main")
		tine run "$fork" -- env | grep -c hush || true`)
	require.Equal(t, "1\n0\n", out)
}

func TestEnvironmentSuitsLibPQ(t *testing.T) {
	for name, value := range asJSON[map[string]string](t, "env", shared.Fork(t, "main").Name) {
		require.NotContains(t, []string{"PGHOSTADDR", "PGSERVICE", "PGSERVICEFILE", "PGSYSCONFDIR"}, name, "lib/pq 1.10 panics on it")
		if strings.HasPrefix(name, "PG") {
			t.Setenv(name, value)
		}
	}
	connector, err := pq.NewConnector("")
	require.NoError(t, err)
	conn, err := connector.Connect(t.Context())
	require.NoError(t, err)
	require.NoError(t, conn.Close())
}

func TestBadInputIsRefusedAndChangesNothing(t *testing.T) {
	taken := shared.Fork(t, "main").Name
	before := asJSON[api.ListReply](t, "list")
	for _, c := range []struct {
		want string
		args []string
	}{
		{"unknown command", []string{"frok"}},
		{"see 'tine fork --help'", []string{"fork", "--form", "main"}},
		{"an argument is empty", []string{"fork", ""}},
		{"name a branch", []string{"merge", taken, "--into", ""}},
		{"unexpected argument", []string{"fork", "a", "b"}},
		{"missing argument", []string{"discard"}},
		{"use 1 or more", []string{"fork", "--count", "0"}},
		{"at most", []string{"fork", "--count", "1000000"}},
		{"such as 90s", []string{"fork", "--ttl", "15"}},
		{"KEY=VALUE", []string{"fork", "--label", "red"}},
		{"cannot name a branch", []string{"fork", "two words"}},
		{taken, []string{"fork", taken}},
		{"nowhere", []string{"fork", "--from", "nowhere"}},
		{"nowhere", []string{"env", "nowhere"}},
		{"nowhere", []string{"diff", "nowhere"}},
		{"nowhere", []string{"merge", "nowhere"}},
		{"on both sides", []string{"merge", taken, "--into", taken}},
		{"rows:TABLE", []string{"merge", taken, "--exclude", "build/"}},
		{"main", []string{"discard", taken, "main"}},
		{"--dir", []string{"dev"}},
		{"already running", []string{"dev", "--dir", string(shared.Dir)}},
		{"N/OF", []string{"bench", "--part", "3/2"}},
		{"number of rows", []string{"bench", "--rows", "10"}},
	} {
		result := tine(t, c.args...)
		require.Equal(t, 1, result.Status, c.args)
		require.Contains(t, result.Stderr, c.want, c.args)
		if c.args[0] == "env" {
			require.Regexp(t, `^false #.*\n$`, result.Stdout, "what eval is given")
		} else {
			require.Empty(t, result.Stdout, c.args)
		}
	}
	require.Len(t, asJSON[api.ListReply](t, "list").Branches, len(before.Branches))
}

func TestWrongOrMissingToken(t *testing.T) {
	for _, env := range [][]string{client.WithoutAdmin(shared.AdminEnv()), append(shared.AdminEnv(), "TINE_TOKEN=wrong")} {
		cmd := shared.Command(t, "list")
		cmd.Env = env
		result := cluster.Run(t, cmd)
		require.Equal(t, 1, result.Status)
		require.Contains(t, result.Stderr, "TINE_TOKEN")
	}
}

func TestStatus(t *testing.T) {
	status := asJSON[api.Status](t, "status")
	require.Len(t, status.Nodes, 3)
	require.Len(t, status.Stores, 3)
	require.Regexp(t, `(?s)node1 .*node3 .*rows .*files .*objects .*awaiting reclaim`, shared.Tine(t, "status"))
}

func TestCompletion(t *testing.T) {
	shared.Tine(t, "fork", "complete-me")
	require.Equal(t, "complete-me\n:4\n", shared.Tine(t, "__complete", "merge", "complete-"))
	require.Equal(t, "complete-me\n:4\n", shared.Tine(t, "__complete", "fork", "--from", "complete-"))
	require.Contains(t, shell(t, `source <(tine completion bash); complete -p tine`), "__start_tine")
}

func TestControlAPIFromCurl(t *testing.T) {
	out := shell(t, `
		post() { curl -s --noproxy '*' -w '%{http_code}\n' -H "Authorization: Bearer $TINE_TOKEN" "${TINE_URL%%,*}/v1/$1" -d "$2"; }
		post fork '{"name": "by-curl"}'
		post merge '{"branch": "by-curl", "dryrun": true}'
		post fork '{"count": "two"}'
		post discard '{"branches": ["by-curl"]}'
		post open '{"branch": "by-curl"}'
		TINE_TOKEN=wrong post list ''`)
	require.Regexp(t, `(?s)^{"branches":\[{"name":"by-curl".*\n200\n.*dryrun.*\n400\n.*count.*\n400\n{}\n200\n.*"not_found".*\n404\n.*"denied".*\n401\n$`, out)
}
