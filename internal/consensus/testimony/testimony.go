// Package testimony holds back answers until something outside the cluster has heard how far the cluster has got.
//
// The first witness is asked as a rule, and the second while the first is deaf. If both are, nobody waits. Each has one note
// on its way at most, which serves all who came before it left. See journal/witnessing-every-write.md.
package testimony

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
)

const (
	noteLimit = 2 * time.Second
	notePause = 500 * time.Millisecond // after a failure
)

// Numbers only rise. Each has a key.
type Numbers map[uint64]uint64

// beyond returns those that are higher than another's.
func (n Numbers) beyond(other Numbers) Numbers {
	rest := maps.Clone(n)
	maps.DeleteFunc(rest, func(key, number uint64) bool { return number <= other[key] })
	return rest
}

func (n Numbers) covers(other Numbers) bool {
	for key, number := range other {
		if n[key] < number {
			return false
		}
	}
	return true
}

func (n Numbers) raise(to Numbers) {
	for key, number := range to {
		n[key] = max(n[key], number)
	}
}

// Witness is somewhere to keep numbers.
type Witness struct {
	// Note gives the first witness the numbers that have risen. It gives the second all that the first lacks, in
	// place of whatever that had, and so in the end none.
	Note func(context.Context, Numbers) error
	// Patience is how long a note may take before the witness counts as deaf.
	Patience func() time.Duration
}

type witness struct {
	Witness
	heard Numbers
	deaf  bool // from a note that fails or is late, until one that is neither
	wake  chan struct{}
}

func (w *witness) rouse() {
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

// Testimony is what a node has to tell, and who has heard it.
type Testimony struct {
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu            sync.Mutex
	told          Numbers
	first, second witness
	changed       chan struct{} // closed when a witness has heard more, or has become deaf
}

// Start returns a Testimony that runs until Close.
func Start(first, second Witness) *Testimony {
	t := &Testimony{told: Numbers{}, changed: make(chan struct{})}
	t.ctx, t.stop = context.WithCancel(context.Background())
	t.first = witness{Witness: first, heard: Numbers{}, wake: make(chan struct{}, 1)}
	t.second = witness{Witness: second, heard: Numbers{}, wake: make(chan struct{}, 1)}
	t.running.Go(func() { t.attend(&t.first, t.noteFirst) })
	t.running.Go(func() { t.attend(&t.second, t.noteSecond) })
	return t
}

// Close makes Tell fail.
func (t *Testimony) Close() {
	t.stop()
	t.running.Wait()
}

var errClosed = branch.ErrUnavailable.Withf("the node is stopping; the command has been applied, but not witnessed")

// Tell returns once a witness has heard some numbers, or both are deaf.
func (t *Testimony) Tell(ctx context.Context, numbers Numbers) error {
	t.mu.Lock()
	t.told.raise(numbers)
	for !t.heard(numbers) {
		t.first.rouse()
		if t.first.deaf {
			t.second.rouse()
			if t.second.deaf {
				break
			}
		}
		changed := t.changed
		t.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-t.ctx.Done():
			return errClosed
		}
		t.mu.Lock()
	}
	t.mu.Unlock()
	return nil
}

func (t *Testimony) heard(numbers Numbers) bool {
	for key, number := range numbers {
		if max(t.first.heard[key], t.second.heard[key]) < number {
			return false
		}
	}
	return true
}

// attend calls note, with the lock held, whenever a witness is roused, and again after a failure.
func (t *Testimony) attend(w *witness, note func() error) {
	for {
		select {
		case <-w.wake:
		case <-t.ctx.Done():
			return
		}
		t.mu.Lock()
		err := note()
		t.mu.Unlock()
		if err != nil && retry.Sleep(t.ctx, notePause) {
			w.rouse()
		}
	}
}

func (t *Testimony) announce() {
	close(t.changed)
	t.changed = make(chan struct{})
}

func (t *Testimony) noteFirst() error {
	due := t.told.beyond(t.first.heard)
	if len(due) == 0 {
		return nil
	}
	if err := t.send(&t.first, due); err != nil {
		return err
	}
	t.first.heard.raise(due)
	if len(t.second.heard) > 0 {
		t.second.rouse() // its note may be needed no more
	}
	return nil
}

func (t *Testimony) noteSecond() error {
	due := t.told.beyond(t.first.heard)
	switch {
	case t.first.deaf && !t.second.heard.covers(due):
	case t.first.heard.covers(t.second.heard) && (len(t.second.heard) > 0 || t.second.deaf):
		due = Numbers{}
	default:
		return nil
	}
	if err := t.send(&t.second, due); err != nil {
		return err
	}
	t.second.heard = due
	t.second.rouse() // the first may have heard all that meanwhile
	return nil
}

// send lets go of the lock while a note is on its way.
func (t *Testimony) send(w *witness, numbers Numbers) error {
	late, ended := false, false
	alarm := time.AfterFunc(w.Patience(), func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if !ended {
			late, w.deaf = true, true
			t.announce()
		}
	})
	defer alarm.Stop()
	ctx, cancel := context.WithTimeout(t.ctx, w.Patience()+noteLimit)
	defer cancel()
	t.mu.Unlock()
	err := w.Note(ctx, numbers)
	t.mu.Lock()
	t.announce() // the caller keeps the lock until it has taken in the outcome
	ended = true
	w.deaf = (late || err != nil) && t.ctx.Err() == nil // after Close, Tell is to fail
	return err
}
