// Package branching_test checks fork, merge and reclaim across all three stores, on a real cluster.
package branching_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/test/cluster"
)

var shared *cluster.Cluster

func TestMain(m *testing.M) { cluster.Main(m, cluster.Options{Faults: true}, &shared) }

// useOwnCluster gives a test a new cluster in place of the shared one.
func useOwnCluster(t *testing.T, env ...string) {
	others := shared
	t.Cleanup(func() { shared = others })
	shared = cluster.Start(t, cluster.Options{Faults: true, Env: env})
}

var stores = []api.Store{branch.Rows, branch.Files, branch.Objects}

// place is a row, file or object.
type place struct {
	store api.Store
	key   string
}

// contents is all that a site holds.
type contents map[place]string

// everywhere returns the same pairs of key and value in each store.
func everywhere(pairs ...string) contents {
	all := contents{}
	for _, store := range stores {
		for i := 0; i < len(pairs); i += 2 {
			all[place{store, pairs[i]}] = pairs[i+1]
		}
	}
	return all
}

// site is one test's own table, directory and key prefix, as one branch sees them.
type site struct {
	client.Branch
	t     *testing.T
	area  string
	sql   *pgx.Conn
	files *client.Files
	s3    *s3.Client
}

var areas atomic.Int64

// newSite returns an empty site on main.
func newSite(t *testing.T) *site {
	s := open(t, fmt.Sprint("area", areas.Add(1)), shared.Branch(t, branch.MainName))
	s.exec("CREATE TABLE %s (k text PRIMARY KEY, v text NOT NULL, tail text NOT NULL DEFAULT '')")
	require.NoError(t, s.files.Mkdir(t.Context(), s.area, 0o755))
	return s
}

func open(t *testing.T, area string, b client.Branch) *site {
	return &site{b, t, area, cluster.SQL(t, b), client.OpenFiles(b.Doors, b.Credentials), cluster.S3(b)}
}

// fork returns the site in a new fork, which is discarded when the test ends.
func (s *site) fork() *site { return open(s.t, s.area, shared.Fork(s.t, s.Name)) }

func (s *site) discard() {
	require.NoError(s.t, shared.Client.Discard(s.t.Context(), api.DiscardRequest{Branches: []string{s.Name}}))
}

func (s *site) merge(request api.MergeRequest) api.MergeReply {
	s.t.Helper()
	request.Branch = s.Name
	reply, err := shared.Client.Merge(s.t.Context(), request)
	require.NoError(s.t, err)
	return reply
}

func (s *site) mustLand(into *site) api.MergeReply {
	s.t.Helper()
	reply := s.merge(api.MergeRequest{Into: into.Name})
	require.Empty(s.t, reply.Conflicts)
	require.True(s.t, reply.Landed)
	return reply
}

func (s *site) exec(format string, args ...any) {
	s.t.Helper()
	_, err := s.sql.Exec(s.t.Context(), fmt.Sprintf(format, s.area), args...)
	require.NoError(s.t, err)
}

func (s *site) path(key string) string { return s.area + "/" + key }

func (s *site) put(p place, value string) {
	s.t.Helper()
	ctx, path := s.t.Context(), s.path(p.key)
	switch p.store {
	case branch.Rows:
		first, _, _ := strings.Cut(value, "\n")
		s.exec("INSERT INTO %s VALUES ($1, $2, $3) ON CONFLICT (k) DO UPDATE SET v = excluded.v, tail = excluded.tail", p.key, first, value[len(first):])
	case branch.Files:
		require.NoError(s.t, s.files.WriteFile(ctx, path, []byte(value), 0o644))
	default:
		_, err := s.s3.PutObject(ctx, &s3.PutObjectInput{Bucket: &s.Doors.Bucket, Key: &path, Body: strings.NewReader(value)})
		require.NoError(s.t, err)
	}
}

// set writes a key in each store.
func (s *site) set(key, value string) {
	s.t.Helper()
	for _, store := range stores {
		s.put(place{store, key}, value)
	}
}

func (s *site) remove(p place) {
	s.t.Helper()
	ctx, path := s.t.Context(), s.path(p.key)
	switch p.store {
	case branch.Rows:
		s.exec("DELETE FROM %s WHERE k = $1", p.key)
	case branch.Files:
		require.NoError(s.t, s.files.Remove(ctx, path))
	default:
		_, err := s.s3.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.Doors.Bucket, Key: &path})
		require.NoError(s.t, err)
	}
}

func (s *site) read() contents {
	s.t.Helper()
	all := contents{}
	for _, store := range stores {
		require.NoError(s.t, s.readStore(s.t.Context(), store, all))
	}
	return all
}

func (s *site) readStore(ctx context.Context, store api.Store, into contents) error {
	switch store {
	case branch.Rows:
		var key, value string
		rows, _ := s.sql.Query(ctx, "SELECT k, v || tail FROM "+s.area)
		_, err := pgx.ForEachRow(rows, []any{&key, &value}, func() error {
			if _, twice := into[place{store, key}]; twice {
				return fmt.Errorf("row %q appears twice", key)
			}
			into[place{store, key}] = value
			return nil
		})
		return err
	case branch.Files:
		return s.readFiles(ctx, into)
	}
	return s.readObjects(ctx, into)
}

func (s *site) readFiles(ctx context.Context, into contents) error {
	infos, err := s.files.ReadDir(ctx, s.area)
	for _, info := range infos {
		value, err := s.files.ReadFile(ctx, s.path(info.Name()))
		if err != nil {
			return err
		}
		into[place{branch.Files, info.Name()}] = string(value)
	}
	return err
}

func (s *site) readObjects(ctx context.Context, into contents) error {
	var items []types.Object
	pages := s3.NewListObjectsV2Paginator(s.s3, &s3.ListObjectsV2Input{Bucket: &s.Doors.Bucket, Prefix: new(s.path(""))})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return err
		}
		items = append(items, page.Contents...)
	}
	for _, item := range items {
		object, err := s.s3.GetObject(ctx, &s3.GetObjectInput{Bucket: &s.Doors.Bucket, Key: item.Key})
		if err != nil {
			return err
		}
		value, err := io.ReadAll(object.Body)
		_ = object.Body.Close()
		if err != nil {
			return err
		}
		into[place{branch.Objects, strings.TrimPrefix(*item.Key, s.path(""))}] = string(value)
	}
	return nil
}

// owns reports whether a conflict or a change is at one of the site's places.
func (s *site) owns(table, key string) bool {
	return table == s.area || strings.HasPrefix(key, s.path(""))
}

// placeOf undoes the way in which a conflict or a change names a place.
func (s *site) placeOf(store api.Store, key string) place {
	if store == branch.Rows {
		return place{store, strings.Split(key, `"`)[3]} // {"k": "KEY"}
	}
	return place{store, strings.TrimPrefix(key, s.path(""))}
}

func (s *site) contested(reply api.MergeReply) (places []place) {
	for _, conflict := range reply.Conflicts {
		places = append(places, s.placeOf(conflict.Store, conflict.Key))
	}
	return places
}

// awaitStatus returns the first status of which done is true.
func awaitStatus(t *testing.T, done func(api.Status) bool) api.Status {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		status, err := shared.Client.Status(t.Context())
		require.NoError(t, err)
		if done(status) {
			return status
		}
		require.True(t, time.Now().Before(deadline), "gave up waiting; status is %+v", status)
	}
}
