package attach

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

const (
	// quietWait lets the other nodes hear of a detach, and their last uploads arrive.
	quietWait   = time.Second
	thawTimeout = time.Minute
)

// Forks is what a detach needs of the branches other than main.
type Forks interface {
	// Hold stops them from being made, merged or written, or lets that go on.
	Hold(context.Context, branch.Hold) error
	// Check returns an error if held forks may not be discarded.
	Check(context.Context) error
	Discard(context.Context) error
}

// Detach stops every branch from changing, finishes write-back, checks and ends
// the forks, and removes the reserved prefix. Until it begins to end the forks,
// a failure leaves the cluster as it was. It may be repeated.
func (s *Stores) Detach(ctx context.Context, forks Forks) error {
	if len(s.mirrors) < 2 {
		return branch.ErrUnsupported.Withf("stand-in stores have no real paths to leave main in; copy it out with 'tine export'")
	}
	detached, err := s.Detached(ctx)
	if err == nil && !detached {
		err = s.leave(ctx, forks)
	}
	if err != nil {
		return err
	}
	fault.Point("attach.detached")
	if err := sleep(ctx, quietWait); err != nil {
		return err
	}
	for _, m := range s.mirrors {
		if err := m.purge(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Replaced returns how many files that write-back has replaced are still kept, since a program may have them open.
func (s *Stores) Replaced(ctx context.Context) (count int, _ error) {
	for _, m := range s.mirrors {
		for name, err := range m.reserve.Reserved(ctx) {
			if err != nil {
				return 0, err
			}
			if blob.IsReplaced(name) {
				count++
			}
		}
	}
	return count, nil
}

func (s *Stores) leave(ctx context.Context, forks Forks) error {
	if err := s.Ready(ctx); err != nil {
		return err
	}
	if err := s.Present(ctx); err != nil {
		return err
	}
	frozen, err := retry.WhileBusy(ctx, func() (branch.Version, error) { return s.index.Freeze(ctx) })
	if err != nil {
		return err
	}
	if err := s.prepare(ctx, frozen, forks); err != nil {
		// The hold stays if the thaw fails: it may be that of a detach that is going on.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), thawTimeout)
		defer cancel()
		if thawErr := s.index.Thaw(ctx, frozen); thawErr != nil {
			return errors.Join(err, thawErr)
		}
		return errors.Join(err, forks.Hold(ctx, branch.HoldOf(frozen).Released()))
	}
	if err := forks.Discard(ctx); err != nil {
		return err
	}
	return s.index.Detach(ctx, frozen)
}

// prepare does all that can refuse a detach, and then commits to it.
func (s *Stores) prepare(ctx context.Context, frozen branch.Version, forks Forks) error {
	fault.Point("attach.frozen")
	for _, m := range s.mirrors {
		if err := m.flush(ctx); err != nil {
			return err
		}
	}
	if err := forks.Hold(ctx, branch.HoldOf(frozen)); err != nil {
		return err
	}
	if err := forks.Check(ctx); err != nil {
		return err
	}
	fault.Point("attach.checked")
	return s.index.CommitFreeze(ctx, frozen)
}

// flush returns once all of a frozen main is at its real paths, or with a path that cannot be.
func (m *mirror) flush(ctx context.Context) error {
	for {
		backlog, err := m.index.Backlog(ctx, m.space, 1, m.due)
		if err != nil {
			return err
		}
		if len(backlog.Names) == 0 {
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
	if err := m.eachPage(ctx, mark, func(names []string) error { return m.writeThrough(ctx, names) }); err != nil {
		return err
	}
	// Marks are only hints, and the purge takes main's other copy, so every path is compared with the ledger.
	if err := m.eachKnownPage(ctx, insist); err != nil {
		return err
	}
	return m.compare(ctx, 0, false, func(names []string) error { return m.checkStillThere(ctx, names) })
}

// checkStillThere names a path that has lost main's contents since they were written there, while Tine still has them.
func (m *mirror) checkStillThere(ctx context.Context, names []string) error {
	for _, name := range names {
		p, err := m.current(ctx, name)
		if err != nil {
			return err
		}
		if p.placed.Entry == nil || p.wanted() == nil {
			continue
		}
		item, err := m.look(ctx, name)
		there := false
		if err == nil && item != nil {
			if there, err = m.sameContents(ctx, p.placed.Entry, item); !there && err == nil {
				there, err = m.holds(ctx, item, p.wanted())
			}
		}
		if err == nil && !there {
			there, _ = m.changeAt(ctx, p, item) // if that cannot tell, the path is named
		}
		if err != nil {
			return err
		}
		if !there && !m.lost(ctx, p.wanted()) {
			return branch.ErrInvalid.Withf("main's version of %q would be lost, because that path was changed or removed outside Tine. "+
				"'tine rescan --dry-run' lists all such paths; copy what you need from main, and then run 'tine rescan'", name)
		}
	}
	return nil
}

// insist tries some paths once more, and names one that is still not written.
func (m *mirror) insist(ctx context.Context, names []string) error {
	all := names
	err := m.index.Read(ctx, mainView, func(r index.Reader) error {
		names = slices.DeleteFunc(slices.Clone(all), func(name string) bool { p := m.load(r, name); return p.written() && p.intent.Entry == nil })
		return nil
	})
	if err != nil || len(names) == 0 {
		return err
	}
	if err := m.writeThrough(ctx, names); err != nil {
		return err
	}
	return m.index.Read(ctx, mainView, func(r index.Reader) error {
		for _, name := range names {
			switch p := m.load(r, name); {
			case p.written():
			case !diverged(p.mark.Entry):
				return branch.ErrBusy.Withf("%q is still being written back; try again", name)
			default:
				return branch.ErrInvalid.Withf("main's version of %q would be lost, because it cannot be written back: %s. "+
					"'tine status' lists all such paths; mend them, or adopt what is there with 'tine rescan'", name, p.mark.Entry.Target)
			}
		}
		return nil
	})
}
