package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/manifest"
)

// transactionWait is how long a detach waits for the forks' open transactions to end.
const transactionWait = 2 * time.Second

// Detach implements api.Service.
func (n *node) Detach(ctx context.Context, r api.DetachRequest) (api.DetachReply, error) {
	forks := &departure{node: n, request: r}
	if !r.Discard {
		forks.compareSnapshots(ctx)
	}
	if err := n.plain.Detach(ctx, forks); err != nil {
		return forks.reply, err
	}
	n.rows.Detached()
	err := n.rows.Uninstall(ctx)
	if err == nil {
		forks.reply.Replaced, err = n.plain.Replaced(ctx)
	}
	return forks.reply, err
}

// departure implements attach.Forks for one call of Detach.
type departure struct {
	node    *node
	request api.DetachRequest
	reply   api.DetachReply
	names   []string            // of every fork, once they are held
	spare   map[branch.ID]error // for each snapshot that was compared, nil if it can go
	main    branch.Version      // of main's files and objects, before those comparisons
}

func (d *departure) Hold(ctx context.Context, hold branch.Hold) error {
	_, err := d.node.manifest.Do(ctx, manifest.Command{Hold: hold})
	return errors.Join(err, d.node.index.Hold(ctx, hold), d.node.router.Hold(ctx, hold))
}

// Check first lets the merges and transactions that began before the hold end.
func (d *departure) Check(ctx context.Context) error {
	err := d.node.manifest.Await(ctx, func(s *manifest.State) bool {
		d.names = nil
		if slices.ContainsFunc(s.Merges(), func(m manifest.Merge) bool { return !m.DryRun }) {
			return false
		}
		for b := range s.Live(branch.Main) {
			d.names = append(d.names, b.Name)
		}
		return true
	})
	if err != nil || d.request.Discard {
		return err
	}
	if err := d.node.awaitTransactions(ctx); err != nil {
		return err
	}
	if err := d.node.checkMerged(ctx, d.names); err != nil {
		return err
	}
	return d.checkSnapshots(ctx)
}

func (d *departure) Discard(ctx context.Context) error {
	for batch := range slices.Chunk(d.names, maxCount) {
		if err := d.node.Discard(ctx, api.DiscardRequest{Branches: batch}); err != nil {
			return err
		}
		d.reply.Discarded += len(batch)
	}
	var hosts []manifest.Host
	d.node.manifest.Read(func(s *manifest.State) { hosts = s.Hosts() })
	for _, host := range hosts {
		if _, err := d.node.manifest.Do(ctx, manifest.Command{MoveHost: &manifest.MoveHost{ID: host.ID, To: manifest.Leaving}}); err != nil {
			return err
		}
	}
	// Only the duties can end a merge or remove a host, and they stop with the detach.
	return d.node.manifest.Await(ctx, func(s *manifest.State) bool { return len(s.Merges())+len(s.Hosts()) == 0 })
}

// awaitTransactions names the live forks in which a transaction stays open, since it could still commit.
func (n *node) awaitTransactions(ctx context.Context) error {
	for start := time.Now(); ; time.Sleep(transactionWait / 40) {
		ids, err := n.router.Writing(ctx)
		var names []string
		n.manifest.Read(func(s *manifest.State) {
			for b := range s.Live(branch.Main) {
				if slices.Contains(ids, b.ID) {
					names = append(names, b.Name)
				}
			}
		})
		if err != nil || len(names) == 0 {
			return err
		}
		if time.Since(start) > transactionWait {
			return branch.ErrInvalid.Withf("a transaction is still writing in %s; end it, or detach with --discard", strings.Join(names, ", "))
		}
	}
}

// checkMerged names the first few branches that hold something that main lacks.
func (n *node) checkMerged(ctx context.Context, names []string) error {
	const most = 10
	var unmerged []string
	reverts := earlyReverts{n.manifest, map[branch.ID]int64{}}
	for _, name := range names {
		holds, err := n.holdsMore(ctx, name, reverts)
		if err != nil && !errors.Is(err, branch.ErrNotFound) && !errors.Is(err, branch.ErrDiscarded) {
			return fmt.Errorf("comparing %s with main: %w", name, err)
		}
		if holds {
			unmerged = append(unmerged, name)
		}
		if len(unmerged) == most {
			unmerged = append(unmerged, "and perhaps more")
			break
		}
	}
	if len(unmerged) > 0 {
		return branch.ErrInvalid.Withf("unmerged work would be lost in %s; merge, export or discard it, or detach with --discard", strings.Join(unmerged, ", "))
	}
	return nil
}

