// Package export writes a branch out as plain stores, through the doors that any client uses.
package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/drivers"
	"github.com/tinedb/tine/internal/branch"
)

const (
	// snapshotLife is how long the snapshot of an export that was killed stays.
	snapshotLife = 10 * time.Minute
	copiesAtOnce = 32
)

// Request names a branch, and a directory that is empty or does not exist.
type Request struct {
	Branch string
	Dir    string
	Bucket string // the s3:// URL of an empty bucket; default: objects go in Dir

	WithoutLargeObjects, WithoutPrivileges, WithoutOtherDatabases bool
}

// Progress counts what has been written. It may be read at any time.
type Progress struct {
	Paths, Objects, Bytes atomic.Int64
}

// Run writes one instant of the branch: database.sql, files/ and the objects.
// The script gets its name last, so an export that has one is complete.
func Run(ctx context.Context, c *client.Client, request Request, progress *Progress) error {
	rows := api.ExportRequest{WithoutLargeObjects: request.WithoutLargeObjects, WithoutPrivileges: request.WithoutPrivileges, WithoutOtherDatabases: request.WithoutOtherDatabases}
	source, err := c.Branch(ctx, request.Branch)
	if err := cmp.Or(err, rows.CheckOtherDatabases(source.OtherDatabases)); err != nil { // here, since the snapshot will have none
		return err
	}
	snapshots, err := c.Branches(ctx, api.ForkRequest{
		From: request.Branch, Snapshot: true, AtHome: true, FirstDatabaseOnly: true, TTLSeconds: snapshotLife.Seconds(), FitTTL: true, Labels: map[string]string{"for": "export"},
	})
	if err != nil {
		return err
	}
	snapshot := snapshots[0]
	defer hold(ctx, c, snapshot.Name)()
	if err := branch.CheckWhole(request.Branch, snapshot.Losses); err != nil {
		return err
	}

	if err := os.MkdirAll(request.Dir, 0o777); err != nil {
		return err
	}
	if entries, err := os.ReadDir(request.Dir); err != nil || len(entries) > 0 {
		return cmp.Or(err, fmt.Errorf("%s is not empty; export into a new directory", request.Dir))
	}
	objects, err := openEmpty(ctx, cmp.Or(request.Bucket, filepath.Join(request.Dir, "objects")), request.Bucket == "")
	if err != nil {
		return err
	}
	files, err := openEmpty(ctx, filepath.Join(request.Dir, "files"), true)
	if err != nil {
		return err
	}
	script := filepath.Join(request.Dir, "database.sql")
	rows.Branch = snapshot.Name
	stores, copying := errgroup.WithContext(ctx)
	accepted := make(chan struct{})
	stores.Go(func() error {
		return writeRows(copying, c, rows, script+".part", sync.OnceFunc(func() { close(accepted) }))
	})
	select {
	case <-accepted:
	case <-copying.Done(): // a refusal leaves the directory and the bucket empty, for the next attempt
		err := stores.Wait()
		for _, made := range []string{"database.sql.part", "files", "objects"} {
			_ = os.Remove(filepath.Join(request.Dir, made))
		}
		return err
	}
	stores.Go(func() error { return writeFiles(copying, snapshot, files, progress) })
	stores.Go(func() error { return writeObjects(copying, snapshot, objects, request.Bucket == "", progress) })
	if err := stores.Wait(); err != nil {
		return fmt.Errorf("%w; the export in %s is incomplete", err, request.Dir)
	}
	return cmp.Or(files.Purge(ctx), objects.Purge(ctx), os.Rename(script+".part", script), blob.SyncDir(request.Dir))
}

// hold renews a snapshot until release discards it.
func hold(ctx context.Context, c *client.Client, name string) (release func()) {
	renewing, stop := context.WithCancel(ctx)
	go func() {
		for {
			select {
			case <-time.After(snapshotLife / 10):
				_ = c.Renew(renewing, api.RenewRequest{Branches: []string{name}, TTLSeconds: snapshotLife.Seconds(), FitTTL: true}) // or the reads fail
			case <-renewing.Done():
				return
			}
		}
	}()
	return func() {
		stop()
		_ = c.Discard(context.WithoutCancel(ctx), api.DiscardRequest{Branches: []string{name}}) // or it expires
	}
}

func openEmpty(ctx context.Context, location string, makeDir bool) (blob.Plain, error) {
	if makeDir {
		if err := os.Mkdir(location, 0o777); err != nil {
			return nil, err
		}
	}
	driver, err := drivers.Open(ctx, location)
	if err != nil {
		return nil, err
	}
	plain := blob.NewStore(driver).Plain()
	if plain == nil {
		return nil, errors.New("stand-ins cannot hold plain objects; name a bucket as s3://BUCKET")
	}
	for _, err := range plain.Walk(ctx, "") {
		return nil, cmp.Or(err, errNotEmpty)
	}
	for _, err := range plain.Reserved(ctx) { // a cluster may have attached it
		return nil, cmp.Or(err, errNotEmpty)
	}
	return plain, nil
}

var errNotEmpty = errors.New("the bucket is not empty; export into a new one")

// writeRows calls accepted as each part of the script arrives.
func writeRows(ctx context.Context, c *client.Client, request api.ExportRequest, path string, accepted func()) error {
	script, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	return cmp.Or(c.ExportRows(ctx, request, announcing{script, accepted}), script.Sync(), script.Close())
}

type announcing struct {
	to       io.Writer
	announce func()
}

func (a announcing) Write(p []byte) (int, error) {
	a.announce()
	return a.to.Write(p)
}

// ranges reads contents with one call for each ReadAt.
type ranges struct {
	size int64
	read func(off, n int64) ([]byte, error)
}

func (r ranges) ReadAt(p []byte, off int64) (int, error) {
	for done := 0; done < len(p); {
		left := min(int64(len(p)-done), r.size-off-int64(done))
		if left <= 0 {
			return done, io.EOF
		}
		data, err := r.read(off+int64(done), left)
		if err != nil || len(data) == 0 {
			return done, cmp.Or(err, io.ErrUnexpectedEOF)
		}
		done += copy(p[done:], data)
	}
	return len(p), nil
}

func makeDir(ctx context.Context, to blob.Plain, path string) error {
	_, err := to.Replace(ctx, blob.Item{Path: path, Mode: fs.ModeDir | 0o755, UID: uint32(os.Getuid()), GID: uint32(os.Getgid())}, "", nil)
	return err
}
