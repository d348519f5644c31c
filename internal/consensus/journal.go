package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinedb/tine/internal/base/durable"
	"github.com/tinedb/tine/internal/base/fault"
)

// journal makes the log store's batches durable, in place of Pebble's own
// write-ahead log, which costs several times as much for a small batch. It is a
// run of files, each named for its first record, and each a run of records:
//
//	CRC-32C of the rest | length of the batch | number | batch
//
// Records are numbered without gaps, across files and restarts. A file is never
// appended to after a restart, so a torn record can only be the last of its file.
type journal struct {
	fs     vfs.FS
	dir    string
	last   uint64 // the number of the latest record
	file   appender
	path   string
	size   int
	record []byte
}

type appender interface {
	Append([]byte) error
	io.Closer
}

const (
	journalSuffix = ".journal"
	recordHeader  = 4 + 4 + 8
	maxSpareBytes = 1 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// replay passes on the batches after j.last, and returns the files that it read.
func (j *journal) replay(apply func(batch []byte)) (paths []string, _ error) {
	names, err := j.fs.List(j.dir)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if !strings.HasSuffix(name, journalSuffix) {
			continue
		}
		path := j.fs.PathJoin(j.dir, name)
		file, err := j.fs.Open(path)
		if err != nil {
			return nil, err
		}
		data, err := io.ReadAll(file)
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
		for len(data) >= recordHeader {
			end, number := recordHeader+int(binary.BigEndian.Uint32(data[4:])), binary.BigEndian.Uint64(data[8:])
			if end > len(data) || binary.BigEndian.Uint32(data) != crc32.Checksum(data[4:end], castagnoli) {
				break
			}
			if number > j.last+1 {
				return nil, fmt.Errorf("the log is damaged: records %d to %d are missing; empty the node's directory, and the others will refill it", j.last+1, number-1)
			}
			if number > j.last {
				j.last = number
				apply(data[recordHeader:end])
			}
			data = data[end:]
		}
		paths = append(paths, path)
	}
	return paths, nil
}

// append returns once batch is durable.
func (j *journal) append(batch []byte) {
	j.last++
	if j.file == nil {
		j.begin()
	}
	record := binary.BigEndian.AppendUint64(j.record[:0], uint64(len(batch)))
	record = append(binary.BigEndian.AppendUint64(record, j.last), batch...)
	binary.BigEndian.PutUint32(record, crc32.Checksum(record[4:], castagnoli))
	check(j.file.Append(record))
	logSyncs.Inc()
	logBytes.Add(float64(len(record)))
	j.size += len(record)
	if cap(record) <= maxSpareBytes {
		j.record = record
	}
}

func (j *journal) begin() {
	j.path = j.fs.PathJoin(j.dir, fmt.Sprintf("%016x%s", j.last, journalSuffix))
	if j.fs == vfs.Default && !fault.Planted("skip-fsync") {
		j.file = must(durable.Create(j.path))
	} else {
		j.file = simulatedFile{must(j.fs.Create(j.path, vfs.WriteCategoryUnspecified))}
	}
	dir := must(j.fs.OpenDir(j.dir))
	check(errors.Join(dir.Sync(), dir.Close()))
}

// end closes the present file, if there is one, and returns it.
func (j *journal) end() (paths []string) {
	if j.file == nil {
		return nil
	}
	check(j.file.Close())
	j.file, j.size = nil, 0
	return []string{j.path}
}

// simulatedFile is for fault tests.
type simulatedFile struct{ vfs.File }

func (f simulatedFile) Append(data []byte) error {
	if _, err := f.Write(data); err != nil || fault.Planted("skip-fsync") {
		return err
	}
	return f.Sync()
}
