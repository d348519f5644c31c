package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/client"
	h "github.com/tinedb/tine/test/chaos/history"
)

// swapKey is the key that conditional writes use. Its objects' ETags are always their MD5.
const swapKey = 0

// An attempt is given twice as long as the one before, within these bounds.
const shortestAttempt, longestAttempt = time.Second, 16 * time.Second

var errGone = errors.New("the branch is discarded")

// session is one client of one branch. It does one thing at a time.
type session struct {
	*episode
	branch   client.Branch
	rand     *rand.Rand
	patience time.Duration
	timeout  time.Duration // of a first attempt. Only a patient client hears what a stalled node has to say.
	turn     int           // picks the node
	direct   bool
	stock    bool          // it has one address for each door, and no timeout
	updates  bool          // it changes a row by UPDATE, where there is one
	textual  bool          // it asks for all results as text, as most drivers do
	text     []byte        // of the joined file or object that is on its way
	hasty    bool          // it interrupts its own SQL writes
	latency  time.Duration // of the last that it let finish
	conn     *pgx.Conn
	mounted  *mount
	local    bool             // its mount owns the branch
	hold     time.Duration    // see order
	last     [h.Cells]h.Value // as it last read them
}

func (s *session) close() {
	s.hangUp()
	if s.mounted != nil {
		s.mounted.close()
	}
}

func (s *session) think() { time.Sleep(time.Duration(s.rand.Int64N(int64(2*s.Think + 1)))) }

// do makes attempts, each on the next node, until one is answered. Each attempt
// is an operation of its own and writes new values, since one that timed out may
// still take effect.
func (s *session) do(kind h.Kind, deletes bool, cells ...h.Cell) error {
	door := [...]func(context.Context, *h.Op) error{s.viaSQL, s.viaFiles, s.viaS3, s.viaSQL}[cells[0].Store()]
	limit := s.timeout
	if cells[0].Store() == h.Files {
		limit = longestAttempt
		if s.mounted != nil {
			door = s.viaMount
		}
	}
	if s.joined {
		door = s.joining(door)
	}
	if s.stock {
		limit = s.Patience
	}
	for deadline, pause := time.Now().Add(s.patience), 10*time.Millisecond; ; pause = min(2*pause, 200*time.Millisecond) {
		op := h.Op{Kind: kind, Branch: s.branch.Name, Values: h.Values{}}
		for _, c := range cells {
			op.Values[c] = h.Absent
			if kind != h.Read && !deletes {
				op.Values[c] = h.Value(s.written.Add(1))
			}
		}
		if kind == h.Swap {
			op.Expect = s.last[cells[0]]
		}
		ctx, cancel := context.WithTimeout(s.life, limit)
		err := s.record(&op, func() error {
			err := door(ctx, &op)
			op.Hung = s.stock && err != nil && ctx.Err() != nil && s.life.Err() == nil
			return err
		})
		if ctx.Err() != nil && !s.stock {
			limit = min(2*limit, longestAttempt)
		}
		cancel()
		switch {
		case err == nil:
			for c, v := range op.Values {
				s.last[c] = v
			}
			return nil
		case op.Gone || s.discarded(s.branch.Name):
			return errGone
		case time.Now().After(deadline) || s.life.Err() != nil:
			s.abandon(s.branch.Name)
			return fmt.Errorf("gave up after %v: %v", s.patience, op)
		}
		s.turn++
		time.Sleep(pause)
	}
}

func (s *session) list(store h.Store) error {
	if s.nested && store == h.Files { // no one call lists them
		return s.do(h.Read, false, store.Cell(s.rand.IntN(h.Keys)))
	}
	return s.do(h.Read, false, store.Cell(0), store.Cell(1), store.Cell(2))
}

// survey reads every cell.
func (s *session) survey() error {
	err := s.list(h.Rows)
	for c := h.Files.Cell(0); int(c) < s.history.Stores()*h.Keys && err == nil; c++ {
		err = s.do(h.Read, false, c)
	}
	return err
}

// glance reads one key of every store, in any order: the way to see part of a merge.
func (s *session) glance() error {
	key := s.rand.IntN(h.Keys)
	for _, store := range s.rand.Perm(s.history.Stores()) {
		if err := s.do(h.Read, false, h.Store(store).Cell(key)); err != nil {
			return err
		}
	}
	return nil
}

// cycle writes a row, a file and an object in turn: the way to see an inexact fork.
func (s *session) cycle(key int) error {
	for store := range h.Store(s.history.Stores()) {
		if err := s.do(h.Write, false, store.Cell(key)); err != nil {
			return err
		}
	}
	return nil
}

// dabble does one thing at random, and seldom changes any key but its own.
func (s *session) dabble(key int) error {
	store := h.Store(s.rand.IntN(s.history.Stores()))
	if s.mounted != nil && s.rand.IntN(4) > 0 {
		store = h.Files
	}
	anyKey := s.rand.IntN(h.Keys)
	if s.rand.IntN(30) == 0 {
		key = anyKey
	}
	switch n, c := s.rand.IntN(100), store.Cell(key); {
	case n < 25:
		return s.do(h.Read, false, c)
	case n < 50:
		return s.do(h.Read, false, store.Cell(anyKey))
	case n < 62 && store != h.Schema:
		return s.list(store)
	case n < 66 && store != h.Schema:
		return s.do(h.Write, true, c)
	case n < 68 && store == h.Rows:
		return s.do(h.Write, false, c, store.Cell(anyKey))
	case n < 80 && (store == h.Rows || store == h.Objects) && key == swapKey && s.last[c] > 0:
		return s.do(h.Swap, false, c)
	default:
		return s.do(h.Write, false, c)
	}
}

// repeat acts until stop is closed, or an action fails.
func (s *session) repeat(stop <-chan struct{}, act func() error) {
	defer s.close()
	for act() == nil {
		select {
		case <-stop:
			return
		default:
			s.think()
		}
	}
}
