package node

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
)

const (
	maxMatches  = 100
	maxTreeRows = 5000
	outlineStep = 2000 // branches read at a time, so that forks never wait long for the manifest
)

// twig is a live branch's place in the tree.
type twig struct {
	id          branch.ID
	parent      *twig
	children    []*twig
	descendants int
	match, path bool // it matches the search; it or a descendant does
}

// Tree implements api.Operator. Like Status, it works without a quorum.
func (n *node) Tree(ctx context.Context, r api.TreeRequest) (api.TreeReply, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	_ = n.manifest.Sync(ctx)
	reply, twigs := api.TreeReply{Rows: []api.TreeRow{}}, n.twigs(r.Search)
	for _, t := range slices.Backward(twigs) { // children come after their parents
		if t.match {
			reply.Matches++
			t.match = reply.Matches <= maxMatches
		}
		t.path = t.path || t.match
		if t.parent != nil {
			t.parent.children = append(t.parent.children, t)
			t.parent.descendants += 1 + t.descendants
			t.parent.path = t.parent.path || t.path
		}
	}

	var list func(t *twig, level int)
	list = func(t *twig, level int) {
		if len(reply.Rows) == maxTreeRows || r.Search != "" && !t.path {
			return
		}
		reply.Rows = append(reply.Rows, api.TreeRow{
			Branch: api.Branch{ID: uint64(t.id)}, Level: level, Children: len(t.children), Descendants: t.descendants, Match: t.match,
		})
		shown := t.children
		if r.Search == "" && r.Open[uint64(t.id)] <= 0 {
			return
		} else if r.Search == "" {
			slices.SortStableFunc(shown, func(a, b *twig) int { return cmp.Compare(b.descendants, a.descendants) })
			shown = shown[:min(len(shown), r.Open[uint64(t.id)])]
		}
		for _, child := range shown {
			list(child, level+1)
		}
	}
	list(twigs[0], 0)
	n.manifest.Read(func(s *manifest.State) {
		for i, row := range reply.Rows {
			if b := s.Holder(branch.ID(row.ID)); b.ID != 0 {
				reply.Rows[i].Branch = describe(s, b, s.NameOf(parentOf(s, b)))
			}
		}
	})
	return reply, nil
}

// twigs returns the live branches, oldest first.
func (n *node) twigs(search string) (twigs []*twig) {
	byID := map[branch.ID]*twig{}
	for after, more := branch.ID(0), true; more; {
		more = false
		n.manifest.Read(func(s *manifest.State) {
			for b := range s.Live(after) {
				t := &twig{id: b.Handle(), match: search != "" && mentions(b, search)}
				for above := range s.Above(b) {
					t.parent = byID[above]
					if t.parent != nil {
						break
					}
				}
				byID[t.id], twigs, after = t, append(twigs, t), t.id
				more = len(twigs)%outlineStep == 0
				if more {
					break
				}
			}
		})
	}
	return twigs
}

func mentions(b manifest.Branch, text string) bool {
	for key, value := range b.Labels {
		if strings.Contains(key+"="+value, text) {
			return true
		}
	}
	return strings.Contains(b.Name, text)
}
