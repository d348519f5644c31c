package consensus

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinedb/tine/internal/base/fault"
)

// logStore holds the Raft logs of all of a node's groups. One goroutine appends
// whatever has been queued to the journal, as one record, so the groups share
// each sync, and writes become durable in the order in which they were queued.
//
// The records reach db later, many at a time, along with the number of the last.
// A file of the journal goes only once db has flushed all of its records, and
// nothing points into it.
type logStore struct {
	db      *pebble.DB
	journal journal
	next    *pebble.Batch // not yet in the journal
	backlog *pebble.Batch // in the journal, and not yet in db
	queue   *mailbox[logWrite]
	stop    chan struct{}
	done    chan struct{}
	flushes sync.WaitGroup
	told    func() // called once a batch's writes have been told that they are durable
	// writes counts the batches that held a promise. It rises after they are
	// durable and before anyone is told, which is what witnesses rely on.
	writes atomic.Uint64
	moved  signal // writes has risen
	// waited counts the ticks for which the present batch has been syncing.
	waited  atomic.Int64
	syncing atomic.Bool
}

type logWrite struct {
	fill    func(*pebble.Batch) // may be nil
	promise bool                // other nodes will rely on this write
	lazy    bool                // it can wait for a later write's sync
	shown   bool                // db must show it by the time that it is durable
	durable func()              // may be nil; must not wait
}

const (
	// stallTicks is how long a sync may take before the node gives way to others.
	stallTicks   = 50
	backlogBytes = 64 << 10
)

// scaled shrinks a size for a fault test that would otherwise write too little to see a log cut or a file freed.
func scaled(bytes int64) int64 {
	if fault.Planted("small-logs") {
		return bytes / 256
	}
	return bytes
}

func openLog(bulk *bulk, told func()) (*logStore, error) {
	options := pebbleOptions(bulk.fs)
	options.DisableWAL = true
	options.MemTableSize = 16 << 20
	options.MemTableStopWritesThreshold = 4
	options.L0CompactionThreshold = 32 // it is read only at start, and by then most entries have been cut and need no rewriting
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(bulk.dir, options)
	if err != nil {
		return nil, err
	}
	l := &logStore{
		db: db, journal: journal{bulk: bulk, last: getRecord[uint64](db, 0, tagJournal)}, next: db.NewBatch(), backlog: db.NewBatch(),
		queue: newMailbox[logWrite](), stop: make(chan struct{}), done: make(chan struct{}), told: told, moved: newSignal(),
	}
	found, err := l.journal.replay(func(batch []byte) {
		check(l.next.SetRepr(batch))
		l.absorb(false)
	})
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	l.next = db.NewBatch()
	l.show()
	l.retire(found)
	l.writes.Store(getRecord[uint64](db, 0, tagWrites))
	go l.run()
	return l, nil
}

func (l *logStore) run() {
	defer close(l.done)
	for {
		select {
		case <-l.queue.ready:
			l.commit(l.queue.take())
		case <-l.stop:
			return
		}
	}
}

func (l *logStore) commit(writes []logWrite) {
	count, promised, lazy, shown := l.writes.Load(), false, true, false
	for _, w := range writes {
		if w.fill != nil {
			w.fill(l.next)
		}
		promised, lazy, shown = promised || w.promise, lazy && w.lazy, shown || w.shown
	}
	if promised {
		count++
		setRecord(l.next, 0, tagWrites, count)
	}
	if !lazy && !l.next.Empty() {
		l.syncing.Store(true)
		l.journal.append(l.next.Repr())
		l.absorb(shown)
		l.syncing.Store(false)
		l.waited.Store(0)
	}
	l.writes.Store(count)
	for _, w := range writes {
		if w.durable != nil {
			w.durable()
		}
	}
	l.told()
	if promised {
		l.moved.raise()
	}
	if l.journal.full() {
		l.show()
		full := l.journal.end()
		l.flushes.Go(func() { l.retire(full) })
	}
}

// absorb moves the batch that has become durable to the backlog.
func (l *logStore) absorb(shown bool) {
	check(l.backlog.Apply(l.next, nil))
	l.next.Reset()
	if shown || l.backlog.Len() >= backlogBytes {
		l.show()
	}
}

// show empties the backlog into db.
func (l *logStore) show() {
	if !l.backlog.Empty() {
		setRecord(l.backlog, 0, tagJournal, l.journal.last)
		check(l.backlog.Commit(pebble.NoSync))
		check(l.backlog.Close())
		l.backlog = l.db.NewBatch()
	}
}

// retire gives up files of the journal, all of whose records db shows.
func (l *logStore) retire(files []journalFile) {
	if len(files) > 0 {
		check(l.db.Flush())
	}
	for _, file := range files {
		if bulk := l.journal.bulk; file.hasBulk {
			bulk.adopt(file.first)
		} else {
			check(bulk.fs.Remove(journalPath(bulk.fs, bulk.dir, file.first)))
		}
	}
}

// write returns once w, and all that was queued before it, is durable.
func (l *logStore) write(w logWrite) {
	done := make(chan struct{})
	w.shown = true
	l.queue.put(w, logWrite{durable: func() { close(done) }})
	<-done
}

func (l *logStore) tick() {
	if l.syncing.Load() {
		l.waited.Add(1)
	} else {
		l.waited.Store(0)
	}
}

func (l *logStore) stalled() bool { return l.waited.Load() > stallTicks }

func (l *logStore) close() {
	l.write(logWrite{})
	close(l.stop)
	<-l.done
	l.flushes.Wait()
	l.show()
	l.retire(l.journal.end())
	check(l.db.Close())
}
