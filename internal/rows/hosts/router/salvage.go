package router

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
)

// Salvage is Archive for a row host that is lost. It copies from other servers' mirrors, and passes over a branch that none has whole.
// A relocation leaves such a mirror on the new home, so a branch that has moved away survives the loss of its old one.
func (r *Router) Salvage(ctx context.Context, host branch.HostID) error {
	var needed map[*branch.View][]*branch.Cut
	r.manifest.Read(func(s *manifest.State) { needed = s.Unarchived(host) })
	if len(needed) == 0 || r.Managed() {
		return nil
	}
	silent := map[branch.HostID]error{} // another may be lost too
	for _, view := range slices.SortedFunc(maps.Keys(needed), func(a, b *branch.View) int { return cmp.Compare(a.Branch, b.Branch) }) {
		if r.inheritsFrom(host, view) {
			continue
		}
		if err := r.salvage(ctx, view, needed[view], silent); err != nil {
			return err
		}
	}
	return cmp.Or(ctx.Err(), r.checkStranded(host, silent))
}

// checkStranded refuses to give a branch up if its home, which may have all that it inherits, could not be asked.
func (r *Router) checkStranded(host branch.HostID, silent map[branch.HostID]error) error {
	doubtful := map[string][]*branch.View{} // each branch, and its databases
	r.manifest.Read(func(s *manifest.State) {
		for b := range s.Live(0) {
			if silent[b.Host] != nil {
				doubtful[b.Name] = append([]*branch.View{s.View(b.ID)}, s.Databases(b.ID)...)
			}
		}
	})
	for _, name := range slices.Sorted(maps.Keys(doubtful)) {
		if views := doubtful[name]; slices.ContainsFunc(views, func(view *branch.View) bool { return r.inheritsFrom(host, view) }) {
			return branch.ErrInvalid.Withf("row host %q does not answer, and may have all that %q inherits from the lost host; try again once it does, or discard that branch", r.record(views[0].Host).Name, name)
		}
	}
	return nil
}

// inheritsFrom reports whether only a host has one of a branch's ancestors.
func (r *Router) inheritsFrom(host branch.HostID, view *branch.View) bool {
	for ancestor := range view.Ancestors() {
		if r.keeperOf(ancestor) == host {
			return true
		}
	}
	return false
}

func (r *Router) salvage(ctx context.Context, view *branch.View, cuts []*branch.Cut, silent map[branch.HostID]error) error {
	if len(cuts) > 0 && !view.ReadOnly {
		slices.SortFunc(cuts, func(a, b *branch.Cut) int { return b.Compare(a) })
		survivors, holder := r.askForMirror(ctx, view, cuts[0], silent)
		if holder == nil {
			return nil
		}
		err := r.bring(ctx, r.main, view.Parent, view.Cut)
		if err == nil {
			err = holder.while(ctx, func(ctx context.Context) error { return r.send(ctx, holder, r.main, view, cuts[0]) })
		}
		if err == nil {
			err = r.salvageReadings(ctx, survivors, cuts)
		}
		if err != nil {
			return err
		}
	}
	return r.noteArchived(ctx, []branch.ID{view.Branch})
}

// askForMirror returns the other servers that answer, and one that has a cut of a branch, if any does. It notes the rest in silent.
func (r *Router) askForMirror(ctx context.Context, view *branch.View, cut *branch.Cut, silent map[branch.HostID]error) (survivors []*server, holder *server) {
	for _, id := range r.present() {
		if id == view.Host || silent[id] != nil {
			continue
		}
		silent[id] = r.on(ctx, id, func(ctx context.Context, s *server) error {
			held, err := s.Mirrored(ctx, view.Branch, cut)
			if err == nil {
				survivors = append(survivors, s)
			}
			if held {
				holder = cmp.Or(holder, s)
			}
			return err
		})
	}
	return survivors, holder
}

var errNoReadings = errors.New("the server has no readings of that cut")

// salvageReadings takes a branch's cuts, latest first. One that no survivor has served gets the readings
// of the next, so that its sequences have a gap, as after a crash, and never stand below a key that it shows.
func (r *Router) salvageReadings(ctx context.Context, survivors []*server, cuts []*branch.Cut) error {
	readings := []json.RawMessage{[]byte(`{}`)}
	for _, cut := range cuts {
		for _, s := range survivors {
			err := s.while(ctx, func(ctx context.Context) error {
				return s.NeedReadings(ctx, func(context.Context, ...branch.RowCut) ([]json.RawMessage, error) { return nil, errNoReadings }, cut.Rows)
			})
			if err != nil {
				continue
			}
			if readings, err = s.Readings(ctx, cut.Rows); err != nil {
				return err
			}
			break
		}
		if err := r.main.NeedReadings(ctx, func(context.Context, ...branch.RowCut) ([]json.RawMessage, error) { return readings, nil }, cut.Rows); err != nil {
			return err
		}
	}
	return nil
}
