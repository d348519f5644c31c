package operate_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

const createNotes = `CREATE TABLE notes (key text PRIMARY KEY, note text NOT NULL)`

// write puts a note under a key in each of a branch's stores.
func write(ctx context.Context, b client.Branch, key, note string) error {
	conn, err := pgx.Connect(ctx, b.FailoverDatabaseURL())
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if _, err = conn.Exec(ctx, `INSERT INTO notes VALUES ($1, $2) ON CONFLICT (key) DO UPDATE SET note = $2`, key, note); err != nil {
		return err
	}
	if err := client.OpenFiles(b.Doors, b.Credentials).WriteFile(ctx, key, []byte(note), 0o644); err != nil {
		return err
	}
	_, err = cluster.S3(b).PutObject(ctx, &s3.PutObjectInput{Bucket: &b.Doors.Bucket, Key: &key, Body: strings.NewReader(note)})
	return err
}

func read(ctx context.Context, b client.Branch, key string) (notes [3]string, err error) {
	conn, err := pgx.Connect(ctx, b.FailoverDatabaseURL())
	if err != nil {
		return notes, err
	}
	defer conn.Close(ctx)
	if err := conn.QueryRow(ctx, `SELECT coalesce(min(note), 'no row') FROM notes WHERE key = $1`, key).Scan(&notes[0]); err != nil {
		return notes, err
	}
	file, err := client.OpenFiles(b.Doors, b.Credentials).ReadFile(ctx, key)
	if err != nil {
		return notes, err
	}
	object, err := cluster.S3(b).GetObject(ctx, &s3.GetObjectInput{Bucket: &b.Doors.Bucket, Key: &key})
	if err != nil {
		return notes, err
	}
	defer object.Body.Close()
	body, err := io.ReadAll(object.Body)
	notes[1], notes[2] = string(file), string(body)
	return notes, err
}

func requireNote(t *testing.T, b client.Branch, key, note string) {
	t.Helper()
	notes, err := read(t.Context(), b, key)
	require.NoError(t, err)
	require.Equal(t, [3]string{note, note, note}, notes)
}

// load runs rollouts one after another, as a client that retries would: each
// forks, writes a note of its own, and merges it.
type load struct {
	t      *testing.T
	client *client.Client
	merged atomic.Int64
	worst  atomic.Int64 // the longest rollout since the last progress
	stop   func()
}

func startLoad(t *testing.T, c *client.Client) *load {
	main, err := c.Branch(t.Context(), "main")
	require.NoError(t, err)
	_, err = cluster.SQL(t, main).Exec(t.Context(), createNotes)
	require.NoError(t, err)
	l := &load{t: t, client: c}
	var stopping atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		for ; !stopping.Load() && !t.Failed(); time.Sleep(200 * time.Millisecond) {
			began := time.Now()
			if err := l.rollout(t.Context(), fmt.Sprint("note", l.merged.Load())); err == nil {
				l.worst.Store(max(l.worst.Load(), int64(time.Since(began))))
				l.merged.Add(1)
			} else if t.Context().Err() == nil {
				t.Error(err)
			}
		}
	})
	l.stop = func() { stopping.Store(true); running.Wait() }
	t.Cleanup(l.stop)
	return l
}

func (l *load) rollout(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if _, err := l.client.Fork(ctx, api.ForkRequest{Name: key}); err != nil {
		return err
	}
	for {
		b, err := l.client.Branch(ctx, key)
		if err == nil {
			attempt, cancel := context.WithTimeout(ctx, patience/8)
			err = write(attempt, b, key, key)
			cancel()
		}
		if err == nil {
			break
		} else if ctx.Err() != nil {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
	merge, err := l.client.Merge(ctx, api.MergeRequest{Branch: key})
	if err == nil && !merge.Landed {
		err = fmt.Errorf("%s was refused: %+v", key, merge.Conflicts)
	}
	return errors.Join(err, l.client.Discard(ctx, api.DiscardRequest{Branches: []string{key}}))
}

func (l *load) progress(after string) {
	l.t.Helper()
	goal := l.merged.Load() + 3
	await(l.t, "rollouts after "+after, func() bool { return l.merged.Load() >= goal || l.t.Failed() })
	require.False(l.t, l.t.Failed())
	l.t.Logf("%s: the longest rollout took %v", after, time.Duration(l.worst.Swap(0)).Round(time.Millisecond))
}

// finish checks that main has every merged note.
func (l *load) finish() {
	l.stop()
	main, err := l.client.Branch(l.t.Context(), "main")
	require.NoError(l.t, err)
	for i := range l.merged.Load() {
		requireNote(l.t, main, fmt.Sprint("note", i), fmt.Sprint("note", i))
	}
}
