package rowstore

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
)

// Fence makes every later read or write of these branches fail. The fence of
// ids[i] also takes in the gaps[i] ids before it, which must have other homes,
// so that fences join up although a server is home to only some branches.
func (s *Store) Fence(ctx context.Context, ids []branch.ID, gaps ...branch.ID) error {
	return classify("fencing branches", s.witnessed(ctx, s.decisions, func(conn *pgxpool.Conn) error {
		// An earlier fence may be waiting for a standby. A caller that gave up behind it would leave a backend there.
		_, err := conn.Exec(ctx, `SELECT set_config('lock_timeout', '2s', true), tine.fence($1, $2, $3)`, ids, gaps, max(s.Discards(), 1))
		return err
	}))
}

// Discards is Config.Discards, or zero. A branch that this node still took for
// live after it returned n has no fence in a database whose tine.last_fence is at most n.
func (s *Store) Discards() int64 {
	if s.discards == nil {
		return 0
	}
	return s.discards()
}

// Hold refuses writes to every fork's rows, or allows them again. A transaction
// that has written already can still commit; see Writing.
func (s *Store) Hold(ctx context.Context, hold branch.Hold) error {
	return classify("holding the forks' writes", s.witnessed(ctx, s.decisions, func(conn *pgxpool.Conn) error {
		_, err := conn.Exec(ctx, `SELECT tine.hold($1)`, int64(hold))
		return err
	}))
}

// Writing returns the forks in which an open transaction may have written.
func (s *Store) Writing(ctx context.Context) (ids []branch.ID, err error) {
	err = s.admin.QueryRow(ctx, `SELECT tine.writing()`).Scan(&ids)
	return ids, classify("looking for open transactions", err)
}

// Drop deletes the versions of fenced branches. Those of a branch in which a
// transaction is still writing, or that has written a table which DDL holds, go in a later Drop or Prune.
func (s *Store) Drop(ctx context.Context, ids []branch.ID) error {
	if err := s.drop(ctx, ids); err != nil {
		return classify("deleting branches", err)
	}
	_ = s.dropAbandoned(ctx) // so that schemas go as fast as they come; Prune tries again, and reports a failure
	return nil
}

func (s *Store) dropAbandoned(ctx context.Context) error {
	s.dropping.Lock()
	defer s.dropping.Unlock()
	return s.whenFree(ctx, script("abandoned"))
}

func (s *Store) drop(ctx context.Context, ids []branch.ID) error {
	s.dropping.Lock()
	defer s.dropping.Unlock()
	var quiet []int64
	err := durably(ctx, s.reclaim, func(conn *pgxpool.Conn) error {
		return conn.QueryRow(ctx, `SELECT tine.clear_of_ddl(tine.quiet($1))`, ids).Scan(&quiet)
	})
	if err != nil || len(quiet) == 0 {
		return err
	}
	statements, err := ask.All[string](ctx, s.reclaim, script("drop"), quiet)
	if err != nil {
		return err
	}
	for _, statement := range statements {
		if _, err := s.reclaim.Exec(ctx, statement); err != nil {
			return fmt.Errorf("%.60s: %w", statement, err)
		}
	}
	return nil
}

// Usage returns the number and size of the versions in the side tables.
func (s *Store) Usage(ctx context.Context) (usage branch.Usage, err error) {
	err = s.admin.QueryRow(ctx, `SELECT * FROM tine.usage()`).Scan(&usage.Versions, &usage.Bytes)
	return usage, classify("measuring the side tables", err)
}
