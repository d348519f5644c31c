package router

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

func TestTeams(t *testing.T) {
	// A node is its name and machine, then ! if it is down or ~ if it is drained.
	for _, c := range [][3]string{
		{"a1 b1 c1", "1", "abc"},
		{"a1 b1 c1", "1 1", "ac b"},
		{"a1 b1", "1 1 1", "a b a"},
		{"a1 b2 c3", "3 1 2", "c a b"},
		{"a1 b2 c3", "3 9", "cb a"},
		{"a1 b2! c3", "3 1 2", "c a c"},
		{"a1! b1 c1", "1 1", "c b"},
		{"a1~ b2 c3", "1 2", "c b"},
		{"a1! b2 c3 d4", "1,2,3 2 3 4", "d b c d"},
		{"a1! b2 c3", "1,2,3 2 3", "b b c"},
	} {
		var nodes []consensus.NodeInfo
		for _, n := range strings.Fields(c[0]) {
			nodes = append(nodes, consensus.NodeInfo{Name: consensus.NodeName(n[:1]), Addr: n[1:2] + ":7400", Up: n[2:] != "!", Draining: n[2:] == "~"})
		}
		machines := map[branch.HostID][]string{}
		for i, machine := range strings.Fields(c[1]) {
			machines[branch.HostID(i+1)] = strings.Split(machine, ",")
		}
		formed, names := formTeams(nodes, machines), ""
		for _, id := range slices.Sorted(maps.Keys(formed)) {
			names += " "
			for _, node := range formed[id] {
				names += fmt.Sprint(node.Name)
			}
		}
		require.Equal(t, c[2], names[1:], c)
	}
}
