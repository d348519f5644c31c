package branching_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/files/mount"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/test/cluster"
)

// forkWith is fork by the command, with more flags.
func (s *site) forkWith(flags ...string) *site {
	name := strings.TrimSpace(shared.Tine(s.t, append([]string{"fork", "--from", s.Name}, flags...)...))
	s.t.Cleanup(func() {
		require.NoError(s.t, shared.Client.Discard(context.Background(), api.DiscardRequest{Branches: []string{name}, Descendants: true}))
	})
	return open(s.t, s.area, shared.Branch(s.t, name))
}

// mountWith mounts the site's branch until the test ends.
func (s *site) mountWith(flags ...string) (dir string) {
	dir = s.t.TempDir()
	shared.Tine(s.t, append([]string{"mount", s.Name, dir}, flags...)...)
	s.t.Cleanup(func() { require.NoError(s.t, mount.Unmount(dir)) })
	return dir
}

func TestRacingForksStopAtATokensLimit(t *testing.T) {
	for flag, value := range map[string]string{"--max-branches": "7", "--max-bytes": "7.5MB"} {
		ctx, root := t.Context(), newSite(t).forkWith("--max-bytes", "1MB")
		secret := shared.Tine(t, "token", "create", "--can", "fork", "--under", root.Name, "--max-ttl", "1h", flag, value)
		var calls sync.WaitGroup
		var made atomic.Int32
		labels := map[string]string{"test": root.area}
		for node := range strings.SplitSeq(shared.Plan.URL(), ",") {
			agent, err := client.New(client.Config{URL: node, Token: strings.TrimSpace(secret)})
			require.NoError(t, err)
			for range 10 {
				calls.Go(func() {
					forks, err := agent.Branches(ctx, api.ForkRequest{From: root.Name, Labels: labels})
					if err != nil {
						assert.ErrorIs(t, err, client.ErrLimit)
						assert.ErrorContains(t, err, flag)
						return
					}
					made.Add(1)
					assert.NotZero(t, forks[0].Expires)
					assert.ErrorContains(t, agent.Renew(ctx, api.RenewRequest{Branches: []string{forks[0].Name}}), "--max-ttl")
				})
			}
		}
		calls.Wait()
		require.EqualValues(t, 7, made.Load())
		root.discard()
		left, err := shared.Client.ListAll(ctx, labels)
		require.NoError(t, err)
		require.Empty(t, left)
	}
}

// requireLimited writes far more than a MiB to each store, in small pieces and in large ones.
func (s *site) requireLimited() {
	t, ctx, name := s.t, s.t.Context(), rand.Text()
	large := make([]byte, 600<<10)
	require.NoError(t, s.files.WriteFile(ctx, s.path(name), large, 0o644))
	require.ErrorContains(t, s.files.WriteFile(ctx, s.path(name), large, 0o644), "--max-bytes")
	_, err := s.s3.PutObject(ctx, &s3.PutObjectInput{Bucket: &s.Doors.Bucket, Key: new(s.path(name)), Body: bytes.NewReader(large)})
	require.ErrorContains(t, err, "QuotaExceeded")

	insert := "INSERT INTO " + s.area + " VALUES ($1, $2)"
	err = nil
	for i := 0; err == nil; i++ {
		require.Less(t, i, 500, "no row was refused")
		_, err = s.sql.Exec(ctx, insert, fmt.Sprint(name, i), strings.Repeat("x", 32<<10))
	}
	require.ErrorContains(t, err, "53400")
	_, err = s.sql.Exec(ctx, insert, name, "too small to be sampled")
	require.ErrorContains(t, err, "53400")
}

func TestATokensBytesHoldThroughResetAndRebase(t *testing.T) {
	ctx, main := t.Context(), newSite(t)
	agent, _ := bearing(t, api.TokenRequest{Can: []string{"fork", "reset", "rebase"}, Limits: api.Limits{MaxBytes: 3 << 20}})
	_, err := agent.Fork(ctx, api.ForkRequest{})
	require.ErrorContains(t, err, "--max-bytes")
	forks, err := agent.Branches(ctx, api.ForkRequest{MaxBytes: 1 << 20})
	require.NoError(t, err)
	own := open(t, main.area, forks[0])
	own.requireLimited()
	_, err = agent.Rebase(ctx, api.RebaseRequest{Branch: own.Name})
	require.NoError(t, err)
	own.requireLimited()
	_, err = agent.Rebase(ctx, api.RebaseRequest{Branch: own.Name})
	require.ErrorIs(t, err, client.ErrLimit)

	first := shared.Snapshot(t, own.Name)
	for range 3 {
		_, err = agent.Reset(ctx, api.ResetRequest{Branch: own.Name, To: first.Name})
		require.NoError(t, err)
	}
	own.requireLimited()
	_, err = agent.Reset(ctx, api.ResetRequest{Branch: own.Name, To: shared.Snapshot(t, own.Name).Name})
	require.ErrorIs(t, err, client.ErrLimit, "the snapshot keeps what the branch wrote")
	_, err = agent.Reset(ctx, api.ResetRequest{Branch: main.fork().Name, To: first.Name})
	require.ErrorIs(t, err, client.ErrLimit, "that branch has no limit")

	shared.Tine(t, "discard", own.Name, "--descendants")
	_, err = agent.Fork(ctx, api.ForkRequest{MaxBytes: 3 << 20, TTLSeconds: 0.001})
	require.NoError(t, err)
}

