package journal

import "golang.org/x/sys/unix"

// New memory costs twenty times what it does to fill it. So all but the start of a log is in blocks, which are used again.
const (
	blockSize = 128 << 10
	arenaSize = 256 << 20 // of one mapping
	// maxWarm is how many free blocks keep their memory.
	maxWarm = 64 << 20 / blockSize
)

// block is the place of one in slot zero.
type block uint32

type blocks struct {
	arenas     [][]byte
	made       block
	warm, cold []block        // that are free
	claimed    map[block]bool // by Resume, until Settle
}

// memoryOf is called with the lock.
func (s *Store) memoryOf(b block) ([]byte, error) {
	at := int(b) * blockSize
	for len(s.arenas) <= at/arenaSize {
		arena, err := unix.Mmap(s.fd, int64(len(s.arenas))*arenaSize, arenaSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			return nil, err
		}
		s.arenas = append(s.arenas, arena)
	}
	return s.arenas[at/arenaSize][at%arenaSize:][:blockSize], nil
}

// claim is memoryOf for a block of a log that is being resumed.
func (s *Store) claim(b block) ([]byte, error) {
	s.claimed[b], s.made = true, max(s.made, b+1)
	return s.memoryOf(b)
}

func (s *Store) take() (block, []byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.made
	if last := len(s.warm) - 1; last >= 0 {
		b, s.warm = s.warm[last], s.warm[:last]
	} else if last := len(s.cold) - 1; last >= 0 {
		b, s.cold = s.cold[last], s.cold[:last]
	} else {
		s.made++
	}
	memory, err := s.memoryOf(b)
	return b, memory, err
}

func (s *Store) giveBack(free []block) {
	s.mu.Lock()
	kept := min(len(free), maxWarm-len(s.warm))
	s.warm = append(s.warm, free[:kept]...)
	s.mu.Unlock()
	if kept == len(free) {
		return
	}
	for _, b := range free[kept:] {
		_ = s.punch(int64(b)*blockSize, blockSize) // or it only keeps its memory
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cold = append(s.cold, free[kept:]...)
}

// Settle frees the blocks that no Log has. It follows the last Resume, and precedes any record.
func (s *Store) Settle() {
	var free []block
	for b := range s.made {
		if !s.claimed[b] {
			free = append(free, b)
		}
	}
	s.claimed = nil
	s.giveBack(free)
	used := int64(s.made) * blockSize
	_ = s.punch(used, halfSize-used) // or they only keep their memory
}
