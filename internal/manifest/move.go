package manifest

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// A move gives a handle to a new fork, and discards the branch that had it, in one entry. No branch's history
// changes, so children and snapshots see what they saw, and reclaim treats the old branch as it does any other.
//
// Nodes hear of that entry at different times, and the stores serve the old branch until it is fenced. So nobody may
// use the new one until the old is retired: the move has then settled, and that is its instant. Package move does the fencing.

// Moved is the part of a record that says how its branch came by its handle. It is zero if the branch was forked with one of its own.
type Moved struct {
	Handle  branch.ID      `cbor:"1,keyasint,omitempty"`
	From    branch.ID      `cbor:"2,keyasint,omitempty"` // the branch that had it before
	Above   []branch.ID    `cbor:"3,keyasint,omitempty"` // see State.Above
	Entry   branch.MergeID `cbor:"4,keyasint,omitempty"` // in the handle's log
	By      branch.Move    `cbor:"5,keyasint,omitempty"`
	Pending *Rebase        `cbor:"6,keyasint,omitempty"` // if it is an heir, or was one that never had the handle

	// Left has, after a rebase, the markers of the cuts at which it had left the branches above it. It does not hold them.
	Left map[branch.ID]uint64 `cbor:"7,keyasint,omitempty"`
	// Forked has, after a rebase, the marker of the cut that it had inherited of each handle among its ancestors. Its receipts hold those.
	// A marker is zero once the branch has nothing of that cut but what main has.
	Forked map[branch.ID]uint64 `cbor:"8,keyasint,omitempty"`
}

// Reset goes with a Fork of a snapshot, and moves a handle to the new branch.
type Reset struct {
	Name  string `cbor:"1,keyasint"`
	Actor string `cbor:"2,keyasint,omitempty"`
}

// Movable returns the branch of that name, or why its handle cannot be moved now.
func (s *State) Movable(name string) (*branch.View, *branch.Error) { return s.movable(name, false) }

func (s *State) movable(name string, evenSnapshot bool) (*branch.View, *branch.Error) {
	n, err := s.named(name)
	switch {
	case err != nil:
		return nil, err
	case n.ID == branch.Main:
		return nil, branch.ErrInvalid.Withf("main cannot be reset or rebased; 'tine revert' undoes a merge")
	case n.ReadOnly && !evenSnapshot:
		return nil, branch.ErrReadOnly.Withf("%q is a snapshot, and never changes; fork it first", name)
	case n.heir != nil:
		return nil, errMoving(name)
	}
	return &n.view, s.checkSettled(n)
}

// checkSettled refuses a branch whose handle's last branch may still be served.
func (s *State) checkSettled(n *node) *branch.Error {
	if s.unfenced[n.Moved.From] != nil {
		return errMoving(n.Name)
	}
	return nil
}

// ErrStale tells a call that a branch which it found by name is long gone. The name may not be.
var ErrStale = branch.ErrBusy.Withf("the branch has been reset, rebased or discarded during the call; try again")

// current is live for a branch that a call has found by name. If the name has moved on since, the call is to look it up again.
func (s *State) current(id branch.ID) (*node, *branch.Error) {
	if holder := s.handleOf(id).holder; holder != nil && holder.ID > id {
		return nil, errMoving(holder.Name)
	}
	if s.Forgotten(id) && s.mayHaveMoved(id) {
		return nil, ErrStale
	}
	return s.live(id)
}

// mayHaveMoved reports whether a live handle can have passed through a branch. Once that is forgotten, nothing says whose it was.
func (s *State) mayHaveMoved(id branch.ID) (may bool) {
	s.handles.Descend(id, func(_ branch.ID, h *handle) bool {
		may = h.holder != nil && h.holder.ID > id
		return !may
	})
	return may
}

// ExplainMove turns a store's ErrDiscarded into ErrBusy if one of the branches has only lost its handle to a move. Views may be nil.
func (m *Manifest) ExplainMove(ctx context.Context, err error, views ...*branch.View) error {
	if !errors.Is(err, branch.ErrDiscarded) {
		return err
	}
	for _, view := range views {
		if view == nil {
			continue
		}
		if _, gone := m.Successor(ctx, view.Handle(), view.Branch); gone == nil {
			return branch.ErrBusy.Withf("the branch is being reset or rebased; try again")
		} else if !errors.Is(gone, branch.ErrDiscarded) {
			return branch.ErrUnavailable.Withf("the branch has been reset, rebased or discarded, and the cluster cannot say which: %v", gone)
		}
	}
	return err
}

func errMoving(name string) *branch.Error {
	return branch.ErrBusy.Withf("%q is being reset or rebased; try again", name)
}

