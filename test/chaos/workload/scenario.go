package workload

import (
	"cmp"
	"context"
	"errors"
	"path"
	"sync"
	"time"

	"github.com/tinedb/tine/client"
	h "github.com/tinedb/tine/test/chaos/history"
)

// Scenario is what each episode does.
type Scenario func(e *episode)

// Scenarios are the scenarios by name.
var Scenarios = map[string]Scenario{
	"mixed":     rooted(mixed),
	"merges":    rooted(merges),
	"discards":  rooted(discards),
	"commits":   rooted(commits),
	"edits":     rooted(edits),
	"answers":   rooted(answers),
	"anywhere":  rooted(anywhere),
	"combine":   combining,
	"appends":   rooted(appends),
	"owned":     rooted(owned),
	"throng":    thronging,
	"pages":     paging,
	"medley":    medley,
	"shortcuts": shortcuts,
}

func rooted(work func(root *session)) Scenario { return func(e *episode) { e.play(work) } }

// medley gives each episode one of the other scenarios, and to some of them nested files or a schema that changes.
func medley(e *episode) {
	choice := e.seeds.IntN(12)
	e.nested = e.seeds.IntN(2) == 0
	e.history.Schema = e.history.Schema && e.seeds.IntN(2) == 0
	switch {
	case choice < 2:
		e.play(mixed)
	case choice < 5:
		e.history.Schema = false // a branch with a schema of its own keeps no answers
		e.play(answers)
	case choice < 9:
		e.play(anywhere)
	case choice < 11:
		combining(e)
	default:
		e.play(appends)
	}
}

// shortcuts gives each episode one of the scenarios in which a node or a mount takes one.
func shortcuts(e *episode) {
	switch choice := e.seeds.IntN(8); {
	case choice < 3:
		thronging(e)
	case choice < 5:
		paging(e)
	default:
		e.nested = e.seeds.IntN(2) == 0
		e.play(owned)
	}
}

// play does the work on a root, which is main or a fork of it.
func (e *episode) play(work func(root *session)) {
	root := e.open(e.main)
	end := root.close
	if root.rand.IntN(3) == 0 {
		e.used.Store(e.area, nil)
	} else {
		var err error
		if root, err = e.fork(e.main, false); err != nil {
			return
		}
		end = root.discard
	}
	if e.must("making the directory", e.insist(e.life, func(ctx context.Context) error {
		return filesOf(root.branch).MkdirAll(ctx, path.Dir(pathOf(e.area, 0)), 0o755)
	})) && (!e.history.Schema || e.must("making the table", root.makeTable())) {
		_, _ = root.cycle(1), root.cycle(2)
		work(root)
	}
	root.linger(end)
}

// crowd is the clients that keep a branch busy.
type crowd struct {
	*episode
	branch  client.Branch
	stop    chan struct{}
	running sync.WaitGroup
}

func (s *session) crowd() *crowd {
	return &crowd{episode: s.episode, branch: s.branch, stop: make(chan struct{})}
}

func (c *crowd) add(act func(*session) error) {
	s := c.open(c.branch)
	c.running.Go(func() { s.repeat(c.stop, func() error { return act(s) }) })
}

// addMounts returns once two more clients are at work, each through a mount of its own.
func (c *crowd) addMounts(key int) {
	for side := range 2 {
		s := c.open(c.branch)
		if !s.takeMount(side) {
			return
		}
		// A mount caches only while others leave the branch's files alone, so each has quiet spells.
		c.running.Go(func() {
			s.repeat(c.stop, func() error {
				if s.rand.IntN(10) == 0 {
					time.Sleep(20 * s.Think)
				}
				if s.rand.IntN(3) == 0 {
					return s.dabble(key)
				}
				return s.do(h.Read, false, h.Files.Cell(s.rand.IntN(h.Keys)))
			})
		})
	}
}

func (s *session) takeMount(side int) bool {
	return s.must("mounting", s.insist(s.life, func(context.Context) (err error) {
		s.mounted, err = s.mount(s.branch, side, s.local)
		return err
	}))
}

func (c *crowd) disperse() {
	close(c.stop)
	c.running.Wait()
}

// snapshot takes one, reads it and lets it go.
func (s *session) snapshot() error {
	snapshot, err := s.fork(s.branch, true)
	if err == nil {
		snapshot.release()
	}
	return err
}

// release discards the branch, now or later.
func (s *session) release() {
	if s.rand.IntN(5) > 0 {
		s.discard()
		return
	}
	s.linger(s.discard)
}

// mixed has everything: a busy root, and rollouts that come and go two at a time.
func mixed(root *session) {
	busy := root.crowd()
	defer busy.disperse()
	if root.Tine != "" && root.rand.IntN(2) == 0 {
		busy.addMounts(swapKey)
	}
	if root.rand.IntN(3) > 0 {
		busy.add(func(s *session) error { return s.cycle(swapKey) })
		busy.add(func(s *session) error { return s.dabble(swapKey) })
	}
	busy.add(func(s *session) error { return s.dabble(swapKey) })
	busy.add((*session).glance)
	busy.addStock(func(s *session) error { return s.dabble(swapKey) })
	busy.add(func(s *session) error { time.Sleep(5 * s.Think); return s.snapshot() })
	root.rollouts(3, func(s *session, key int) {
		others := s.crowd()
		if s.Tine != "" && s.rand.IntN(8) == 0 {
			others.addMounts(key)
		}
		others.add(func(s *session) error { return s.dabble(key) })
		err := s.cycle(key)
		for i := s.rand.IntN(20); i > 0 && err == nil; i-- {
			s.think()
			err = s.dabble(key)
		}
		others.disperse()
		if s.rand.IntN(4) > 0 {
			s.land(root.branch, key)
		} else if child := s.raceDiscard(); child != nil {
			child.merge(root.branch)
			child.release()
		}
	})
}

