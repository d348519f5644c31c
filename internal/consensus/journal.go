package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinedb/tine/internal/base/durable"
	"github.com/tinedb/tine/internal/base/fault"
)

// journal makes the log store's batches durable, in place of Pebble's own
// write-ahead log, which costs several times as much for a small batch. It is a
// run of files, each named for its first batch, and each a run of records:
//
//	CRC-32C of the rest | length of the body | number | body
//
// Batches are numbered without gaps, across files and restarts. A record with the number zero is a
// large command, to which the next batch points: see bulk. A file is never appended to after a
// restart, so a torn record can only be among the last of its file.
type journal struct {
	bulk    *bulk
	last    uint64 // the number of the latest batch
	file    appender
	present journalFile
	size    int      // of the present file, with parts
	parts   [][]byte // of the next append
}

type journalFile struct {
	first   uint64
	hasBulk bool // or may have
}

type appender interface {
	Append(parts ...[]byte) error
	io.Closer
}

const (
	journalName  = "%016x.journal"
	journalBytes = 32 << 20
	recordHeader = 4 + 4 + 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func journalPath(fs vfs.FS, dir string, first uint64) string {
	return fs.PathJoin(dir, fmt.Sprintf(journalName, first))
}

// replay passes on the batches after j.last, and returns all the files.
func (j *journal) replay(apply func(batch []byte)) (files []journalFile, _ error) {
	names, err := j.bulk.fs.List(j.bulk.dir)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		var file journalFile
		if _, err := fmt.Sscanf(name, journalName, &file.first); err == nil {
			files = append(files, file)
		}
	}
	for i, file := range files {
		if superseded := i+1 < len(files) && files[i+1].first <= j.last+1; !superseded {
			if err := j.replayFile(file.first, apply); err != nil {
				return nil, err
			}
		}
		files[i].hasBulk = file.first <= j.last // or else its first append was torn, and its name will be needed again
	}
	return files, nil
}

func (j *journal) replayFile(first uint64, apply func(batch []byte)) error {
	path := journalPath(j.bulk.fs, j.bulk.dir, first)
	info, err := j.bulk.fs.Stat(path)
	if err != nil || info.Size() == 0 {
		return err
	}
	data, err := readPart(j.bulk.fs, path, 0, int(info.Size()))
	if err != nil {
		return err
	}
	for len(data) >= recordHeader {
		end, number := recordHeader+int(binary.BigEndian.Uint32(data[4:])), binary.BigEndian.Uint64(data[8:])
		if end > len(data) || binary.BigEndian.Uint32(data) != crc32.Checksum(data[4:end], castagnoli) {
			break
		}
		if number > j.last+1 {
			return fmt.Errorf("the log is damaged: records %d to %d are missing; empty the node's directory, and the others will refill it", j.last+1, number-1)
		}
		if number > j.last {
			j.last = number
			apply(data[recordHeader:end])
		}
		data = data[end:]
	}
	return nil
}

// add queues a record. The body must stay as it is until the next append.
func (j *journal) add(number uint64, body []byte) {
	if j.file == nil {
		j.begin()
	}
	header := make([]byte, recordHeader)
	binary.BigEndian.PutUint32(header[4:], uint32(len(body)))
	binary.BigEndian.PutUint64(header[8:], number)
	binary.BigEndian.PutUint32(header, crc32.Update(crc32.Checksum(header[4:], castagnoli), castagnoli, body))
	j.parts = append(j.parts, header, body)
	j.size += recordHeader + len(body)
	logBytes.Add(float64(recordHeader + len(body)))
}

// place returns where the next append will put a command.
func (j *journal) place(command []byte) place {
	j.add(0, command)
	j.present.hasBulk = true
	return place{j.present.first, uint32(j.size - len(command)), uint32(len(command)), crc32.Checksum(command, castagnoli)}
}

// append returns once batch is durable.
func (j *journal) append(batch []byte) {
	j.add(j.last+1, batch)
	j.last++
	check(j.file.Append(j.parts...))
	logSyncs.Inc()
	clear(j.parts)
	j.parts = j.parts[:0]
}

func (j *journal) begin() {
	fs := j.bulk.fs
	j.present = journalFile{first: j.last + 1}
	j.bulk.writing.Store(j.present.first)
	path := journalPath(fs, j.bulk.dir, j.present.first)
	if fs == vfs.Default && !fault.Planted("skip-fsync") {
		j.file = must(durable.Create(path))
	} else {
		j.file = simulatedFile{must(fs.Create(path, vfs.WriteCategoryUnspecified))}
	}
	dir := must(fs.OpenDir(j.bulk.dir))
	check(errors.Join(dir.Sync(), dir.Close()))
}

// full reports whether the present file is due to end.
func (j *journal) full() bool {
	if j.bulk.fs != vfs.Default { // a disk in memory copies the whole file at each sync
		return j.size >= journalBytes/8
	}
	return int64(j.size) >= scaled(journalBytes)
}

// end closes the present file, if there is one, and returns it.
func (j *journal) end() []journalFile {
	if j.file == nil {
		return nil
	}
	check(j.file.Close())
	j.file, j.size = nil, 0
	return []journalFile{j.present}
}

// simulatedFile is for fault tests.
type simulatedFile struct{ vfs.File }

func (f simulatedFile) Append(parts ...[]byte) error {
	if _, err := f.Write(slices.Concat(parts...)); err != nil || fault.Planted("skip-fsync") {
		return err
	}
	return f.Sync()
}
