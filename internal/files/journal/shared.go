package journal

import (
	"sync"

	"github.com/cespare/xxhash/v2"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// sharedFiles has siblings share the files that they inherit, as they did in the process that has died. It may have died for want of memory.
type sharedFiles [256]struct {
	sync.Mutex
	byRecord map[string]*filewire.File
}

// read decodes a file, unless it has before. With a nil receiver it always does.
func (s *sharedFiles) read(record []byte) *filewire.File {
	if s == nil {
		file := &filewire.File{}
		(&Coder{Reads: true, buf: record}).fields(file)
		return file
	}
	part := &s[xxhash.Sum64(record)%uint64(len(s))]
	part.Lock()
	defer part.Unlock()
	file := part.byRecord[string(record)]
	if file == nil {
		if part.byRecord == nil {
			part.byRecord = map[string]*filewire.File{}
		}
		file = (*sharedFiles)(nil).read(record)
		part.byRecord[string(record)] = file
	}
	return file
}

// Share has all the Store's logs share the files that are read from them, until stop is called.
func (s *Store) Share() (stop func()) {
	s.shared.Store(&sharedFiles{})
	return func() { s.shared.Store(nil) }
}