func TestAFullBranchKeepsWhatItsLocalMountAccepted(t *testing.T) {
	own := newSite(t).forkWith("--max-bytes", "6MiB")
	file, err := os.Create(filepath.Join(own.mountWith("--local"), own.path("large")))
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	written := 0
	for err == nil && written < 16<<20 {
		var n int
		n, err = file.Write(make([]byte, 64<<10))
		written += n
	}
	require.ErrorIs(t, err, syscall.EDQUOT)
	require.InDelta(t, 6<<20, written, 128<<10)
	child := own.fork()
	require.EqualValues(t, 6<<20, child.MaxBytes)
	info, err := child.files.Stat(t.Context(), own.path("large"))
	require.NoError(t, err)
	require.EqualValues(t, written, info.Size())
}

func TestUploadsThatAreNeverCommittedAreBounded(t *testing.T) {
	ctx, own := t.Context(), newSite(t).forkWith("--max-bytes", "2MiB")
	dir, piece := own.mountWith("--local"), make([]byte, 1<<20)
	require.NoError(t, os.WriteFile(filepath.Join(dir, own.path("accepted")), piece[:100], 0o644))
	var err error
	for sent := 0; err == nil || !strings.Contains(err.Error(), "QuotaExceeded"); sent++ {
		require.Less(t, sent, 16, "no put was refused for its size: %v", err)
		_, err = own.s3.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &own.Doors.Bucket, Key: new(own.path("k")), Body: bytes.NewReader(piece), ContentMD5: new("AAAAAAAAAAAAAAAAAAAAAA=="),
		})
	}
	child := own.fork()
	_, err = child.files.Stat(ctx, own.path("accepted"))
	require.NoError(t, err)

	session := filewire.Open(child.Doors.File, child.Doors.TLS, child.Credentials.User, child.Credentials.Secret)
	for sent := 0; err == nil; sent++ {
		require.Less(t, sent, 32, "no contents were refused")
		_, err = filewire.Call(ctx, session, filewire.StoreCall, piece)
	}
	require.ErrorContains(t, err, "--max-bytes")
}

func TestTemporaryTablesAndDefinitionsCountAgainstMaxBytes(t *testing.T) {
	own := newSite(t).forkWith("--max-bytes", "1MiB")
	var err error
	for i := 0; err == nil && i < 8; i++ {
		_, err = own.sql.Exec(t.Context(), fmt.Sprintf("CREATE FUNCTION f%d() RETURNS text LANGUAGE sql AS $$SELECT '%s'$$", i, strings.Repeat("x", 270<<10)))
	}
	require.ErrorContains(t, err, "53400")
	_, err = own.fork().sql.Exec(t.Context(), "CREATE TEMP TABLE big AS SELECT repeat('x', 1000) FROM generate_series(1, 3000)")
	require.ErrorContains(t, err, "53400")
}

// An empty table takes over 32 kB, which stay until the branch goes, even if its transaction rolls back.
func TestEmptyTablesCountAgainstMaxBytes(t *testing.T) {
	for _, end := range []string{"COMMIT", "ROLLBACK"} {
		own := newSite(t).forkWith("--max-bytes", "1MiB")
		var err error
		made := 0
		for ; err == nil && made < 32; made++ {
			_, err = own.sql.Exec(t.Context(), fmt.Sprintf("BEGIN; CREATE TABLE t%d (id int PRIMARY KEY, v text); %s", made, end))
		}
		require.ErrorContains(t, err, "53400", end)
		require.Greater(t, made, 8, end)
	}
}

func TestAnIndexOnMainsTableCountsAgainstMaxBytes(t *testing.T) {
	trunk := newSite(t)
	trunk.exec("INSERT INTO %s SELECT n, md5(n::text) FROM generate_series(1, 30000) n")
	trunk.exec("ANALYZE %s")
	built := func() (bytes int64) {
		require.NoError(t, trunk.sql.QueryRow(t.Context(), `SELECT coalesce(sum(pg_total_relation_size(c.oid)), 0) FROM pg_class c, tine.tables t
			WHERE relation = $1::text::regclass AND relname ~ ('^side_index' || id || '_.*_entries$')`, trunk.area).Scan(&bytes))
		return bytes
	}
	const index, search = "CREATE INDEX ON %s (lower(v))", "SELECT k FROM %s WHERE lower(v) = $1"
	small, large := trunk.forkWith("--max-bytes", "1MiB"), trunk.forkWith("--max-bytes", "100MiB")
	small.exec(index)
	small.exec(search, rand.Text())
	require.Less(t, built(), int64(1<<20))
	large.exec(index)
	for began := time.Now(); built() < 1<<20; large.exec(search, rand.Text()) { // another test's build may have the turn
		require.Less(t, time.Since(began), 5*time.Minute, "the index of a branch that has room was not built")
	}
}

func TestLimitsThatCannotHoldAreRefused(t *testing.T) {
	for _, request := range []api.TokenRequest{
		{Can: []string{"merge"}, Limits: api.Limits{MaxBytes: 1}},
		{Can: []string{"revert"}, Limits: api.Limits{MaxBytes: 1}},
		{Can: []string{"open"}, Limits: api.Limits{MaxBytes: 1}},
		{Can: []string{"fork"}, Limits: api.Limits{MaxBytes: -1}},
		{Can: []string{"fork"}, Limits: api.Limits{MaxBranches: -1}},
		{Can: []string{"fork"}, Limits: api.Limits{MaxTTLSeconds: -1}},
	} {
		_, err := shared.Client.CreateToken(t.Context(), request)
		require.ErrorIs(t, err, client.ErrInvalid, "%+v", request)
	}
	for _, size := range []string{"", "0", "-1", "1G", "GB", "1e30", "999TB"} {
		require.Equal(t, 1, cluster.Run(t, shared.Command(t, "fork", "--max-bytes", size)).Status, size)
	}
}
