package backup

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"os"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

const format = 1

// frame is one part of a backup's file. Each is a gzip member of its own, with
// its checksum, so the parts need only be joined.
type frame struct {
	Head   *head           `cbor:"1,keyasint,omitempty"`
	Thawed *branch.RowCut  `cbor:"2,keyasint,omitempty"`
	Page   *consensus.Page `cbor:"3,keyasint,omitempty"`
	Last   bool            `cbor:"4,keyasint,omitempty"`
	// Hosts has each row host's marker, beside Head and again beside Thawed.
	Hosts map[branch.HostID]branch.RowCut `cbor:"5,keyasint,omitempty"`
	// Drawn is beside Thawed if there are row hosts, which may have been lent keys after main's own backup.
	Drawn rowstore.Drawn `cbor:"6,keyasint,omitempty"`
}

type head struct {
	Format int                 `cbor:"1,keyasint"`
	ID     string              `cbor:"2,keyasint"`
	Groups []consensus.GroupID `cbor:"3,keyasint"`
	Frozen branch.RowCut       `cbor:"4,keyasint"`
	Signs  bool                `cbor:"5,keyasint,omitempty"` // the live stores, as backups do from 0.5.0 on
}

func (f frame) encode() []byte {
	var out bytes.Buffer
	body := codec.Marshal(f)
	w, _ := gzip.NewWriterLevel(&out, gzip.BestSpeed)
	_, _ = w.Write(append(binary.AppendUvarint(nil, uint64(len(body))), body...))
	_ = w.Close() // a buffer does not fail
	return out.Bytes()
}

// scan passes each frame of a file to fn, and fails unless the file is whole.
func scan(path string, fn func(*frame)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := scanFrames(file, fn); err != nil {
		return branch.ErrInvalid.Withf("%s is not a whole backup that this release can read: %v", path, err)
	}
	return nil
}

var errCutShort = errors.New("it is cut short or damaged")

func scanFrames(file io.Reader, fn func(*frame)) error {
	unzipped, err := gzip.NewReader(file)
	if err != nil {
		return err
	}
	r := bufio.NewReader(unzipped)
	for first := true; ; first = false {
		size, err := binary.ReadUvarint(r)
		if err != nil || size > math.MaxInt64 {
			return errCutShort
		}
		// Releases before 0.7.0 wrote frames of any length. The buffer grows only with what is there, in case the size is damaged.
		body, f := new(bytes.Buffer), new(frame)
		if _, err := io.CopyN(body, r, int64(size)); err != nil {
			return errCutShort
		}
		if codec.Unmarshal(body.Bytes(), f) != nil || first && (f.Head == nil || f.Head.Format != format) {
			return errors.New("it has another format")
		}
		fn(f)
		if f.Last {
			_, err := io.Copy(io.Discard, r) // for the last checksum
			return err
		}
	}
}
