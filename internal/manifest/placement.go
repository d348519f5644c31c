package manifest

import (
	"cmp"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// slack is how many turns a host may be ahead of the others, and still keep its branches' children.
const slack = 32

// placement finds homes for the branches of one Fork.
//
// Hosts take turns, so new work is spread evenly however many idle branches
// each holds. A child stays with what it inherits, which saves copying that,
// until its host is too far ahead; the rest of the Fork then moves on together.
//
// A fork of main is one turn now, and often a group's when it has been prepared. If the host that is furthest behind took
// them all, it would have no room for their children. So they are spaced: of the hosts with room, the one that has waited longest goes first.
type placement struct {
	*State
	eligible  []*Host
	preferred branch.HostID
	inherits  bool // the parent, or an ancestor short of main, can have written
	spaced    bool
}

func (s *State) placement(f *Fork, parent *node) (*placement, *branch.Error) {
	for parent.ReadOnly {
		parent = parent.parent
	}
	p := &placement{State: s, preferred: parent.Host, inherits: parent.ID != branch.Main, spaced: f.Spaced}
	p.eligible = slices.DeleteFunc(s.hosts.Values(), func(h *Host) bool { return h.State != Active || f.Host != "" && h.Name != f.Host })
	if f.Host != "" && len(p.eligible) == 0 {
		h, err := s.NamedHost(f.Host)
		return nil, cmp.Or(err, branch.ErrInvalid.Withf("row host %q is %s, and takes no new branches", h.Name, h.State))
	}
	if f.OffMain && len(p.eligible) == 0 {
		return nil, branch.ErrInvalid.Withf("main is a managed database, so its forks run on row hosts, and none is active; add one with 'tine host add', or see 'tine host list'")
	}
	if home := slices.DeleteFunc(slices.Clone(p.eligible), func(h *Host) bool { return h.ID != parent.Host }); f.AtHome && (len(home) > 0 || parent.Host == branch.MainHost && !f.OffMain) {
		p.eligible = home
	}
	p.eligible = s.fittest(p.eligible)
	return p, nil
}

func (p *placement) place(b *Branch) {
	if len(p.eligible) == 0 {
		if p.LastHost != branch.MainHost {
			b.Gap, p.LastOnMain = b.ID-p.LastOnMain-1, b.ID
		}
		return
	}
	home := p.next()
	b.Host, b.Gap = home.ID, b.ID-home.Last-1
	home.Last, home.Turns, p.preferred = b.ID, min(max(home.Turns, p.Round)+1, p.Round+slack), home.ID
}

// next returns the eligible host whose turn it is.
func (p *placement) next() *Host {
	home := slices.MinFunc(p.eligible, func(a, b *Host) int { return cmp.Compare(a.Turns, b.Turns) })
	if len(p.eligible) > 1 { // a host that is new, or was passed over, is owed nothing
		p.Round = max(p.Round, home.Turns)
	}
	if p.spaced && !p.inherits {
		for _, h := range p.eligible {
			if h.Turns < p.Round+slack/2 && h.Last < home.Last {
				home = h
			}
		}
	}
	if i := slices.IndexFunc(p.eligible, func(h *Host) bool { return h.ID == p.preferred }); p.inherits && i >= 0 && p.eligible[i].Turns < p.Round+slack {
		home = p.eligible[i]
	}
	return home
}

func (p *placement) save(w consensus.Writer, made []Branch) {
	for _, h := range p.eligible {
		if h.Last >= made[0].ID {
			h.save(w)
		}
	}
}

// placeOn gives a branch the home of another, even one that takes no new work.
func (s *State) placeOn(w consensus.Writer, b *Branch, host branch.HostID) {
	home := &placement{State: s}
	if h, ok := s.hosts.Get(host); ok {
		home.eligible = []*Host{h}
	}
	home.place(b)
	home.save(w, []Branch{*b})
}
