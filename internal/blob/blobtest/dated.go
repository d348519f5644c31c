package blobtest

import (
	"encoding/binary"
	"hash/crc32"
	"time"

	"github.com/tinedb/tine/internal/blob"
)

// Dated returns the ID and the stored form of a blob of one byte that was made at some time.
func Dated(made time.Time) (blob.ID, []byte) {
	id := blob.FirstID(made)
	id += blob.NewID(2, 1)[len(id):]
	return id, binary.LittleEndian.AppendUint32([]byte("x"), crc32.Checksum([]byte(id+"x"), crc32.MakeTable(crc32.Castagnoli)))
}
