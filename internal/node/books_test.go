package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/consensus"
)

func TestARemovedNodeOffersItsBooksToThoseThatItNoLongerHears(t *testing.T) {
	heirs := func(removed bool) (names []consensus.NodeName) {
		for _, heir := range heirsOf("self", []consensus.NodeInfo{
			{Name: "dead", Silence: time.Hour}, {Name: "self", Up: true}, {Name: "unheard", Silence: 3 * time.Second},
			{Name: "aside", Up: true, Fitness: consensus.Fitness{Aside: true}}, {Name: "heard", Up: true},
		}, removed) {
			names = append(names, heir.Name)
		}
		return names
	}
	require.Equal(t, []consensus.NodeName{"heard"}, heirs(false))
	require.Equal(t, []consensus.NodeName{"heard", "unheard", "dead"}, heirs(true))
}
