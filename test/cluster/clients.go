package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

// Branch opens a live branch.
func (c *Cluster) Branch(t testing.TB, name string) client.Branch {
	t.Helper()
	b, err := c.Client.Branch(t.Context(), name)
	require.NoError(t, err)
	return b
}

// Fork forks a branch, and discards the fork when the test ends. Row hosts take turns, so children seldom share their parent's.
func (c *Cluster) Fork(t testing.TB, from string) client.Branch {
	t.Helper()
	return c.branch(t, api.ForkRequest{From: from})
}

// Snapshot is Fork for a branch that cannot be written.
func (c *Cluster) Snapshot(t testing.TB, from string) client.Branch {
	t.Helper()
	return c.branch(t, api.ForkRequest{From: from, Snapshot: true})
}

func (c *Cluster) branch(t testing.TB, request api.ForkRequest) client.Branch {
	t.Helper()
	if hosts := int64(c.options.RowHosts); hosts > 0 {
		request.Host = fmt.Sprint("host", 1+c.forks.Add(1)%hosts)
	}
	forks, err := c.Client.Branches(t.Context(), request)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, c.Client.Discard(context.Background(), api.DiscardRequest{Branches: []string{forks[0].Name}}))
	})
	return forks[0]
}

// Merge merges a branch into its nearest live ancestor. A refusal does not fail the test.
func (c *Cluster) Merge(t testing.TB, name string) api.MergeReply {
	t.Helper()
	reply, err := c.Client.Merge(t.Context(), api.MergeRequest{Branch: name})
	require.NoError(t, err)
	return reply
}

// AwaitReclaim waits until no discarded branch awaits reclaim.
func (c *Cluster) AwaitReclaim(t testing.TB) (status api.Status) {
	t.Helper()
	await(t, "reclaim", func() bool {
		var err error
		status, err = c.Client.Status(t.Context())
		require.NoError(t, err)
		return status.Discarded == 0
	})
	return status
}

// AwaitPruning returns once reclaim has pruned up to an instant after the call. A
// horizon is read a round before it is committed, and pruned before the next is.
func (c *Cluster) AwaitPruning(t testing.TB) {
	t.Helper()
	horizons := map[uint64]bool{}
	await(t, "pruning", func() bool {
		time.Sleep(100 * time.Millisecond)
		status, err := c.Client.Status(t.Context())
		require.NoError(t, err)
		horizons[status.Horizon] = true
		return len(horizons) > 3
	})
}

// SQL connects to a branch until the test ends.
func SQL(t testing.TB, b client.Branch) *pgx.Conn {
	t.Helper()
	conn, err := pgx.Connect(t.Context(), b.FailoverDatabaseURL())
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

// S3 returns a client for a branch's bucket, b.Doors.Bucket.
func S3(b client.Branch) *s3.Client {
	return s3.NewFromConfig(aws.Config{
		Region:                     b.Doors.Region,
		BaseEndpoint:               aws.String(b.S3Endpoint()),
		Credentials:                credentials.NewStaticCredentialsProvider(b.Credentials.User, b.Credentials.Secret, ""),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
	})
}

// Env is the environment for a program that works in a branch, with no admin token.
func Env(b client.Branch) []string {
	return append(append(client.WithoutAdmin(os.Environ()), b.Env()...), "AWS_EC2_METADATA_DISABLED=true")
}

// AdminEnv is the environment for a program that manages the cluster.
func (c *Cluster) AdminEnv() []string {
	return append(os.Environ(),
		"TINE_URL="+c.Plan.URL(), "TINE_TOKEN="+c.Plan.Token, "TINE_DEV_DIR="+string(c.Dir), "AWS_EC2_METADATA_DISABLED=true")
}

// Command returns a tine command that is pointed at the cluster.
func (c *Cluster) Command(t testing.TB, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), c.Bin, args...)
	cmd.Env = c.AdminEnv()
	return cmd
}

// Result is what a command printed, and how it ended.
type Result struct {
	Stdout, Stderr string
	Status         int
}

// Run runs a command to its end. A status other than zero does not fail the test.
func Run(t testing.TB, cmd *exec.Cmd) Result {
	t.Helper()
	var stdout, stderr strings.Builder
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); !errors.As(err, new(*exec.ExitError)) {
		require.NoError(t, err)
	}
	return Result{stdout.String(), stderr.String(), cmd.ProcessState.ExitCode()}
}

// Tine runs a tine command that must succeed, and returns what it printed.
func (c *Cluster) Tine(t testing.TB, args ...string) string {
	t.Helper()
	result := Run(t, c.Command(t, args...))
	require.Zero(t, result.Status, "tine %q: %s%s", args, result.Stdout, result.Stderr)
	return result.Stdout
}
