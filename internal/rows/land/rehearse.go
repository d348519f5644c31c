package land

import (
	"context"
	"errors"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

var errCannotTell = branch.ErrUnsupported.Withf("a dry run cannot tell whether this merge would land, because trying its schema changes would hold up main for too long; " +
	"it found no conflict before them, and a real merge lands whole or not at all")

// rehearse runs a dry run's DDL and rows on main, whose users wait for its locks, for no longer than the Lander allows.
// It then ends the session, because a function can catch a cancellation.
func (tx *transaction) rehearse(ctx context.Context, run func() error) error {
	pid, ended := tx.conn.pid(), make(chan error, 1)
	timer := time.AfterFunc(tx.Rehearsal, func() { ended <- tx.Terminate(context.WithoutCancel(ctx), pid) })
	err := run()
	if !timer.Stop() {
		if err := errors.Join(<-ended, tx.conn.close(ctx)); err != nil {
			return err
		}
	} else if sqlstate.Of(err) != "55P03" {
		return err
	}
	return errCannotTell
}