func (s *State) reset(w consensus.Writer, f *Fork, snapshot *node) Outcome {
	view, err := s.Movable(f.Reset.Name)
	if err != nil {
		return Outcome{Err: err}
	}
	if !snapshot.ReadOnly {
		return Outcome{Err: branch.ErrInvalid.Withf("%q is not a snapshot; take one with 'tine snapshot', and reset to that", snapshot.Name)}
	}
	old := s.node(view.Branch)
	if s.Unshipped(snapshot.ID, old.Host) != nil {
		return Outcome{Err: branch.ErrUnsupported.Withf("%q has real databases, on another server than that of %q; fork it instead", snapshot.Name, old.Name)}
	}
	if err := s.boundReset(f, old); err != nil {
		return Outcome{Err: err}
	}
	b := s.successor(w, f, old, branch.Reset)
	s.move(w, old, &b, Entry{Time: f.Life.Now, Move: branch.Reset, Source: snapshot.Name, Actor: f.Reset.Actor})
	s.link(b).save(w)
	return Outcome{Branches: []Branch{b}}
}

// successor returns the record of a fork that is to have old's handle. Unless it is relocated it has the same home, so that SQL sessions can stay where they are.
func (s *State) successor(w consensus.Writer, f *Fork, old *node, by branch.Move) Branch {
	s.Format = format
	s.addCut(w, f.Cut)
	parent := s.node(f.Cut.Branch)
	b := Branch{
		ID: s.NextBranch, Name: old.Name, Parent: parent.ID, Marker: f.Cut.Rows.Marker, Depth: parent.Depth + 1, Losses: parent.Losses,
		Shard: branch.Home(s.NextBranch, s.Shards), Created: old.Created, Maker: old.Maker, Moved: Moved{Handle: old.Handle(), From: old.ID, By: by},
		RealDatabases: old.RealDatabases, ForkedDatabases: old.ForkedDatabases, Bounds: cmp.Or(f.bounds, old.Bounds.relocated()),
	}
	s.NextBranch++
	for id := range s.Above(old.Branch) {
		if s.handleOf(id).holder != nil || s.tokens.under[id] != nil {
			b.Moved.Above = append(b.Moved.Above, id)
		}
	}
	s.placeOn(w, &b, cmp.Or(f.home, old.Host))
	return b
}

// move discards old, and gives its successor's record the rest of what belongs to the handle.
func (s *State) move(w consensus.Writer, old *node, to *Branch, entry Entry) {
	entry.ID = s.NextMerge // so a merge that was to follow the last one directly is overtaken
	s.NextMerge++
	put(w, entryKey(old.Handle(), entry.ID), entry)
	to.Labels, to.Expires, to.Deadline, to.LastMerge, to.Moved.Entry = old.Labels, old.Expires, old.Deadline, entry.ID, entry.ID
	s.overtake(w, func(m *Merge) bool { return m.Target == old.ID || m.Cut.Branch == old.ID })
	s.dropKeptOf(w, old)
	old.LastMerge = entry.ID // which says that there is a log to go with the handle's last record
	s.discard(w, old)
}

// dropKeptOf lets go of the merges into one of a handle's branches, and into those of which relocations have made it.
func (s *State) dropKeptOf(w consensus.Writer, n *node) {
	if n.LastMerge == n.Moved.Entry {
		return
	}
	selves := n.selves(0)
	for _, k := range s.kept.Values() {
		if slices.Contains(selves, k.Undo.Before.Branch) {
			s.dropKept(w, k.ID)
		}
	}
}

// overtake fails some of the merges that have no verdict yet. Their coordinators undo them.
func (s *State) overtake(w consensus.Writer, fails func(*Merge) bool) {
	for _, m := range s.merges.Values() {
		if m.Verdict == Undecided && !m.Diffing && fails(m) {
			m.Overtaken = true
			m.save(w)
			s.remember(w, m.Request, Outcome{Err: branch.ErrOvertaken.Withf("%q or %q was reset or rebased during the merge, so nothing was merged", m.SourceName, m.TargetName)})
		}
	}
}

// Move is one that has not settled.
type Move struct {
	From, To  *branch.View
	Databases []*branch.View // that were discarded with From
}

// moving reports whether a branch has been discarded by a move that is still wanted.
func (n *node) moving() bool {
	return n.Phase == Discarded && n.holder != nil && n.holder.Moved.From == n.ID
}

// Moving returns the move that has discarded a branch, or nil once that has settled or its handle has been discarded.
func (s *State) Moving(from branch.ID) *Move {
	n := s.unfenced[from]
	if n == nil || !n.moving() {
		return nil
	}
	move := &Move{From: &n.view, To: &n.holder.view}
	for _, other := range s.unfenced {
		if other.Database != nil && other.Database.Owner == n.Handle() {
			move.Databases = append(move.Databases, &other.view)
		}
	}
	return move
}

// Moves returns the branches for which Moving is not nil.
func (s *State) Moves() (from []branch.ID) {
	for id, n := range s.unfenced {
		if n.moving() {
			from = append(from, id)
		}
	}
	return from
}