// holdsMore reports whether a branch has another database, work that a merge left out, or anything to merge into main.
func (n *node) holdsMore(ctx context.Context, name string, reverts earlyReverts) (bool, error) {
	var unmergeable bool
	var lineage []manifest.Branch
	err := n.readManifest(ctx, func(s *manifest.State) error {
		held, err := s.Named(name)
		unmergeable = len(s.Databases(held.ID)) > 0 || s.LeftOutOfMain(held.ID)
		for b := held; err == nil && b.ID != branch.Main; b = s.Branch(b.Parent) {
			lineage = append(lineage, b)
		}
		return err
	})
	if err == nil && !unmergeable {
		unmergeable, err = reverts.followedAny(ctx, lineage)
	}
	if err != nil || unmergeable {
		return err == nil, err
	}
	report, err := n.Merge(ctx, api.MergeRequest{Branch: name, Into: branch.MainName, DryRun: true})
	if changes := len(report.Conflicts) + total(report.Counts); err != nil || changes > 0 {
		return changes > 0, err
	}
	view, err := n.manifest.Lookup(ctx, name)
	if err != nil {
		return false, err
	}
	home, err := n.router.Reach(ctx, view)
	if err != nil {
		return false, err
	}
	return n.rows.SequenceAhead(ctx, home, view)
}

// earlyReverts are those of releases before 0.5.0, which did not mark the branches that kept what they took back.
type earlyReverts struct {
	manifest *manifest.Manifest
	latest   map[branch.ID]int64 // the time of each branch's last, or zero
}

// followedAny reports whether one of the branches has had such a revert in its parent since it was forked.
func (r earlyReverts) followedAny(ctx context.Context, branches []manifest.Branch) (bool, error) {
	for _, b := range branches {
		if _, known := r.latest[b.Parent]; !known {
			var latest int64
			if err := r.manifest.Log(ctx, b.Parent, 0, func(e manifest.Entry) bool {
				if e.Reverts != 0 && !e.Noted {
					latest = e.Time
				}
				return latest == 0
			}); err != nil {
				return false, err
			}
			r.latest[b.Parent] = latest
		}
		if r.latest[b.Parent] >= b.Created {
			return true, nil
		}
	}
	return false, nil
}

func total(counts map[branch.Store]int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

// A snapshot is there to keep what main has since changed or removed, of which a merge would bring nothing.

func (n *node) snapshots() (snapshots []manifest.Branch) {
	n.manifest.Read(func(s *manifest.State) {
		for b := range s.Live(branch.Main) {
			if b.ReadOnly {
				snapshots = append(snapshots, b)
			}
		}
	})
	return snapshots
}

// compareSnapshots goes on until one cannot be spared. It comes before the freeze, after which main cannot be cut.
func (d *departure) compareSnapshots(ctx context.Context) {
	d.spare = map[branch.ID]error{}
	if d.node.manifest.Sync(ctx) != nil {
		return
	}
	var err error
	if d.main, err = d.node.index.Head(ctx, mainView); err != nil {
		return
	}
	defer fault.Point("detach.compared")
	for _, snapshot := range d.node.snapshots() {
		diff, err := d.node.Diff(ctx, api.DiffRequest{Branch: branch.MainName, Against: snapshot.Name, Limit: maxDiff})
		switch {
		case errors.Is(err, branch.ErrNotFound), errors.Is(err, branch.ErrDiscarded):
			continue
		case err != nil:
			err = branch.ErrInvalid.Withf("the snapshot %s could not be compared with main (%v); try again, discard it, or detach with --discard", snapshot.Name, err)
		case total(diff.Counts) > len(diff.Changes), slices.ContainsFunc(diff.Changes, func(c api.Change) bool { return c.Op != branch.Added }):
			err = branch.ErrInvalid.Withf("what main has changed or removed would be lost in the snapshot %s; export or discard it, or detach with --discard", snapshot.Name)
		}
		d.spare[snapshot.ID] = err
		if err != nil {
			return
		}
	}
}

var mainView = &branch.View{Branch: branch.Main, Shard: branch.MainShard}

// checkSnapshots believes the comparisons only if main's files and objects have stood still from then until the freeze.
func (d *departure) checkSnapshots(ctx context.Context) error {
	snapshots := d.node.snapshots()
	if len(snapshots) == 0 {
		return nil
	}
	for _, snapshot := range snapshots {
		if err, compared := d.spare[snapshot.ID]; err != nil {
			return err
		} else if !compared {
			return branch.ErrInvalid.Withf("the snapshot %s has not been compared with main; try again", snapshot.Name)
		}
	}
	for _, space := range []index.Space{index.Files, index.Objects} {
		if written, err := d.node.index.WrittenSince(ctx, mainView, space, d.main); err != nil {
			return err
		} else if len(written) > 0 {
			return branch.ErrInvalid.Withf("main was written while the snapshot %s was compared with it; stop its writers, and try again", snapshots[0].Name)
		}
	}
	return nil
}
