package mount

import "golang.org/x/sys/unix"

// expectation is a directory that a visit makes for its mount. Its process may be killed before it has handed that over, or after it has unmounted it.
type expectation struct {
	dir    string
	pid    int
	lodged bool // the mount is being opened or served, perhaps for other tenants
}

func (ls *lodgings) expect(r *handed, pid int) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if pid != 0 {
		ls.expected[r.Key] = &expectation{dir: r.Dir, pid: pid}
	}
}

// expecting reports whether a directory may yet have to be removed.
func (ls *lodgings) expecting() bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return len(ls.expected) > 0
}

func (ls *lodgings) arrive(key uint64) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if e := ls.expected[key]; e != nil {
		e.lodged = true
	}
}

// vacate undoes arrive. The caller holds the lock.
func (ls *lodgings) vacate(key uint64) {
	if e := ls.expected[key]; e != nil {
		e.lodged = false
	}
}

// disregard is for a mount that goes to another process.
func (ls *lodgings) disregard(key uint64) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	delete(ls.expected, key)
}

// sweep removes what visits that have ended left behind. The caller holds the lock.
func (ls *lodgings) sweep(seen census) {
	for key, e := range ls.expected {
		// The message that announced a mount may end after that has arrived, and vacate it.
		inUse := ls.byKey[key] != nil && !ls.byKey[key].Ending
		if e.lodged || inUse || !seen.hasEnded(e.pid) {
			continue
		}
		delete(ls.expected, key)
		go func() {
			if unix.Rmdir(e.dir) == unix.EBUSY && detach(e.dir) == nil {
				_ = unix.Rmdir(e.dir) // if it is empty
			}
		}()
	}
}
