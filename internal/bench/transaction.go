package bench

import (
	"context"
	"slices"

	"github.com/tinedb/tine/internal/bench/model"
)

const (
	// longestTransaction is in statements. Each of a fair rollout's begins with a write, and takes in the reads and writes of rows that follow.
	longestTransaction = 5
	// holderEvery is how many fair rollouts there are for each that keeps a write open while its model thinks.
	holderEvery = 4
)

// transaction is one that a fair rollout has open.
type transaction struct {
	left  int      // statements before its commit
	begun bool     // on the present connection
	redo  []change // its writes so far, in a form that is right even if a lost commit took effect
}

// begin opens a transaction for a write, if the session uses them and has none. The next statement sends its BEGIN.
func (s *session) begin() {
	if s.transacts && s.pending == nil {
		s.pending = &transaction{left: 1 + s.random.IntN(longestTransaction)}
	}
}

// resume makes sure that the connection is in the session's transaction. After a failure it starts that again, as an application would.
func (s *session) resume(ctx context.Context) error {
	if s.pending == nil || s.pending.begun {
		return nil
	}
	conn := s.conns[s.turn%len(s.conns)]
	if _, err := conn.Exec(ctx, "BEGIN"); err != nil {
		return err
	}
	for _, c := range s.pending.redo {
		if _, err := conn.Exec(ctx, c.sql, typed(c.args)...); err != nil {
			return err
		}
	}
	s.pending.begun = true
	return nil
}

// wrote notes a write that the open transaction, if any, would lose.
func (s *session) wrote(c change) {
	if s.pending != nil {
		s.pending.redo = append(s.pending.redo, c)
	}
}

// counted follows each operation on rows, and commits a transaction that has had its last.
func (s *session) counted(ctx context.Context) error {
	if s.pending == nil {
		return nil
	}
	s.pending.left--
	if s.pending.left > 0 {
		return nil
	}
	return s.finish(ctx)
}

// finish commits the open transaction, if there is one.
func (s *session) finish(ctx context.Context) error {
	if s.pending == nil {
		return nil
	}
	defer func() { s.pending = nil }()
	return s.do(ctx, "row commit", func(ctx context.Context, _ bool) error {
		conn, err := s.conn(ctx)
		if err != nil {
			return err
		}
		tag, err := conn.Exec(ctx, "COMMIT")
		if err == nil && tag.String() != "COMMIT" {
			return mismatchf("COMMIT was answered with %s", tag)
		}
		return err
	})
}

// playAndHold plays a turn with one of its writes of rows moved to the end, and leaves that one's transaction open.
func (s *session) playAndHold(ctx context.Context, cards []byte) error {
	at := slices.IndexFunc(cards, func(i byte) bool { return s.mix[i].write && s.mix[i].kind < model.File })
	if at < 0 {
		return s.play(ctx, cards)
	}
	if err := s.play(ctx, slices.Concat(cards[:at], cards[at+1:])); err != nil {
		return err
	}
	last := s.mix[cards[at]]
	return last.run(s, ctx, last.kind, s.draw(last.kind))
}
