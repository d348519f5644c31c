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
	var survivors []*server
	for _, id := range r.present() {
		if id == host {
			continue
		}
		if s, err := r.server(ctx, id); err == nil { // another may be lost too
			survivors = append(survivors, s)
		}
	}
	for _, view := range slices.SortedFunc(maps.Keys(needed), func(a, b *branch.View) int { return cmp.Compare(a.Branch, b.Branch) }) {
		if r.inheritsFrom(host, view) {
			continue
		}
		if err := r.salvage(ctx, survivors, view, needed[view]); err != nil {
			return err
		}
	}
	return ctx.Err()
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

func (r *Router) salvage(ctx context.Context, survivors []*server, view *branch.View, cuts []*branch.Cut) error {
	if len(cuts) > 0 && !view.ReadOnly {
		slices.SortFunc(cuts, func(a, b *branch.Cut) int { return b.Compare(a) })
		at := slices.IndexFunc(survivors, func(s *server) bool { return new(mirror).holds(ctx, s, view.Branch, cuts[0]) })
		if at < 0 {
			return nil
		}
		err := r.bring(ctx, r.main, view.Parent, view.Cut)
		if err == nil {
			err = survivors[at].while(ctx, func(ctx context.Context) error { return r.send(ctx, survivors[at], r.main, view, cuts[0]) })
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

var errNoReadings = errors.New("the server has no readings of that cut")

// salvageReadings takes a branch's cuts, latest first. One that no survivor has served gets the readings
// of the next, so that its sequences have a gap, as after a crash, and never stand below a key that it shows.
func (r *Router) salvageReadings(ctx context.Context, survivors []*server, cuts []*branch.Cut) error {
	readings := json.RawMessage(`{}`)
	for _, cut := range cuts {
		for _, s := range survivors {
			err := s.while(ctx, func(ctx context.Context) error {
				return s.NeedReadings(ctx, cut.Rows, func() (json.RawMessage, error) { return nil, errNoReadings })
			})
			if err != nil {
				continue
			}
			if readings, err = s.Readings(ctx, cut.Rows); err != nil {
				return err
			}
			break
		}
		if err := r.main.NeedReadings(ctx, cut.Rows, func() (json.RawMessage, error) { return readings, nil }); err != nil {
			return err
		}
	}
	return nil
}
