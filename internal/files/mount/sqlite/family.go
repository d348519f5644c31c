package sqlite

import (
	"bytes"
	"strings"
)

// A database's other files have its name, and one of these. With it they are its family.
const (
	Journal = "-journal"
	Log     = "-wal"
	Index   = "-shm" // of the log; every connection maps it
)

// Family returns the paths or names of a database's files, its own first.
func Family(database string) [4]string {
	return [4]string{database, database + Journal, database + Log, database + Index}
}

// Database returns the path or name of the database that a file would belong to, which may be its own.
func Database(path string) string {
	for _, suffix := range []string{Journal, Log, Index} {
		if database, found := strings.CutSuffix(path, suffix); found {
			return database
		}
	}
	return path
}

// HasHeader reports whether bytes that a program reads from a file, or writes to it, show that to be a database.
func HasHeader(offset int64, data []byte) bool {
	return offset == 0 && bytes.HasPrefix(data, []byte(Magic))
}

// MayBe reports whether a regular file of some size is to be taken for a database, given that another name of its family exists or has been sought.
// That is how an empty or encrypted one is known: SQLite looks for the journal before it reads a page.
func MayBe(size int64) bool { return size == 0 || Paged(size) }
