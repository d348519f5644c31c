package workload

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/drivers"
	h "github.com/tinedb/tine/test/chaos/history"
)

// counts are made on every database, and do not take the cluster's word for it.
var counts = []struct{ name, query string }{
	{"rows in side tables", `
		SELECT coalesce(sum((xpath('//n/text()', query_to_xml(format('SELECT count(*) AS n FROM %s', oid::regclass), false, true, '')))[1]::text::int8), 0)::int8
		FROM pg_class WHERE relnamespace = 'tine_rows'::regnamespace AND relkind = 'r'`},
	{"tables", `SELECT count(*) FROM pg_class WHERE relkind = 'r' AND relnamespace::regnamespace::text ~ '^(tine_rows|tine_a_.*|public)$'`},
	{"records of branches", `SELECT (SELECT count(*) FROM tine.mirrors) + (SELECT count(*) FROM tine.belongings) + (SELECT count(*) FROM tine.schemas)`},
	{"records for row hosts", `SELECT (SELECT count(*) FROM tine.followers) + (SELECT count(*) FROM tine.changes)`},
	{"prepared transactions", `SELECT count(*) FROM pg_prepared_xacts`},
}

// holdings counts everything that could leak, in After.
func (r *run) holdings(ctx context.Context) (held []h.Holding, err error) {
	ctx, cancel := context.WithTimeout(ctx, longestAttempt)
	defer cancel()
	add := func(name string, n int) { held = append(held, h.Holding{Name: name, After: int64(n)}) }
	status, err := r.Client.Status(ctx)
	if err := errors.Join(err, r.listHosts(ctx)); err != nil {
		return nil, err
	}
	add("live branches", status.Branches)
	add("discarded branches", status.Retired+status.Discarded)
	add("merges in progress", len(status.Merges))
	for _, store := range status.Stores {
		if store.Error != "" {
			return nil, errors.New(store.Error)
		}
		add(fmt.Sprint("versions and uploads of ", store.Store), int(store.Held.Versions))
	}
	add("row hosts", len(*r.hosts.Load()))
	for i, url := range slices.Concat([]string{r.DatabaseURL}, r.HostURLs) {
		if err := inDatabase(ctx, url, func(conn *pgx.Conn) (err error) {
			for _, count := range counts {
				var n int
				err = errors.Join(err, conn.QueryRow(ctx, count.query).Scan(&n))
				add(fmt.Sprintf("%s in database %d", count.name, i), n)
			}
			return err
		}); err != nil {
			return nil, err
		}
	}
	for i, url := range r.BlobURLs {
		n, err := countBlobs(ctx, url)
		if err != nil {
			return nil, err
		}
		add(fmt.Sprint("blobs in store ", i+1), n)
	}
	return held, nil
}

func countBlobs(ctx context.Context, url string) (n int, err error) {
	if filepath.IsAbs(url) { // whatever is there counts, blob or not, bar the lock file that the first write-back makes
		lock := filepath.Join(url, blob.Reserved, "turns")
		err = filepath.WalkDir(filepath.Join(url, blob.Reserved), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && path != lock {
				n++
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
		return n, err
	}
	store, err := drivers.Open(ctx, url)
	if err != nil {
		return 0, err
	}
	defer store.Close()
	for _, err := range store.List(ctx, "", blob.EndID) {
		if err != nil {
			return 0, err
		}
		n++
	}
	return n, nil
}

// awaitQuiet logs what the cluster holds once that is no more than before, or patience has run out.
func (r *run) awaitQuiet(before []h.Holding) error {
	var after []h.Holding
	err := r.insist(r.life, func(ctx context.Context) error {
		now, err := r.holdings(ctx)
		if err != nil {
			return err
		}
		after = now
		for i := range after {
			after[i].Before = before[i].After
		}
		if slices.ContainsFunc(after, func(held h.Holding) bool { return held.After > held.Before }) {
			time.Sleep(time.Second)
			return errors.New("not quiet yet")
		}
		return nil
	})
	if after == nil || r.life.Err() != nil {
		return err
	}
	for _, held := range after {
		r.Log.Add(h.Entry{Holding: &held})
	}
	return nil
}
