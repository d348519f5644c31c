package filecache

import (
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/retry"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A program that walks a tree which the machine has not seen waits for a door at each directory, twice if it reads the files.
// Whatever its order, it finishes a subtree before it leaves that. So what it needs next is near: the rest of the smallest subtree around it.

const (
	// aheadAtOnce bounds the calls that are under way, so that one which a program is waiting for does not queue behind them.
	aheadAtOnce = 16
	// aheadVisits is how many entries that cost nothing may be passed for each that can be paid for.
	aheadVisits = 16
	// listedEntries is how many entries of a listing cost about what one file does.
	listedEntries = 16
)

// Ahead is one walk ahead of such a program, which fills the process's caches and nothing else.
type Ahead struct {
	From     string // the directory that the program is in
	Contents bool   // it reads files, and not only their names
	Credit   int    // in files that may be fetched; a listing counts as one at least
	Owner    filewire.Owner
	Spared   func(dir string) bool // as for Untouched; other directories are left out

	visits int
}

// WalkAhead starts one, unless too many guesses are under way. It calls done with the credit that is left.
func (c *Cache) WalkAhead(a Ahead, done func(left int)) (started bool) {
	a.visits = aheadVisits * a.Credit
	return c.guess(func() {
		for top, walked := a.From, "/"; top != walked && a.goesOn(); top, _ = filewire.Split(top) {
			c.walkBelow(&a, top, walked)
			walked = top
		}
		done(a.Credit)
	})
}

func (a *Ahead) goesOn() bool { return a.Credit > 0 && a.visits > 0 }

// walkBelow leaves out one subtree.
func (c *Cache) walkBelow(a *Ahead, top, walked string) {
	for pending := []string{top}; len(pending) > 0 && a.goesOn(); {
		rest := max(len(pending)-aheadAtOnce, 0)
		dirs := slices.Clone(pending[rest:])
		pending = pending[:rest]
		var files []*filewire.File
		for i, l := range slices.Backward(c.listAhead(a, dirs)) {
			a.visits -= len(l.Entries)
			for _, e := range slices.Backward(l.Entries) { // so that the first is taken first, as most programs do
				if !e.File.Mode.IsDir() {
					files = append(files, e.File)
				} else if path := filewire.Join(dirs[i], e.File.Name); path != walked {
					pending = append(pending, path)
				}
			}
		}
		if a.Contents {
			c.gatherAhead(a, files)
		}
	}
}

// listAhead has an empty listing for a directory that is large, has been changed or cannot be listed.
func (c *Cache) listAhead(a *Ahead, dirs []string) []*Listing {
	listings, fetched := make([]*Listing, len(dirs)), make([]bool, len(dirs))
	var calls errgroup.Group
	for i, dir := range dirs {
		spared := a.Spared(dir)
		listings[i] = c.Untouched(dir, spared)
		if listings[i] == nil && spared {
			fetched[i] = true
			calls.Go(func() (err error) {
				c.guarded(func() { listings[i], err = c.ListUntouched(c.ctx, dir, a.Owner, true, 1) })
				return err
			})
		}
	}
	if calls.Wait() != nil { // a program will hear why, if it matters
		a.visits = 0
	}
	for i, l := range listings {
		if l == nil {
			listings[i] = &Listing{}
		}
		if fetched[i] {
			a.Credit -= 1 + len(listings[i].Entries)/listedEntries
		}
	}
	return listings
}

func (c *Cache) gatherAhead(a *Ahead, files []*filewire.File) {
	for some := range slices.Chunk(files, filewire.MaxGather) {
		for len(c.host.guesses) > maxGuesses/2 || c.gathering.Load() >= aheadAtOnce {
			if !retry.Sleep(c.ctx, time.Millisecond) {
				a.visits = 0
				return
			}
		}
		if a.Credit > 0 {
			a.Credit -= c.Gather(slices.Values(some), a.Credit)
		}
	}
}
