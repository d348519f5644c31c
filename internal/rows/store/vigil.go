package rowstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/rows/conns"
)

// A transaction that a client paces, as it does an export's, can have no timeout: to the server, a slow
// reader looks like a node that has stopped. So it runs under a vigil, as a door's backends do. One more
// connection speaks for the node, and a third has the server end the transaction once that one falls silent.
const (
	vigilBeat    = 2 * time.Second
	vigilSilence = 10 * time.Second
)

// underVigil runs work, which uses the backend with this process id. If the vigil fails, so does the work.
func (s *Store) underVigil(ctx context.Context, pid uint32, work func(context.Context) error) error {
	config := s.admin.Config().ConnConfig
	speaker, err := conns.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer speaker.Close(ctx)
	watcher, err := conns.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer watcher.Close(ctx)
	if err := speaker.PgConn().ExecParams(ctx, script("enrol"), [][]byte{fmt.Append(nil, pid)}, nil, nil, nil).Read().Err; err != nil {
		return err
	}

	errDone := errors.New("the work is done")
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		err := watcher.PgConn().Exec(ctx, fmt.Sprintf("CALL tine.watch_door(%d, %d)", speaker.PgConn().PID(), vigilSilence/time.Second)).Close()
		return errors.Join(errors.New("the database has stopped watching for this node's silence"), err)
	})
	group.Go(func() error {
		for retry.Sleep(ctx, vigilBeat) {
			if err := speaker.PgConn().Exec(ctx, "SELECT").Close(); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
	group.Go(func() error {
		if err := work(ctx); err != nil {
			return err
		}
		return errDone
	})
	if err := group.Wait(); !errors.Is(err, errDone) {
		return err
	}
	return nil
}
