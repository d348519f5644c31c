package manifest

import (
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// Rebase goes with a Fork of main. That makes an heir: a branch that no name or credentials reach, and that is to have a handle once the
// handle's branch has been merged into it. The heir's record keeps the Rebase until Succeed or Abandon. Package move has the protocol.
type Rebase struct {
	Name        string            `cbor:"1,keyasint"`
	Request     *Request          `cbor:"2,keyasint,omitempty"`
	Coordinator string            `cbor:"3,keyasint"`
	Attempt     string            `cbor:"4,keyasint"` // as in Merge
	Actor       string            `cbor:"5,keyasint,omitempty"`
	Labels      map[string]string `cbor:"6,keyasint,omitempty"`
	DropLeftOut bool              `cbor:"7,keyasint,omitempty"`

	Merged  *Merge `cbor:"8,keyasint,omitempty"` // once that has landed
	Stopped bool   `cbor:"9,keyasint,omitempty"` // no merge into the heir can land any more

	Relocate *Relocate     `cbor:"20,keyasint,omitempty"`
	Cuts     []*branch.Cut `cbor:"21,keyasint,omitempty"` // see Carry
}

// Abandon discards an heir.
type Abandon struct {
	Heir    branch.ID `cbor:"1,keyasint"`
	Refused *Merge    `cbor:"2,keyasint,omitempty"` // if set, the outcome of the rebase's request
}

func (s *State) beginRebase(w consensus.Writer, f *Fork) Outcome {
	r := f.Rebase
	if outcome, ok := recall(w, r.Request); ok {
		return outcome
	}
	if old := s.names[r.Name]; old != nil && old.heir != nil && old.heir.Moved.Pending.Attempt == r.Attempt {
		return Outcome{Branches: []Branch{old.heir.Branch}}
	}
	view, err := s.movable(r.Name, r.Relocate != nil)
	if err != nil {
		return Outcome{Err: err}
	}
	old := s.node(view.Branch)
	switch {
	case r.Relocate != nil:
		return s.beginRelocation(w, f, old)
	case old.Losses != nil:
		return Outcome{Err: branch.CheckWhole(old.Name, old.Losses)}
	case len(s.queue(old.ID)) > 0:
		return Outcome{Err: branch.ErrBusy.Withf("a merge into %q is under way; try again", old.Name)}
	case !s.replaying && slices.ContainsFunc(s.queue(branch.Main), func(m *Merge) bool { return m.Reverts != 0 && m.Verdict == Committed }):
		return Outcome{Err: branch.ErrBusy.Withf("a revert on main has yet to say whose work it took back; try again")}
	case !r.DropLeftOut && s.leftOut(old.ID, false):
		return Outcome{Err: branch.ErrInvalid.Withf("%[1]q may hold changes that a merge into main left out, or that main has reverted, and a rebase would drop them; "+
			"allow that with --drop-left-out, or keep them with 'tine merge main --into %[1]s'", old.Name)}
	}
	if err := s.boundRebase(f, old); err != nil {
		return Outcome{Err: err}
	}
	b := s.successor(w, f, old, branch.Rebase)
	b.Moved.Pending, b.Moved.Forked = r, s.forkedAt(old)
	s.link(b).save(w)
	return Outcome{Branches: []Branch{b}}
}

// amendRebase changes an heir's Rebase, which readers of its record may share.
func (s *State) amendRebase(w consensus.Writer, heir branch.ID, change func(*Rebase)) {
	if n := s.heirs[heir]; n != nil {
		n.Moved.Pending = new(*n.Moved.Pending)
		change(n.Moved.Pending)
		n.save(w)
	}
}

// takesMerges refuses a target in which a merge would be lost.
func (s *State) takesMerges(target *node) *branch.Error {
	switch {
	case target.Moved.Pending != nil && target.Moved.Pending.Stopped:
		return branch.ErrDiscarded
	case target.heir != nil && target.heir != target:
		return errMoving(target.Name)
	}
	return s.checkSettled(target)
}

// succeed moves a handle to its heir, with its databases.
func (s *State) succeed(w consensus.Writer, id branch.ID) {
	heir := s.heirs[id]
	if heir != nil && heir.Moved.Pending.Cuts != nil {
		s.relocate(w, heir)
		return
	} else if heir == nil || heir.Moved.Pending.Merged == nil {
		return
	}
	r, databases := s.unlinkHeir(heir), heir.databases
	heir.Moved.Pending, heir.databases = nil, nil
	s.move(w, heir.holder, &heir.Branch, Entry{
		Time: r.Merged.Ended, Move: branch.Rebase, Source: branch.MainName, Since: r.Merged.SinceName, Actor: r.Actor, Labels: r.Labels,
		Counts: r.Merged.Report.Counts, Carries: r.Merged.Report.Carries,
	})
	heir.databases = databases
	s.install(heir)
	heir.save(w)
	s.remember(w, r.Request, Outcome{Branches: []Branch{heir.Branch}, Merge: r.Merged})
}

func (s *State) abandon(w consensus.Writer, a *Abandon) {
	heir := s.heirs[a.Heir]
	if heir == nil {
		return
	}
	r := s.unlinkHeir(heir)
	s.end(w, heir)
	for _, cut := range r.Cuts {
		s.releaseCut(w, cut.Rows.Marker)
	}
	if a.Refused != nil {
		s.remember(w, r.Request, Outcome{Merge: a.Refused})
	}
}

func (s *State) linkHeir(heir *node) {
	heir.heir, s.heirs[heir.ID] = heir, heir
	for _, cut := range heir.Moved.Pending.Cuts {
		s.holdCut(cut.Rows.Marker)
	}
}

func (s *State) unlinkHeir(heir *node) *Rebase {
	delete(s.heirs, heir.ID)
	heir.heir = nil
	return heir.Moved.Pending
}

// Heirs returns those of the rebases that are under way.
func (s *State) Heirs() (heirs []Branch) {
	for _, id := range slices.Sorted(maps.Keys(s.heirs)) {
		heirs = append(heirs, s.heirs[id].Branch)
	}
	return heirs
}

// noteDoubts keeps each open handle's Doubted true to the state.
func (m *Manifest) noteDoubts() {
	if len(m.doubted)+len(m.state.heirs) == 0 {
		return
	}
	fenceable := map[branch.ID]bool{}
	for _, heir := range m.state.heirs {
		fenceable[heir.Handle()] = true
		for _, database := range heir.databases {
			fenceable[database.Handle()] = heir.relocating()
		}
	}
	for handle, doubted := range m.doubted {
		if !fenceable[handle] {
			doubted.Store(false)
			delete(m.doubted, handle)
		}
	}
	for handle, is := range fenceable {
		if access, ok := m.opened[handle]; ok && is {
			access.Doubted.Store(true)
			m.doubted[handle] = access.Doubted
		}
	}
}
