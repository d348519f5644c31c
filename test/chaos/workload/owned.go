package workload

import (
	"time"

	h "github.com/tinedb/tine/test/chaos/history"
)

// owned gives each rollout a local mount, through which one client writes its files between writes of rows and objects.
// Others read the branch, and fork it, meanwhile. A write counts as made when its file is closed, with no fsync,
// so the ordinary model demands of every reader and cut all that the mount had.
func owned(root *session) {
	root.rollouts(3, func(s *session, key int) {
		writer := s.open(s.branch)
		writer.local = true
		if s.Tine == "" || !writer.takeMount(s.rand.IntN(2)) {
			return
		}
		busy := s.crowd()
		busy.add((*session).glance)
		busy.add(func(s *session) error { return s.list(h.Files) })
		busy.add(func(s *session) error { time.Sleep(s.Think); return s.snapshot() })
		if reader := s.open(s.branch); s.rand.IntN(2) == 0 && reader.takeMount(s.rand.IntN(2)) {
			busy.running.Go(func() { reader.repeat(busy.stop, func() error { return reader.do(h.Read, false, h.Files.Cell(key)) }) })
		}
		var err error
		for i := 20 + s.rand.IntN(100); i > 0 && err == nil && !s.ending(); i-- {
			if writer.rand.IntN(10) == 0 { // the mount then rests
				time.Sleep(20 * s.Think)
			}
			if writer.rand.IntN(4) == 0 {
				err = writer.dabble(key)
			} else {
				err = writer.cycle(key)
			}
		}
		busy.disperse()
		if s.rand.IntN(2) == 0 { // the merge has to fetch the last writes
			writer.land(root.branch, key)
			writer.close()
		} else { // the unmount has to send them
			writer.close()
			s.land(root.branch, key)
		}
	})
}
