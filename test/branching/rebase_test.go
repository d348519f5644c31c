package branching_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/test/cluster"
)

func (s *site) rebase(request api.RebaseRequest) api.MergeReply {
	s.t.Helper()
	request.Branch = s.Name
	reply, err := shared.Client.Rebase(s.t.Context(), request)
	require.NoError(s.t, err)
	return reply
}

func TestARebaseCarriesOnlyWhatMainLacks(t *testing.T) {
	ctx, main := t.Context(), newSite(t)
	parent := main.fork()
	parent.set("parent", "unlanded")
	b := parent.fork()
	parent.discard()
	b.set("own", "first")
	b.exec("ALTER TABLE %s ADD extra int")
	b.exec("CREATE DATABASE %s")
	other := b.Branch
	other.Doors.Database = b.area
	inOther := cluster.SQL(t, other)
	_, err := inOther.Exec(ctx, "CREATE TABLE t AS SELECT 7 AS n")
	require.NoError(t, err)
	checkpoint := b.checkpoint()
	main.set("main", "news")

	require.False(t, b.rebase(api.RebaseRequest{DryRun: true}).Landed)
	require.Equal(t, checkpoint.read(), b.read())
	request := api.RebaseRequest{RequestID: rand.Text()}
	reply := b.rebase(request)
	require.True(t, reply.Landed)
	require.Equal(t, 2, reply.Counts[branch.Rows])
	want := everywhere("parent", "unlanded", "own", "first", "main", "news")
	require.Equal(t, want, b.read())
	b.exec("SELECT extra FROM %s")
	require.Equal(t, 7, scalar[int](t, inOther, "TABLE t"))
	require.Equal(t, 7, scalar[int](t, cluster.SQL(t, other), "TABLE t"))
	_, err = inOther.Exec(ctx, "CREATE DATABASE another")
	require.NoError(t, err)
	main.set("main", "later")
	require.Equal(t, reply, b.rebase(request))
	require.Equal(t, want, b.read())

	b.mustLand(main)
	require.Equal(t, fmt.Sprintf("rebased %s onto main, with 0 rows, 0 files, 0 objects\n", b.Name), shared.Tine(t, "rebase", b.Name))
	b.set("own", "second")
	require.Equal(t, "main", b.merge(api.MergeRequest{}).Into)
	require.Equal(t, everywhere("parent", "unlanded", "own", "second", "main", "later"), main.read())
	log, err := shared.Client.Log(ctx, api.LogRequest{Branch: b.Name})
	require.NoError(t, err)
	require.Len(t, log.Merges, 2)
	require.Equal(t, reply.Counts, log.Merges[1].Counts)

	b.reset(checkpoint)
	require.Equal(t, checkpoint.read(), b.read())
}

func TestARebaseWithAConflictChangesNothing(t *testing.T) {
	ctx, main := t.Context(), newSite(t)
	b := main.fork()
	b.set("k", "ours")
	main.set("k", "theirs")
	main.set("news", "main")
	reader := cluster.SQL(t, b.Branch)
	_, err := reader.Exec(ctx, "BEGIN; TABLE "+b.area)
	require.NoError(t, err)

	refused := b.rebase(api.RebaseRequest{})
	require.Len(t, refused.Conflicts, 3)
	require.Equal(t, 3, cluster.Run(t, shared.Command(t, "rebase", b.Name)).Status)
	b.set("more", "ours")
	require.Equal(t, everywhere("k", "ours", "more", "ours"), b.read())
	require.Equal(t, 2, scalar[int](t, reader, "SELECT count(*) FROM "+b.area))

	var choices []api.Choice
	for _, conflict := range refused.Conflicts {
		choices = append(choices, api.Choice{Conflict: conflict.ID, Take: branch.Ours})
	}
	require.True(t, b.rebase(api.RebaseRequest{Choices: choices}).Landed)
	b.mustLand(main)
	require.Equal(t, everywhere("k", "ours", "more", "ours", "news", "main"), main.read())
}

func TestWhatARebaseRefuses(t *testing.T) {
	ctx, main := t.Context(), newSite(t)
	b := main.fork()
	b.set("k", "v")
	rebase := func(c *client.Client, name string) error {
		_, err := c.Rebase(ctx, api.RebaseRequest{Branch: name})
		return err
	}
	require.ErrorIs(t, rebase(shared.Client, "main"), client.ErrInvalid)
	require.ErrorIs(t, rebase(shared.Client, "missing"), client.ErrNotFound)
	require.ErrorIs(t, rebase(shared.Client, b.checkpoint().Name), client.ErrReadOnly)
	agent, _ := bearing(t, api.TokenRequest{Can: []string{"rebase"}, Under: b.Name})
	require.ErrorIs(t, rebase(agent, b.Name), client.ErrDenied)
	merger, _ := bearing(t, api.TokenRequest{Can: []string{"fork", "merge", "reset"}})
	require.ErrorIs(t, rebase(merger, b.Name), client.ErrDenied)
	trainer, _ := bearing(t, api.TokenRequest{Can: []string{"rebase"}})
	require.NoError(t, rebase(trainer, b.Name))

	upload, err := b.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &b.Doors.Bucket, Key: new("parts")})
	require.NoError(t, err)
	require.ErrorContains(t, rebase(trainer, b.Name), "multipart")
	_, err = b.s3.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId})
	require.NoError(t, err)

	b.exec("BEGIN; UPDATE %s SET v = v")
	require.ErrorContains(t, rebase(trainer, b.Name), "stayed open")
	b.exec("COMMIT; TABLE %s")

	require.True(t, b.merge(api.MergeRequest{Exclude: []api.Exclusion{{Store: branch.Files, Name: b.path("k")}}}).Landed)
	require.ErrorContains(t, rebase(trainer, b.Name), "--drop-left-out")
	require.Equal(t, everywhere("k", "v"), b.read())
	require.True(t, b.rebase(api.RebaseRequest{DropLeftOut: true}).Landed)
	require.Equal(t, main.read(), b.read())
}

