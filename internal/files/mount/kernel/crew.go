package kernel

import (
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/base/procs"
)

const (
	maxIdleHands = 256
	// backlog is how many devices may wait for each hand.
	backlog = 8
	// stall is how long no hand may have looked for requests before another is called.
	stall = 2 * time.Millisecond
	// On a busy machine, a hand that yields its core between looks waits out other programs' turns, while one that sleeps is woken ahead
	// of them. So after it has lost a timeSlice that way, it only sleeps, for crowdedRest times as long.
	timeSlice      = time.Millisecond
	crowdedRest    = 100
	maxCrowdedRest = 2 * time.Second
	// keepProcessor is how long a hand waits before it tells Go's scheduler; see poll.
	keepProcessor = 10 * time.Millisecond
)

// Processors is the fewest that Go must be left, if the machine has them: one for the hand that waits, and one for all else.
const Processors = 2

// crew is the goroutines that serve all of a process's devices.
var crew = sync.OnceValues(newHands)

// hands wait for requests in an epoll of their own, in a blocking call. A request then wakes one thread, which
// answers it and waits again. In Go's poller it would also ready a goroutine, and wake a second thread to look for more.
//
// One hand waits at a time, and others come only for a backlog. Some hand is always present. One that is
// held up without going away, by a lock, a disk or a single busy mount, is relieved after stall.
type hands struct {
	epoll   int
	crowded time.Time // until when no hand yields; only the one that is waiting uses it

	mu       sync.Mutex
	devices  map[int32]*Device // by descriptor
	ready    []*Device         // whose events have been taken, and that no hand has begun on
	present  int               // hands that are neither away nor idle
	waiting  bool              // one of those is in await
	looks    int               // for requests, since the watch last came round
	watching bool
	begun    bool            // the first hand has been called
	idle     []chan struct{} // the last has the warmest stack
}

func newHands() (*hands, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &hands{epoll: epoll, devices: map[int32]*Device{}}, os.NewSyscallError("epoll_create1", err)
}

// add has a device served until remove.
func (h *hands) add(d *Device) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.begun { // present cannot tell, since a mount's background work may have gone away already
		h.begun = true
		h.call()
	}
	return d.control(func(fd int) error {
		h.devices[int32(fd)] = d
		return h.listen(unix.EPOLL_CTL_ADD, fd)
	})
}

// listen asks for an event at each new request, and for one now if the device has any.
func (h *hands) listen(op, fd int) error {
	return unix.EpollCtl(h.epoll, op, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(fd)})
}

func (h *hands) remove(d *Device) {
	h.mu.Lock()
	defer h.mu.Unlock()
	_ = d.control(func(fd int) error { // it may never have been added
		delete(h.devices, int32(fd))
		return unix.EpollCtl(h.epoll, unix.EPOLL_CTL_DEL, fd, nil)
	})
}

// call brings in one more hand, with the lock held.
func (h *hands) call() {
	h.present++
	if last := len(h.idle) - 1; last >= 0 {
		h.idle[last] <- struct{}{}
		h.idle = h.idle[:last]
		return
	}
	go h.run()
}

func (h *hands) run() {
	called, events := make(chan struct{}, 1), make([]unix.EpollEvent, 16)
	h.mu.Lock()
	defer h.mu.Unlock()
	for hurried := false; ; {
		switch {
		case len(h.ready) > 0:
			d := h.ready[0]
			h.ready = h.ready[:copy(h.ready, h.ready[1:])]
			h.mu.Unlock()
			hurried = d.work()
			h.mu.Lock()
		case !h.waiting:
			h.await(events, hurried)
		case len(h.idle) == maxIdleHands:
			h.present--
			return
		default:
			h.present--
			h.idle = append(h.idle, called)
			h.mu.Unlock()
			<-called
			h.mu.Lock()
		}
	}
}

// await waits for devices to be ready, without the lock.
func (h *hands) await(events []unix.EpollEvent, hurried bool) {
	h.waiting = true
	h.mu.Unlock()
	n := 0
	if start := time.Now(); hurried && start.After(h.crowded) {
		for n == 0 && time.Since(start) < patienceForNext {
			_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // the program may be waiting for this very core
			n = h.poll(events, 0)
		}
		if lost := time.Since(start); lost > timeSlice {
			h.crowded = time.Now().Add(min(crowdedRest*lost, maxCrowdedRest))
		}
	}
	if n == 0 && procs.Most >= Processors {
		n = h.poll(events, keepProcessor)
	}
	if n == 0 {
		n, _ = unix.EpollWait(h.epoll, events, -1) // only a signal makes it fail
	}
	h.mu.Lock()
	h.waiting = false
	h.looks++
	for _, event := range events[:max(n, 0)] {
		if d := h.devices[event.Fd]; d != nil {
			h.ready = append(h.ready, d)
		}
	}
	for extra := len(h.ready) / backlog; extra > 0; extra-- {
		h.call()
	}
	if !h.watching {
		h.watching = true
		go h.watch()
	}
}

// poll returns the number of events, which is negative after a signal.
//
// It keeps its processor while it sleeps. Otherwise the runtime's monitor would wake, take that away, and wake a thread to
// give it to, which together cost more than a request. The runtime interrupts the call by a signal when it needs the goroutine.
// See journal/lean-mounts.md.
func (h *hands) poll(events []unix.EpollEvent, wait time.Duration) int {
	n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(h.epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(wait.Milliseconds()), 0, 0)
	return int(n)
}

// watch relieves hands that are held up, and ends once there is nothing to do.
func (h *hands) watch() {
	for watching := true; watching; {
		time.Sleep(stall)
		h.mu.Lock()
		if h.looks == 0 && (!h.waiting || len(h.ready) > 0) {
			h.call()
		}
		watching = h.looks > 0 || !h.waiting || len(h.ready) > 0
		h.looks, h.watching = 0, watching
		h.mu.Unlock()
	}
}

// join counts the caller as a hand.
func (h *hands) join() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.present++
}

// leave is for a hand that stops serving d, which may have more requests.
func (h *hands) leave(d *Device) {
	_ = d.control(func(fd int) error { return h.listen(unix.EPOLL_CTL_MOD, fd) }) // it fails once d is closed
	h.mu.Lock()
	defer h.mu.Unlock()
	h.present--
	if h.present == 0 || h.present == 1 && h.waiting && len(h.ready) > 0 {
		h.call()
	}
}
