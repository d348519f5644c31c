package operate_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/door/relay"
	"github.com/tinedb/tine/internal/node"
	"github.com/tinedb/tine/test/cluster"
)

// The clients have one address each, and no timeout.
func TestRelayedClientsLeaveAFrozenNode(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.createNotes()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	forks, err := s.Branches(ctx, api.ForkRequest{})
	require.NoError(t, err)
	b := forks[0]
	first := slices.IndexFunc(s.addresses, func(a node.Addresses) bool { return a.SQL == b.Doors.SQL[0] })

	authority, err := os.ReadFile(os.Getenv("SSL_CERT_FILE"))
	require.NoError(t, err)
	local := relay.New(t.Context())
	for kind, doors := range map[relay.Kind]*[]string{relay.SQL: &b.Doors.SQL, relay.S3: &b.Doors.S3} {
		address, err := local.Open(relay.Route{Kind: kind, Doors: *doors, TLS: true, Authority: authority})
		require.NoError(t, err)
		*doors = []string{address}
	}
	b.Doors.TLS = false
	conn, objects := cluster.SQL(t, b), cluster.S3(b)
	_, err = conn.Exec(ctx, `INSERT INTO notes DEFAULT VALUES`)
	require.NoError(t, err)
	large := bytes.Repeat([]byte("large "), 1<<20)
	_, err = objects.PutObject(ctx, &s3.PutObjectInput{Bucket: &b.Doors.Bucket, Key: new("key"), Body: bytes.NewReader(large)})
	require.NoError(t, err)

	require.NoError(t, syscall.Kill(s.running[first].PID(), syscall.SIGSTOP))
	// The signal stops one thread, which then stops the others. Until it has, they can still answer.
	require.NoError(t, unix.Waitid(unix.P_PID, s.running[first].PID(), new(unix.Siginfo), unix.WSTOPPED|unix.WNOWAIT, nil))
	_, err = conn.Exec(ctx, `SELECT`)
	require.Error(t, err)
	require.NoError(t, ctx.Err(), "the statement hung")
	var notes int
	require.NoError(t, cluster.SQL(t, b).QueryRow(ctx, `SELECT count(*) FROM notes`).Scan(&notes))
	require.Equal(t, 1, notes)
	object, err := objects.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.Doors.Bucket, Key: new("key")},
		func(o *s3.Options) { o.Retryer = retry.NewStandard() })
	require.NoError(t, err)
	got, err := io.ReadAll(object.Body)
	require.NoError(t, err)
	require.True(t, bytes.Equal(large, got))
}

func TestTheGoClientsRelayLeavesAFrozenNode(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	forks, err := s.Branches(ctx, api.ForkRequest{})
	require.NoError(t, err)
	near, err := forks[0].Relay(t.Context())
	require.NoError(t, err)
	require.Contains(t, near.Env, "AWS_ENDPOINT_URL="+near.S3Endpoint)
	conn, err := pgx.Connect(ctx, near.DatabaseURL)
	require.NoError(t, err)

	first := s.running[slices.IndexFunc(s.addresses, func(a node.Addresses) bool { return a.SQL == forks[0].Doors.SQL[0] })].PID()
	require.NoError(t, syscall.Kill(first, syscall.SIGSTOP))
	require.NoError(t, unix.Waitid(unix.P_PID, first, new(unix.Siginfo), unix.WSTOPPED|unix.WNOWAIT, nil))
	require.Error(t, conn.Ping(ctx))
	require.NoError(t, ctx.Err(), "the statement hung")
	conn, err = pgx.Connect(ctx, near.DatabaseURL)
	require.NoError(t, err)
	require.NoError(t, errors.Join(conn.Ping(ctx), conn.Close(ctx)))
}

func TestEnvStartsTheRelay(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.createNotes()
	s.tine("fork", "try")
	// In a namespace of process ids, the relay ends with the script.
	script := `eval "$("$0" env --doors relayed try)"; unset TINE_TOKEN
		case $AWS_ENDPOINT_URL,$PGSSLMODE in http://127.0.0.1:1????,disable) ;; *) exit 9;; esac
		PGSSLMODE=prefer psql -XqAtc 'INSERT INTO notes DEFAULT VALUES RETURNING id'
		eval "$("$0" env --doors direct try)"
		echo $PGSSLMODE; psql -XAtc 'SELECT count(*) FROM notes'`
	result := s.tryProgram("unshare", "--pid", "--fork", "--kill-child", "sh", "-ec", script, s.bin)
	require.Zero(t, result.Status, result.Stderr)
	require.Equal(t, []string{"1", "verify-full", "1"}, strings.Fields(result.Stdout))
}
