package workload

import (
	"sync"
	"time"

	h "github.com/tinedb/tine/test/chaos/history"
)

// A door lets writes share a commit only while many branches write through it, and none of them is in a hurry.
const (
	throngSize = 10
	throngPace = 60 * time.Millisecond
)

// thronging has many forks insert, update and delete single rows through one node, and read them as text, so that the door
// shares their commits and composes its answers. Their parent changes meanwhile, and in the end they all merge at once.
func thronging(e *episode) {
	e.ruled, e.history.Schema = true, false
	e.play(func(root *session) {
		busy := root.crowd()
		defer busy.disperse()
		busy.add(func(s *session) error { time.Sleep(4 * throngPace); return s.changeRow(swapKey) })
		busy.add(func(s *session) error { time.Sleep(throngPace); s.textual = true; return s.list(h.Rows) })
		var working, merging sync.WaitGroup
		working.Add(throngSize)
		for range throngSize {
			s, err := root.fork(root.branch, false)
			if err != nil {
				working.Done()
				continue
			}
			merging.Go(func() {
				key := 1 + s.rand.IntN(2)
				s.jostle(key, root.turn)
				working.Done()
				working.Wait()
				s.land(root.branch, key)
				s.release()
			})
		}
		merging.Wait()
	})
}

// jostle writes through the given node, under a reader and sometimes a second writer.
func (s *session) jostle(key, node int) {
	others := s.crowd()
	defer others.disperse()
	others.add(func(s *session) error {
		time.Sleep(throngPace)
		s.textual = true
		if s.rand.IntN(40) == 0 {
			return s.snapshot()
		}
		return s.list(h.Rows)
	})
	if s.rand.IntN(3) == 0 {
		rival := s.open(s.branch)
		rival.turn = node
		others.running.Go(func() {
			rival.repeat(others.stop, func() error { time.Sleep(3 * throngPace); return rival.changeRow(key) })
		})
	}
	s.hangUp()
	s.turn, s.textual = node, true
	for i := 0; i < 60 && !s.ending() && s.changeRow(key) == nil; i++ {
		time.Sleep(throngPace)
	}
}

// changeRow reads a row and changes it with one statement.
func (s *session) changeRow(key int) error {
	c := h.Rows.Cell(key)
	if err := s.do(h.Read, false, c); err != nil {
		return err
	}
	s.updates = true
	if s.last[c] == h.Absent || s.rand.IntN(2) == 0 {
		return s.do(h.Swap, false, c)
	}
	return s.do(h.Write, s.rand.IntN(3) == 0, c)
}
