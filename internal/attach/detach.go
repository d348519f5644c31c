package attach

import (
	"context"
	"errors"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/fault"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/shard"
	"github.com/tinedb/tine/internal/retry"
)

// quietWait lets the other nodes hear of a detach, and their last uploads arrive.
const quietWait = time.Second

// Detach freezes main, finishes write-back, calls release to end the other
// branches, and removes the reserved prefix. Until the last of these, a failure
// thaws main and leaves the cluster as it was. It may be repeated.
func (s *Stores) Detach(ctx context.Context, release func(context.Context) error) error {
	if len(s.mirrors) < 2 {
		return branch.ErrUnsupported.Withf("stand-in stores have no real paths to leave main in; copy it out with 'tine export'")
	}
	detached, err := s.Detached(ctx)
	if err == nil && !detached {
		err = s.leave(ctx, release)
	}
	if err != nil {
		return err
	}
	fault.Point("attach.detached")
	if err := sleep(ctx, quietWait); err != nil {
		return err
	}
	for _, m := range s.mirrors {
		if err := m.plain.Purge(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *Stores) leave(ctx context.Context, release func(context.Context) error) (err error) {
	if err := s.Ready(ctx); err != nil {
		return err
	}
	frozen, err := retry.WhileBusy(ctx, func() (branch.Version, error) { return s.index.Freeze(ctx) })
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, s.index.Thaw(context.WithoutCancel(ctx), frozen))
		}
	}()
	fault.Point("attach.frozen")
	for _, m := range s.mirrors {
		if err := m.flush(ctx); err != nil {
			return err
		}
	}
	if err := release(ctx); err != nil {
		return err
	}
	return s.index.Detach(ctx, frozen)
}

// flush returns once all of a frozen main is at its real paths, or with a path that cannot be.
func (m *mirror) flush(ctx context.Context) error {
	for {
		backlog, err := m.index.Backlog(ctx, m.space, backlogKeys)
		if err != nil {
			return err
		}
		if !backlog.More && len(backlog.Keys) == 0 {
			break
		}
		if err := sleep(ctx, followPause/4); err != nil {
			return err
		}
	}
	insist := func(names []string) error { return m.insist(ctx, names) }
	if err := m.eachPage(ctx, intent, insist); err != nil {
		return err
	}
	return m.eachPage(ctx, mark, insist)
}

// insist tries some paths once more, and names one that is still not written.
func (m *mirror) insist(ctx context.Context, names []string) error {
	if err := m.work(ctx, names, shard.Latest, settling, removing, putting); err != nil {
		return err
	}
	return m.index.Read(ctx, mainView, func(r index.Reader) error {
		for _, name := range names {
			switch p := m.load(r, name); {
			case p.written():
			case p.mark.Entry == nil:
				return branch.ErrBusy.Withf("%q is still being written back; try again", name)
			default:
				return branch.ErrInvalid.Withf("main's version of %q would be lost, because it cannot be written back: %s. "+
					"'tine status' lists all such paths; mend them, or adopt what is there with 'tine rescan'", name, p.mark.Entry.Target)
			}
		}
		return nil
	})
}