func TestRebasesLoseNoWrite(t *testing.T) {
	main := newSite(t)
	b := main.fork()
	var done atomic.Bool
	var writers sync.WaitGroup
	var acknowledged sync.Map
	for node := range 2 {
		for _, store := range stores {
			writer := open(t, b.area, b.Via(node))
			writers.Go(func() {
				for i := 0; !done.Load(); i++ {
					at := place{store, fmt.Sprint(node, "-", i)}
					writer.put(at, "written")
					acknowledged.Store(at, nil)
					time.Sleep(5 * time.Millisecond)
				}
			})
		}
	}
	for i := range 8 {
		main.set("main", fmt.Sprint(i))
		require.True(t, b.rebase(api.RebaseRequest{}).Landed)
		time.Sleep(50 * time.Millisecond)
	}
	done.Store(true)
	writers.Wait()
	want := everywhere("main", "7")
	for at := range acknowledged.Range {
		want[at.(place)] = "written"
	}
	require.Equal(t, want, b.read())
}

// stalledBody has the branch rebased once the door has asked for it.
type stalledBody struct {
	io.Reader
	rebase func()
}

func (b stalledBody) Read(p []byte) (int, error) {
	b.rebase()
	return b.Reader.Read(p)
}

type doFunc func(*http.Request) (*http.Response, error)

func (do doFunc) Do(r *http.Request) (*http.Response, error) { return do(r) }

func TestRebasesDoNotUseUpAnSDKsAttempts(t *testing.T) {
	b := newSite(t).fork()
	patient := &http.Client{Transport: &http.Transport{ExpectContinueTimeout: time.Minute, DisableKeepAlives: true}}
	b.s3 = s3.New(b.s3.Options(), func(o *s3.Options) {
		o.Retryer = retry.AddWithMaxBackoffDelay(retry.NewStandard(), time.Millisecond)
		o.HTTPClient = doFunc(func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodPut {
				r.Header.Set("Expect", "100-continue")
				r.Body = io.NopCloser(stalledBody{r.Body, sync.OnceFunc(func() { b.rebase(api.RebaseRequest{}) })})
			}
			return patient.Do(r)
		})
	})
	b.put(place{branch.Objects, "k"}, "v")
	require.Equal(t, contents{{branch.Objects, "k"}: "v"}, b.read())
}

func TestARebaseOutlivesItsCoordinator(t *testing.T) {
	for step, decided := range map[string]bool{"begun": false, "held": false, "merged": false, "decided": true} {
		main := newSite(t)
		fork := shared.Fork(t, main.Name)
		// A write that the dying node took could not be repeated across the move.
		fork.Doors.File = slices.DeleteFunc(fork.Doors.File, func(door string) bool { return door == shared.Plan.Nodes[0].File })
		b := elsewhere(main, fork)
		b.set("own", "v")
		main.set("main", "v")
		direct, err := client.New(client.Config{URL: "http://" + shared.Plan.Nodes[0].Control, Token: shared.Plan.Token})
		require.NoError(t, err)
		shared.Hold(t, coordinator)
		reached := shared.Arm(t, "rebase."+step, "kill")
		ctx, abandon := context.WithCancel(t.Context())
		request := api.RebaseRequest{RequestID: rand.Text(), Branch: b.Name}
		go func() { _, _ = direct.Rebase(ctx, request) }()
		require.Eventually(t, reached, time.Minute, time.Millisecond)
		abandon()

		b.set("after", "v")
		require.Len(t, b.read(), map[bool]int{false: 6, true: 9}[decided], step)
		shared.Up(t, coordinator)
		require.True(t, b.rebase(request).Landed)
		require.Equal(t, everywhere("own", "v", "main", "v", "after", "v"), b.read())
	}
}

