package workload

import (
	"time"

	h "github.com/tinedb/tine/test/chaos/history"
)

// answers has forks read the same few rows over and over, through every node, so that doors keep the answers.
// Each fork then meets, in any order, what must end them: a write through one node, one through another, and a merge.
func answers(root *session) {
	busy := root.crowd()
	defer busy.disperse()
	busy.add(func(s *session) error {
		time.Sleep(30 * s.Think)
		return s.do(h.Write, s.rand.IntN(8) == 0, h.Rows.Cell(swapKey))
	})
	for range 2 { // of two swaps that race, only one may win
		busy.add(func(s *session) error {
			time.Sleep(time.Until(time.Now().Truncate(30 * s.Think).Add(30 * s.Think)))
			if c := h.Rows.Cell(swapKey); s.do(h.Read, false, c) == nil && s.last[c] > 0 {
				return s.do(h.Swap, false, c)
			}
			return nil
		})
	}
	root.rollouts(2, func(s *session, key int) {
		readers := s.crowd()
		read := func(s *session) error {
			if s.rand.IntN(4) == 0 {
				return s.list(h.Rows)
			}
			return s.do(h.Read, false, h.Rows.Cell([]int{key, key, s.rand.IntN(h.Keys)}[s.rand.IntN(3)]))
		}
		for node := range s.branch.Doors.SQL {
			reader := s.open(s.branch)
			reader.turn = node
			readers.running.Go(func() { reader.repeat(readers.stop, func() error { return read(reader) }) })
		}
		readers.addStock(read)
		for i := 0; i < 8 && !s.ending(); i++ {
			time.Sleep(time.Duration(s.rand.Int64N(int64(40*s.Think + 1))))
			if s.unsettle(key) != nil || read(s) != nil {
				break
			}
		}
		readers.disperse()
		s.land(root.branch, key)
	})
}

// unsettle changes one of the branch's rows.
func (s *session) unsettle(key int) error {
	switch s.rand.IntN(12) {
	case 0:
		s.hangUp()
		s.turn++
	case 1:
		child, err := s.fork(s.branch, false)
		if err != nil {
			return err
		}
		_ = child.do(h.Write, false, h.Rows.Cell(key))
		child.land(s.branch, key)
		child.release()
		return nil
	}
	s.updates = s.rand.IntN(3) > 0
	return s.do(h.Write, s.rand.IntN(8) == 0, h.Rows.Cell(key))
}
