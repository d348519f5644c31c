package manifest

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// MaxUndos bounds the merges that can be reverted at one time. Each keeps a cut of its target.
const MaxUndos = 10_000

// Entry is a merge in its target's log. Entries are only ever on disk, and go when the target does.
type Entry struct {
	ID         branch.MergeID       `cbor:"1,keyasint"`
	Time       int64                `cbor:"2,keyasint"` // Unix milliseconds
	Source     string               `cbor:"3,keyasint"`
	Since      string               `cbor:"4,keyasint,omitempty"`
	Actor      string               `cbor:"5,keyasint,omitempty"`
	Labels     map[string]string    `cbor:"6,keyasint,omitempty"`
	Counts     map[branch.Store]int `cbor:"7,keyasint,omitempty"`
	Carries    []string             `cbor:"8,keyasint,omitempty"`
	Reverts    branch.MergeID       `cbor:"9,keyasint,omitempty"`
	RevertedBy branch.MergeID       `cbor:"10,keyasint,omitempty"`
	Noted      bool                 `cbor:"30,keyasint,omitempty"` // it is a revert that noteReverted has seen, as none before 0.5.0 is
	Move       branch.Move          `cbor:"80,keyasint,omitempty"` // if it is no merge, but a move to a fork of Source
}

// Kept is a merge that can still be reverted.
type Kept struct {
	ID       branch.MergeID `cbor:"1,keyasint"`
	Undo     *branch.Undo   `cbor:"2,keyasint"`
	Expires  int64          `cbor:"3,keyasint"` // as in Branch
	Deadline time.Duration  `cbor:"4,keyasint"`
}

// entryKey puts a log's newest entry first.
func entryKey(target branch.ID, id branch.MergeID) []byte {
	return key(entryRecord, uint64(target), math.MaxUint64-uint64(id))
}

// log records a merge that has become visible.
func (s *State) log(w consensus.Writer, m *Merge) {
	s.veil(w, m)
	if s.node(m.Target).Moved.Pending != nil { // the log will have the rebase instead
		s.passReverted(w, m)
		s.amendRebase(w, m.Target, func(r *Rebase) { r.Merged = m.outcome().Merge })
		return
	}
	id, handle := m.Logged(), s.node(m.Target).Handle()
	put(w, entryKey(handle, id), Entry{
		ID: id, Time: m.Ended, Source: m.SourceName, Since: m.SinceName, Actor: m.Actor, Labels: m.Labels,
		Counts: m.Report.Counts, Carries: m.Report.Carries, Reverts: m.Reverts, Noted: m.Reverts != 0,
	})
	target := s.node(m.Target)
	target.LastMerge = max(target.LastMerge, id)
	target.save(w)
	s.passReverted(w, m)
	if stored, ok := w.Get(entryKey(handle, m.Reverts)); ok {
		var reverted Entry
		if err := codec.Unmarshal(stored, &reverted); err != nil {
			panic(fmt.Errorf("manifest log entry: %w", err))
		}
		reverted.RevertedBy = id
		put(w, entryKey(handle, m.Reverts), reverted)
		s.noteReverted(w, m)
		s.dropKept(w, m.Reverts)
	}
	if m.Undo == nil || target.Phase != Live {
		return
	}
	kept := &Kept{ID: id, Undo: m.Undo}
	kept.Expires, kept.Deadline = s.expiry(Life{Now: m.Ended, TTL: m.Keep})
	s.linkKept(kept)
	put(w, key(keptRecord, uint64(id)), kept)
	if oldest, _, _ := s.kept.Min(); s.kept.Len() > MaxUndos {
		s.dropKept(w, oldest)
	}
}

func (s *State) linkKept(k *Kept) {
	s.kept.Set(k.ID, k)
	s.holdCut(k.Undo.Before.Rows.Marker)
	s.keptUntil = min(s.keptUntil, k.Deadline)
}

func (s *State) dropKept(w consensus.Writer, id branch.MergeID) {
	if k, ok := s.kept.Delete(id); ok {
		w.Delete(key(keptRecord, uint64(id)))
		s.releaseCut(w, k.Undo.Before.Rows.Marker)
	}
}

// expireKept lets go of the merges whose time is up.
func (s *State) expireKept(w consensus.Writer) {
	if s.Clock < s.keptUntil {
		return
	}
	s.keptUntil = math.MaxInt64
	for _, k := range s.kept.Values() {
		if k.Deadline <= s.Clock {
			s.dropKept(w, k.ID)
		} else {
			s.keptUntil = min(s.keptUntil, k.Deadline)
		}
	}
}

// forgetLog deletes the log of a handle that is forgotten, and lets go of its merges.
func (s *State) forgetLog(w consensus.Writer, n *node) {
	if n.LastMerge == 0 {
		return
	}
	var ids []branch.MergeID
	_ = scanLog(w, n.Handle(), 0, func(e Entry) bool { ids = append(ids, e.ID); return true })
	for _, id := range ids {
		w.Delete(entryKey(n.Handle(), id))
		s.dropKept(w, id)
	}
}

// Kept returns what a merge keeps for its revert, or nil.
func (s *State) Kept(id branch.MergeID) *Kept {
	k, _ := s.kept.Get(id)
	return k
}

// undos returns each Undo that a revert reads or may yet.
func (s *State) undos() (undos []*branch.Undo) {
	for _, k := range s.kept.Values() {
		undos = append(undos, k.Undo)
	}
	for _, m := range s.merges.Values() {
		undos = append(undos, m.Undo, m.Undoing)
	}
	return slices.DeleteFunc(undos, func(u *branch.Undo) bool { return u == nil })
}

func scanLog(r consensus.Reader, target branch.ID, before branch.MergeID, visit func(Entry) bool) error {
	cursor := r.Cursor(entryKey(target, before-1), key(entryRecord, uint64(target)+1))
	defer cursor.Close()
	for ok := cursor.First(); ok; ok = cursor.Next() {
		var entry Entry
		if err := codec.Unmarshal(cursor.Value(), &entry); err != nil {
			return fmt.Errorf("manifest record %q: %w", cursor.Key(), err)
		}
		if !visit(entry) {
			break
		}
	}
	return nil
}

// Log visits the merges that a handle took before one, or all if that is zero, newest first, for as long as visit returns true.
func (m *Manifest) Log(ctx context.Context, target branch.ID, before branch.MergeID, visit func(Entry) bool) (err error) {
	failure := m.withGroup(ctx, func(g *consensus.Group) error {
		if _, err := g.Barrier(ctx); err != nil {
			return err
		}
		view := g.View()
		defer view.Close()
		err = scanLog(view, target, before, visit)
		return nil
	})
	if failure != nil {
		return failure
	}
	return err
}
