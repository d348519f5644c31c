package bench

import (
	"archive/tar"
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/bench/model"
)

const objectLoaders, archiveObjects, archiveBytes = 16, 1000, 4 << 20

// load generates the dataset in the stores that open reaches, unless they hold it. A load that was cut short starts again.
// One of only the rows is completed by the next.
func (b *Bench) load(ctx context.Context, open func(n int) *session, onlyRows bool) error {
	s := open(0)
	defer s.close()
	size := fmt.Sprintf("--rows %d --files %d --objects %d --median-bytes %d", b.Size.Rows, b.Size.Files, b.Size.Objects, b.Size.MedianBytes)
	rowsOfSize := size + ", as far as its rows"
	loaded, err := s.query(ctx, inSchema(b.data.Name(), "SELECT size FROM bench.loaded"))
	const undefinedTable = "42P01"
	if refusal, ok := errors.AsType[*pgconn.PgError](err); err != nil && (!ok || refusal.Code != undefinedTable) {
		return err
	}
	hasRows := len(loaded) > 0 && loaded[0][0] == rowsOfSize
	switch {
	case len(loaded) > 0 && loaded[0][0] == size, hasRows && onlyRows:
		return nil
	case len(loaded) > 0 && !hasRows:
		return fmt.Errorf("seed %d is loaded with %s; give those, or another --seed", b.Size.Seed, loaded[0][0])
	case b.Parts > 1:
		return fmt.Errorf("seed %d is not loaded; run 'tine bench load' once before the parts", b.Size.Seed)
	}

	fmt.Fprintf(b.Progress, "Loading %d rows, %d files and %d objects into %s.\n", b.Size.Rows, b.Size.Files, b.Size.Objects, b.data.Name())
	var rows, files, objects atomic.Int64
	defer b.showProgress(func() string {
		return fmt.Sprintf("loaded %d rows, %d files, %d objects", rows.Load(), files.Load(), objects.Load())
	})()
	loaders, loading := errgroup.WithContext(ctx)
	if !hasRows {
		loaders.Go(func() error { return s.loadRows(loading, &rows) })
	}
	if onlyRows {
		size = rowsOfSize
	} else {
		loaders.Go(func() error { return s.loadFiles(loading, &files) })
		for n := range objectLoaders {
			loaders.Go(func() error {
				return open(n).loadObjects(loading, b.generated(model.Object, model.Key(n), objectLoaders, &objects))
			})
		}
	}
	if err := loaders.Wait(); err != nil {
		return fmt.Errorf("loading: %w", err)
	}
	_, err = s.query(ctx, inSchema(b.data.Name(), "WITH earlier AS (DELETE FROM bench.loaded) INSERT INTO bench.loaded VALUES ($1)"), size)
	return err
}

// generated yields the records at every stride'th key that exist at first, and counts them.
func (b *Bench) generated(kind model.Kind, first, stride model.Key, count *atomic.Int64) iter.Seq[model.Record] {
	return func(yield func(model.Record) bool) {
		for key := first; key < b.data.Keys[kind]; key += stride {
			if record := (model.Record{Kind: kind, Key: key}); record.Exists() {
				if !yield(record) {
					return
				}
				count.Add(1)
			}
		}
	}
}

func (s *session) loadRows(ctx context.Context, count *atomic.Int64) error {
	conn, err := s.conn(ctx)
	if err != nil {
		return err
	}
	if _, err := conn.Exec(ctx, inSchema(s.data.Name(), schemaSQL)); err != nil {
		return err
	}
	type emit = func(model.Row)
	all := func(kind model.Kind) func(emit) {
		return func(emit emit) {
			for record := range s.generated(kind, 0, 1, count) {
				emit(s.data.Row(record))
			}
		}
	}
	for _, table := range []struct {
		name string
		rows func(emit)
	}{
		{"tracks", func(emit emit) {
			for track := range s.data.Tracks() {
				emit(model.Row{strconv.Itoa(track), "0"})
			}
		}},
		{"products", func(emit emit) {
			for key := range s.data.Products {
				emit(s.data.Product(key))
			}
		}},
		{"customers", func(emit emit) {
			emit(model.Row{strconv.Itoa(model.House), "House", "house@example.com", "0"})
			all(model.Customer)(emit)
		}},
		{"orders", all(model.Order)},
		{"items", all(model.Item)},
	} {
		name := s.data.Name() + "." + table.name
		text, sink := io.Pipe()
		go func() {
			lines := bufio.NewWriterSize(sink, 1<<16)
			table.rows(func(row model.Row) { _, _ = lines.WriteString(strings.Join(row, "\t") + "\n") })
			sink.CloseWithError(lines.Flush())
		}()
		_, err := conn.PgConn().CopyFrom(ctx, text, "COPY "+name+" FROM STDIN")
		_ = text.Close()
		if err == nil {
			_, err = conn.Exec(ctx, "VACUUM ANALYZE "+name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *session) loadFiles(ctx context.Context, count *atomic.Int64) error {
	records := s.generated(model.File, 0, 1, count)
	if door, ok := s.files.(doorTree); ok {
		return door.WriteFiles(ctx, func(yield func(client.File) bool) {
			for record := range records {
				if !yield(client.File{Path: s.data.Path(record.Kind, record.Key), Data: s.data.Contents(record)}) {
					return
				}
			}
		})
	}
	for record := range records {
		if err := os.MkdirAll(s.files.(dirTree).at(s.data.Dir(record.Kind, record.Key)), 0o755); err != nil {
			return err
		}
		if err := s.writeFile(ctx, record); err != nil {
			return err
		}
	}
	return nil
}

// loadObjects sends Tine's door many objects in each call, as an archive that it unpacks.
func (s *session) loadObjects(ctx context.Context, records iter.Seq[model.Record]) error {
	var archive bytes.Buffer
	packer, packed := tar.NewWriter(&archive), 0
	send := func() error {
		if err := packer.Close(); err != nil || packed == 0 {
			return err
		}
		defer func() { archive.Reset(); packer, packed = tar.NewWriter(&archive), 0 }()
		return s.do(ctx, "unpack", func(ctx context.Context, _ bool) error {
			_, err := s.route.s3.PutObject(ctx, &s3.PutObjectInput{
				Bucket: &s.route.bucket, Key: new(s.data.Name() + ".tar"), Body: bytes.NewReader(archive.Bytes()),
				Metadata: map[string]string{"tine-unpack": "tar"},
			})
			return err
		})
	}
	pack := func(_ context.Context, record model.Record) error {
		contents := s.data.Contents(record)
		if err := packer.WriteHeader(&tar.Header{Name: s.data.Path(record.Kind, record.Key), Size: int64(len(contents))}); err != nil {
			return err
		}
		_, err := packer.Write(contents)
		packed++
		if err == nil && (packed == archiveObjects || archive.Len() >= archiveBytes) {
			return send()
		}
		return err
	}
	if s.branch.Name == "" { // plain stores
		pack = s.writeObject
	}
	for record := range records {
		if err := pack(ctx, record); err != nil {
			return err
		}
	}
	return send()
}
