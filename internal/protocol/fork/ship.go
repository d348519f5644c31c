package fork

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/rows/realdb"
)

const (
	// shipsAtOnce bounds a node's, each of which keeps a core of two servers busy.
	shipsAtOnce = 8
	// spreadWait is how long forks wait for copies that only spread them, once. Those that come later stay where the database is.
	spreadWait = 4 * time.Second
	// spreadAgain is how soon that is tried again for the same parent.
	spreadAgain = time.Minute
	// claimedPoll is how often a copy checks that it is still wanted.
	claimedPoll = time.Second
)

var errClaimed = branch.ErrBusy.Withf("a real database was claimed or dropped while it was being copied; try again")

// spreading is one attempt to give a parent's real databases to other hosts.
type spreading struct{ over context.Context }

// shipFor gives a parent's real databases, which are sealed, to the hosts on which its forks should be.
func (c *Cutter) shipFor(ctx context.Context, spec *manifest.Fork, parent *branch.View, sealed []*branch.View) error {
	var hosts []branch.HostID
	var needed bool
	c.manifest.Read(func(s *manifest.State) { hosts, needed = s.ShippingFor(spec, parent.Branch) })
	if len(hosts) == 0 {
		return nil
	} else if needed {
		return c.ship(ctx, parent, sealed, hosts[0])
	}
	detached := context.WithoutCancel(ctx)
	over, done := context.WithTimeout(detached, spreadWait)
	current, begun := c.spreadings.LoadOrStore(parent.Branch, spreading{over})
	if begun {
		done()
	} else {
		go func() {
			defer done()
			var all errgroup.Group
			for _, host := range hosts {
				all.Go(func() error { return c.ship(detached, parent, sealed, host) })
			}
			if err := all.Wait(); err != nil {
				slog.Warn("a branch's forks cannot be spread over all the row hosts", "branch", parent.Branch, "error", err)
			}
			time.AfterFunc(spreadAgain, func() { c.spreadings.Delete(parent.Branch) })
		}()
	}
	select {
	case <-current.(spreading).over.Done():
	case <-ctx.Done():
	}
	return nil
}

// Send seals a branch's real databases, and gives them to the host to which it is being relocated. Its sessions follow, unless they listen or hold locks.
func (c *Cutter) Send(ctx context.Context, owner *branch.View, databases []*branch.View, to branch.HostID) error {
	if err := c.whileSealed(ctx, owner, databases, moving, func(realdb.Instant) error { return nil }); err != nil {
		return err
	}
	return c.ship(ctx, owner, databases, to)
}

// ship gives a host those of a branch's real databases that it lacks, and that are known to be sealed. A copy that has begun goes on if ctx ends.
func (c *Cutter) ship(ctx context.Context, owner *branch.View, sealed []*branch.View, to branch.HostID) error {
	var lacking []*branch.View
	c.manifest.Read(func(s *manifest.State) { lacking = s.Unshipped(owner.Branch, to) })
	for _, database := range lacking {
		if !slices.ContainsFunc(sealed, func(v *branch.View) bool { return v.Branch == database.Branch }) {
			return branch.ErrBusy.Withf("the branch's databases have changed meanwhile; try again")
		}
		shipped := c.claims.DoChan(fmt.Sprint(database.Branch, " to ", to), func() (any, error) {
			return nil, mishap.Contain(func() error { return c.shipOne(context.WithoutCancel(ctx), database, to) })
		})
		select {
		case result := <-shipped:
			if result.Err != nil {
				return result.Err
			}
		case <-ctx.Done():
			if !database.Database.Shared {
				return branch.ErrUnavailable.Withf("the real database %q is still being copied to another host, which starts over if it is used; try again, or take a snapshot and fork that", database.Database.Name)
			}
			return branch.ErrUnavailable.Withf("the real database %q is still being copied to another host; try again", database.Database.Name)
		}
	}
	return nil
}

func (c *Cutter) shipment(of *branch.Database) realdb.Shipment {
	return realdb.Shipment{Request: c.realRequest(of), NewID: c.newRealID, Memory: c.Real.Memory}
}

func (c *Cutter) shipOne(ctx context.Context, database *branch.View, to branch.HostID) error {
	c.ships <- struct{}{}
	defer func() { <-c.ships }()
	bounded, cancel := context.WithTimeout(ctx, realdb.LongestShipment)
	defer cancel()
	ctx, abandon := context.WithCancelCause(bounded)
	go func() { // nobody can have a copy of one that has been claimed or dropped
		for live := true; live && retry.Sleep(ctx, claimedPoll); {
			c.manifest.Read(func(s *manifest.State) { live = s.IsRealLive(database.Branch) })
		}
		abandon(errClaimed)
	}()
	record := manifest.Shipped{Database: database.Branch, Host: to}
	c.manifest.Read(func(s *manifest.State) { record.Copy = s.ShippedAlready(database, to) })
	if !record.Copy.IsSet() {
		source, err := c.rows.Real(ctx, database.Host)
		if err != nil {
			return err
		}
		target, err := c.rows.Real(ctx, to)
		if err == nil {
			record.Copy, err = source.Ship(ctx, target, c.shipment(database.Database))
		}
		if errors.Is(context.Cause(ctx), errClaimed) {
			return errClaimed
		} else if err != nil {
			return err
		}
	}
	fault.Point("real.shipped")
	_, err := c.manifest.Do(bounded, manifest.Command{Shipped: &record})
	return err
}
