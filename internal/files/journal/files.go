package journal

import "os"

// Files keeps a mount's files that have no name open in its heir, each under a number that is not zero.
type Files interface {
	Keep(id uint64, file *os.File)
	Drop(id uint64)
}

// Keep has a file outlive the process. It must precede the record that relies on it.
func (l *Log) Keep(id uint64, file *os.File) {
	if l.memory != nil {
		l.files.Keep(id, file)
	}
}

// Drop undoes Keep, and closes the file.
func (l *Log) Drop(id uint64, file *os.File) {
	if l.store != nil {
		l.files.Drop(id)
	}
	_ = file.Close() // nobody needs its contents
}

// Claim returns a file that the last process kept, or nil if it had dropped that.
func (l *Log) Claim(id uint64) *os.File {
	defer delete(l.given, id)
	return l.given[id]
}

// DropUnclaimed drops the files that the last process had no time to record.
func (l *Log) DropUnclaimed() {
	for id := range l.given {
		l.Drop(id, l.Claim(id))
	}
}
