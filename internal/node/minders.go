package node

import (
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/manifest"
)

// mindsMain reports whether this node keeps connections to main's server that it is not using, and looks after that server unasked.
//
// Once branches live on row hosts, only the leaders of two groups take cuts there. So those who may lead them do it
// for all, and what a large cluster costs main's server does not grow by a reserve for each node.
func (n *node) mindsMain() bool {
	var hosted bool
	n.manifest.Read(func(s *manifest.State) {
		hosted = slices.ContainsFunc(s.Hosts(), func(h manifest.Host) bool { return h.State == manifest.Active })
	})
	if !hosted {
		return true
	}
	for _, node := range n.host.Nodes() {
		if node.Name == n.host.Name() {
			return slices.Contains(node.Groups, manifest.GroupID) || slices.Contains(node.Groups, index.GroupOf(branch.MainShard))
		}
	}
	return true
}
