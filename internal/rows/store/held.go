package rowstore

// Where a server prepares no transactions, a merge's rows wait for the verdict in an open transaction, which
// only the coordinator can commit. So a verdict to land can still be withdrawn, and all nodes must agree on whether it was.
//
// A row of tine.outcomes decides that. The coordinator inserts "landed" and commits, in one message. Whoever needs the
// answer inserts "not landed" under the same key, and takes the row that stands. That waits for a commit that has
// begun, so none is cut short and shown before a standby has it, and it makes any later commit fail. The row is replicated
// with the merge's rows or not at all. The transaction's id proves nothing, since a promoted standby may give it out again.

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
)

const (
	heldMerges = `SELECT split_part(application_name, ' ', 3)::int8 FROM pg_stat_activity
		WHERE datname = current_database() AND usename = session_user AND application_name ~ '^tine merge [0-9]{1,18}$'`
	// heldBeat is well within idle_in_transaction_session_timeout, which frees the locks of a node that has stopped.
	heldBeat = 2 * time.Second
)

// heldMerge is the goroutine that owns an open transaction's connection.
type heldMerge struct {
	last  chan string   // takes the statements that end the transaction
	ended chan struct{} // closed with the connection
}

// hold takes conn from its pool, and keeps its transaction open until release, or until the server ends it.
// The connection is never lent again, since a commit keeps what PREPARE would refuse: temporary tables, say.
func (s *Store) hold(ctx context.Context, conn *pgxpool.Conn, id branch.MergeID) error {
	// Whatever could refuse the commit, or would run at it, does so before the verdict. A trigger may have changed the settings.
	last := fmt.Sprintf(`SET CONSTRAINTS ALL IMMEDIATE; CLOSE ALL; SET LOCAL application_name = 'tine merge %d';`, id)
	if _, err := conn.Exec(ctx, last+script("connection")); err != nil {
		return err // the pool closes a connection that is left in a transaction
	}
	open := conn.Hijack().PgConn()
	open.CustomData()[stopCancelling].(func())()
	merge := &heldMerge{last: make(chan string, 1), ended: make(chan struct{})}
	s.held.Store(id, merge)
	go func() {
		defer close(merge.ended)
		defer s.held.CompareAndDelete(id, merge)
		defer open.Close(s.life)
		for alive := true; alive; {
			select {
			case statements := <-merge.last:
				_ = open.Exec(s.life, statements).Close() // tine.outcomes tells how it went
				return
			case <-time.After(heldBeat):
				alive = open.Ping(s.life) == nil
			case <-s.life.Done():
				return
			}
		}
	}()
	return nil
}

// release ends a merge's transaction with some statements, if this node holds it. Of several calls, the first counts.
func (s *Store) release(ctx context.Context, id branch.MergeID, statements string) error {
	found, ok := s.held.Load(id)
	if !ok {
		return nil
	}
	merge := found.(*heldMerge)
	select {
	case merge.last <- statements:
	default:
	}
	select {
	case <-merge.ended:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Settle commits the transaction that Stage left open, if this node holds it, and otherwise keeps it from ever
// committing. It reports whether the transaction has committed, once no failover can change that. If it has not,
// Abort must follow. Every merge before oldest has finished, so that nobody relies on its outcome any more.
func (s *Store) Settle(ctx context.Context, id branch.MergeID, xid uint64, oldest branch.MergeID) (landed bool, err error) {
	if err := s.release(ctx, id, fmt.Sprintf(`INSERT INTO tine.outcomes VALUES (%d, %d, true); COMMIT`, id, xid)); err != nil {
		return false, classify("committing a merge", err)
	}
	fault.Point("merge.rows-released")
	err = s.witnessed(ctx, s.decisions, func(conn *pgxpool.Conn) error {
		return conn.QueryRow(ctx, script("settle"), id, xid, oldest).Scan(&landed)
	})
	return landed, classify("committing a merge", err)
}
