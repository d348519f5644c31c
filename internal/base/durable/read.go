package durable

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// Read returns bytes that have been appended to a File which may still be open. It goes around
// the page cache, whose readahead could keep the zeros that a direct write is about to replace.
func Read(path string, offset int64, length int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT) // where that is refused, the writes are not direct either
	skipped := int(offset % blockSize)
	blocks := aligned((skipped + length + blockSize - 1) / blockSize * blockSize)
	n, err := file.ReadAt(blocks, offset-int64(skipped))
	if err == io.EOF && n >= skipped+length {
		err = nil
	}
	return blocks[skipped:][:length], errors.Join(err, file.Close())
}
