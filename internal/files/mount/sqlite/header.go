package sqlite

// Magic is how a database's file begins.
const Magic = "SQLite format 3\x00"

// Paged reports whether a file of some size may be a database.
func Paged(size int64) bool {
	return size > 0 && size%minPage == 0
}

// IsPageSize reports whether a database's pages can have it.
func IsPageSize(size int64) bool { return minPage <= size && size <= maxPage && size&(size-1) == 0 }

// SpendsJournal reports whether a write is the one by which SQLite clears the header of a journal that persists.
func SpendsJournal(offset int64, data []byte) bool {
	const journalHeaderSize = 28
	return offset == 0 && len(data) == journalHeaderSize && [journalHeaderSize]byte(data) == [journalHeaderSize]byte{}
}
