package merge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/manifest"
)

// A new leader of the manifest has seen no merge, and the election has taken longer than a coordinator may be silent.
func TestACoordinatorsSilenceCountsFromWhenItsNodeWasLastHeard(t *testing.T) {
	nodes := []consensus.NodeInfo{{Name: "gone", Silence: 1300 * time.Millisecond}, {Name: "leads nothing", Silence: 900 * time.Millisecond}}
	patience, due := patienceFor(manifest.Merge{ID: 7, Coordinator: "gone"}, 0, nodes)
	require.True(t, due)
	require.Equal(t, lastCall, patience)

	_, due = patienceFor(manifest.Merge{ID: 7, Coordinator: "leads nothing"}, 0, nodes)
	require.False(t, due)
	patience, due = patienceFor(manifest.Merge{ID: 7, Coordinator: "leads nothing"}, 7, nodes)
	require.True(t, due)
	require.Equal(t, silence, patience)
}