// The caller hangs up once the branch has landed in its heir. That merge is no outcome of the rebase, which a repeat must make.
func TestARebaseThatIsCutOffAfterItsMergeIsMadeByItsRepeat(t *testing.T) {
	main := newSite(t)
	main.put(place{branch.Files, "old"}, "v")
	b, dir := main.fork(), t.TempDir()
	shared.Tine(t, "checkout", b.Name, dir, "--path", b.area) // whose commit gives the rebase more to write after its merge
	require.NoError(t, os.Chmod(dir+"/old", 0o700))
	shared.Tine(t, "sync", dir)
	main.put(place{branch.Rows, "news"}, "v")
	request := api.RebaseRequest{Branch: b.Name, RequestID: b.Name}
	reached, release := shared.Stall(t, "rebase.landed")
	ctx, hangUp := context.WithCancel(t.Context())
	var rebasing sync.WaitGroup
	rebasing.Go(func() { _, _ = shared.Client.Rebase(ctx, request) })
	require.Eventually(t, reached, time.Minute, time.Millisecond)
	hangUp()
	rebasing.Wait()
	want := main.read() // by when the node has noticed
	release()
	require.True(t, b.rebase(request).Landed)
	require.Equal(t, want, b.read())
}

// The server ends the transaction that holds the branch's writers, and one of them commits after the cut.
func TestARebaseThatLosesItsLockStartsAgain(t *testing.T) {
	main := newSite(t)
	b := main.fork()
	reached, release := shared.Stall(t, "rebase.merged")
	var rebasing sync.WaitGroup
	rebasing.Go(func() { require.True(t, b.rebase(api.RebaseRequest{}).Landed) })
	require.Eventually(t, reached, time.Minute, time.Millisecond)
	if b.Host == "" { // or the lock is on a row host, and the write only waits
		require.Equal(t, 1, scalar[int](t, main.sql, `SELECT count(pg_catalog.pg_terminate_backend(pid)) FROM pg_locks
			WHERE locktype = 'advisory' AND mode = 'ExclusiveLock' AND classid::int8 << 32 | objid::int8 = tine.lock_key(`+fmt.Sprint(b.ID)+`)`))
	} else {
		release()
	}
	b.put(place{branch.Rows, "late"}, "v")
	release()
	rebasing.Wait()
	require.Equal(t, contents{{branch.Rows, "late"}: "v"}, b.read())
}

func TestCallsThatRaceARebaseGoOn(t *testing.T) {
	ctx, b := t.Context(), newSite(t).fork()
	b.set("k", "v")
	writer, child := cluster.SQL(t, b.Branch), b.fork()
	merge := func(request api.MergeRequest) func(int) error {
		return func(int) error {
			if _, err := shared.Client.Merge(ctx, request); !errors.Is(err, client.ErrOvertaken) {
				return err
			}
			return nil
		}
	}
	var done atomic.Bool
	var callers sync.WaitGroup
	defer callers.Wait()
	defer done.Store(true)
	for _, call := range []func(int) error{
		func(i int) error { // pgx prepares each new statement by itself
			return b.sql.QueryRow(ctx, fmt.Sprintf("SELECT v AS v%d FROM %s WHERE k = $1", i, b.area), "k").Scan(new(string))
		},
		func(i int) error {
			_, err := writer.Exec(ctx, "INSERT INTO "+b.area+" VALUES ($1, 'v')", fmt.Sprint(i))
			return err
		},
		merge(api.MergeRequest{Branch: b.Name, Into: child.Name}),
		merge(api.MergeRequest{Branch: child.Name, Into: b.Name, DryRun: true}),
		func(int) error {
			_, err := shared.Client.Diff(ctx, api.DiffRequest{Branch: b.Name})
			return err
		},
		func(int) error {
			forks, err := shared.Client.Branches(ctx, api.ForkRequest{From: b.Name})
			if err != nil {
				return err
			}
			return shared.Client.Discard(ctx, api.DiscardRequest{Branches: []string{forks[0].Name}})
		},
	} {
		callers.Go(func() {
			for i := 0; !done.Load(); i++ {
				if !assert.NoError(t, call(i)) {
					return
				}
			}
		})
	}
	for range 20 {
		_, err := shared.Client.Rebase(ctx, api.RebaseRequest{Branch: b.Name})
		require.NoError(t, err)
	}
}

func TestARevertBarsOnlyTheRebaseOfItsOwnWork(t *testing.T) {
	ctx, main := t.Context(), newSite(t)
	author := main.fork()
	author.set("reverted", "v")
	child := author.fork()
	kept := api.MergeRequest{Into: main.Name, KeepSeconds: anHour} // or reclaim could come before the revert
	landed := author.merge(kept)
	author.rebase(api.RebaseRequest{})
	bystander := main.fork()
	bystander.set("own", "v")
	revert := func(merge api.MergeReply, barred ...*site) {
		require.True(t, merge.Landed)
		_, err := shared.Client.Revert(ctx, api.RevertRequest{Merge: merge.ID})
		require.NoError(t, err)
		for _, b := range barred {
			_, err = shared.Client.Rebase(ctx, api.RebaseRequest{Branch: b.Name})
			require.ErrorContains(t, err, "--drop-left-out")
		}
	}
	revert(landed, author, child)
	moved := bystander.fork()
	require.True(t, moved.rebase(api.RebaseRequest{}).Landed)
	require.Equal(t, everywhere("own", "v"), moved.read())
	revert(bystander.merge(kept), bystander)
}
