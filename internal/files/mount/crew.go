package mount

import "sync"

const maxIdleHands = 256

// crew is the goroutines that serve a process's devices. One that its device no longer
// needs waits here for another, since growing a new stack costs more than most requests do.
var crew hands

type hands struct {
	mu   sync.Mutex
	idle []chan *device // the last has the warmest stack
}

// send has a goroutine work for d.
func (h *hands) send(d *device) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if last := len(h.idle) - 1; last >= 0 {
		h.idle[last] <- d
		h.idle = h.idle[:last]
		return
	}
	go h.run(d)
}

func (h *hands) run(d *device) {
	next := make(chan *device, 1)
	for d.work(); h.rest(next); {
		(<-next).work()
	}
}

func (h *hands) rest(next chan *device) (kept bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.idle) == maxIdleHands {
		return false
	}
	h.idle = append(h.idle, next)
	return true
}
