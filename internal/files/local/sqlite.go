package local

import (
	"time"

	"github.com/tinedb/tine/internal/files/mount/sqlite"
)

// SQLite never syncs the index of its log, so the one that a move brings may be stale, or shorter than a program's mapping.
// The first process to open a database empties it. After a move none is the first, so the Tree does. See journal/sqlite-across-a-reset.md.

// emptyIndexes does that where the move has changed the log or index of a database that is open.
func (p *passage) emptyIndexes() {
	logs := map[*Node]*Node{} // by index
	for n, o := range p.outdated {
		for dir, name := range n.Names {
			database := sqlite.Database(name)
			if log, index := dir.Child(database+sqlite.Log), dir.Child(database+sqlite.Index); o.Was != nil && index != nil && (n == log || n == index) {
				logs[index] = log
			}
		}
	}
	for index, log := range logs {
		if p.kernel.IsLocked(index) {
			p.emptyIndex(index, log)
		}
	}
}

// emptyIndex keeps the file's size, since a program dies if it touches a mapping past that.
func (p *passage) emptyIndex(index, log *Node) {
	o, now := p.note(index), time.Now().UnixNano()
	size := index.File.Size
	if o.Was != nil {
		size = max(size, o.Was.File.Size)
	}
	o.Pages = true
	index.refills++
	p.edit(index, now, piece{}, func(d *draft) { d.truncate(0) })
	p.edit(index, now, piece{}, func(d *draft) { d.truncate(size) })
	// All empty logs would be rebuilt to one header. But connections whose log has been replaced must turn to that, and fail.
	if log != nil && log.lookups > 0 && log.File.Size == 0 {
		headers := sqlite.StampEmpty()
		p.edit(index, now, piece{data: headers}, func(d *draft) { d.write(0, headers) })
	}
	p.noteChange()
}
