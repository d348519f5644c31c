package consensus

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinedb/tine/internal/fault"
)

// logStore holds the Raft logs of all of a node's groups. One goroutine commits
// whatever has been queued in one batch, so the groups share each fsync, and
// writes become durable in the order in which they were queued.
type logStore struct {
	db    *pebble.DB
	queue *mailbox[logWrite]
	stop  chan struct{}
	done  chan struct{}
	// writes counts the batches that held a promise. It rises after they are
	// durable and before anyone is told, which is what witnesses rely on.
	writes atomic.Uint64
	// waited counts the ticks for which the present batch has been syncing.
	waited  atomic.Int64
	syncing atomic.Bool
}

type logWrite struct {
	fill    func(*pebble.Batch) // may be nil
	promise bool                // other nodes will rely on this write
	lazy    bool                // it can wait for a later write's sync
	durable func()              // may be nil; must not wait
}

// stallTicks is how long a sync may take before the node gives way to others.
const stallTicks = 50

func openLog(fs vfs.FS, dir string) (*logStore, error) {
	options := pebbleOptions(fs)
	options.MemTableSize = 16 << 20
	options.MemTableStopWritesThreshold = 4
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, err
	}
	l := &logStore{db: db, queue: newMailbox[logWrite](), stop: make(chan struct{}), done: make(chan struct{})}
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
	b := l.db.NewBatch()
	count, promised, lazy := l.writes.Load(), false, true
	for _, w := range writes {
		if w.fill != nil {
			w.fill(b)
		}
		promised, lazy = promised || w.promise, lazy && w.lazy
	}
	if promised {
		count++
		setRecord(b, 0, tagWrites, count)
	}
	if !b.Empty() {
		l.syncing.Store(true)
		check(b.Commit(&pebble.WriteOptions{Sync: !lazy && (!promised || !fault.Planted("skip-fsync"))}))
		l.syncing.Store(false)
		l.waited.Store(0)
	}
	check(b.Close())
	l.writes.Store(count)
	for _, w := range writes {
		if w.durable != nil {
			w.durable()
		}
	}
}

// write returns once w, and all that was queued before it, is durable.
func (l *logStore) write(w logWrite) {
	done := make(chan struct{})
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
	check(l.db.Close())
}