// merges lands one change after another, while readers and forks look for half of one.
func merges(root *session) {
	busy := root.crowd()
	defer busy.disperse()
	for _, act := range []func(*session) error{(*session).glance, (*session).snapshot, func(s *session) error { return s.dabble(swapKey) }} {
		busy.add(func(s *session) error { time.Sleep(10 * s.Think); return act(s) })
	}
	root.rollouts(5, func(s *session, key int) {
		_ = s.cycle(key)
		s.land(root.branch, key)
	})
}

// discards makes a chain, each link of which is discarded as the next is forked from it.
func discards(root *session) {
	for range 4 {
		s, _ := root.fork(root.branch, false)
		for depth := root.rand.IntN(8); s != nil; depth-- {
			_ = s.cycle(s.rand.IntN(h.Keys))
			if depth == 0 && s.rand.IntN(4) == 0 {
				s.linger(s.discard)
				break
			}
			s = s.raceDiscard()
		}
	}
}

// commits interrupts row writes just as they commit, under readers and forks that look for one that is later lost.
// Each branch offers one such commit at most while the standbys are away, so there are many.
func commits(root *session) {
	var branches sync.WaitGroup
	watch := func(s *session) {
		busy := s.crowd()
		defer busy.disperse()
		busy.add(func(s *session) error { s.direct = false; return s.list(h.Rows) })
		busy.add(func(s *session) error { time.Sleep(50 * s.Think); return s.snapshot() })
		s.direct, s.hasty = false, true
		s.hangUp()
		for i := 0; i < 200 && !s.ending() && s.do(h.Write, false, h.Rows.Cell(s.rand.IntN(h.Keys))) == nil; i++ {
			s.think()
		}
		s.hasty = false
	}
	for range 3 {
		if fork, err := root.fork(root.branch, false); err == nil {
			branches.Go(func() { watch(fork); fork.release() })
		}
	}
	watch(root)
	branches.Wait()
}

// edits holds a file open in a mount, as an editor might, while merges replace and remove it.
func edits(root *session) {
	file := h.Files.Cell(1)
	busy := root.crowd()
	defer busy.disperse()
	busy.add(func(s *session) error { return s.do(h.Read, false, file) })
	busy.add(func(s *session) error {
		if s.mounted == nil && !s.takeMount(s.turn%2) {
			return errors.New("no mount")
		}
		s.hold = time.Duration(s.rand.Int64N(int64(20*s.Think + 1)))
		time.Sleep(s.hold)
		return s.do(h.Write, false, file)
	})
	root.rollouts(10, func(s *session, _ int) {
		_ = s.do(h.Write, s.rand.IntN(2) == 0, file)
		s.land(root.branch, 1)
	})
}

// rollouts does the work in two lanes of n forks each. Each lane has a key to change.
func (s *session) rollouts(n int, work func(s *session, key int)) {
	var lanes sync.WaitGroup
	for lane := range 2 {
		lanes.Go(func() {
			for range n {
				fork, err := s.fork(s.branch, false)
				if err != nil {
					return
				}
				key := 1 + lane
				if fork.rand.IntN(6) == 0 {
					key = fork.rand.IntN(h.Keys)
				}
				work(fork, key)
				if !s.discarded(fork.branch.Name) {
					fork.release()
				}
				if s.ending() {
					return
				}
			}
		})
	}
	lanes.Wait()
}

// land merges the branch, sometimes twice. If a write to it may yet arrive, nobody
// could say what the merge should bring, so a fork of it is merged in its place.
func (s *session) land(into client.Branch, key int) {
	if s.inDoubt(s.branch.Name) || s.rand.IntN(8) == 0 {
		if child, err := s.fork(s.branch, false); err == nil {
			child.merge(into)
			child.release()
		}
		return
	}
	if !s.merge(into) {
		return
	}
	// What it writes now and never merges is dropped with it, and must take nothing along that has landed.
	if next := s.rand.IntN(4); next < 2 && s.cycle(key) == nil && next == 0 && !s.inDoubt(s.branch.Name) {
		s.merge(into)
	}
}

// raceDiscard discards the branch under a reader, which may write too, and a fork, and returns the fork if it won.
func (s *session) raceDiscard() (child *session) {
	var racing sync.WaitGroup
	reader := s.open(s.branch)
	reader.timeout = longestAttempt
	if s.conn != nil && s.rand.IntN(2) == 0 {
		reader.conn, s.conn = s.conn, nil
	}
	s.later.Go(func() { // so that reclaim can overtake it
		defer reader.close()
		act := reader.glance
		if reader.rand.IntN(4) == 0 {
			act = func() error { return cmp.Or(reader.glance(), reader.cycle(swapKey)) }
		}
		for err := act(); err == nil && !s.discarded(s.branch.Name); {
			err = act()
		}
	})
	racing.Go(func() { child, _ = s.fork(s.branch, false) })
	time.Sleep(time.Duration(s.rand.Int64N(s.forkTime.Load() + 1)))
	s.discard()
	racing.Wait()
	return child
}
