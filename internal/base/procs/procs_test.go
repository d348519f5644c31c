package procs

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheCountFollowsTheLoad(t *testing.T) {
	g := governor{most: 12, count: 12}
	for _, phase := range []struct {
		name          string
		windows       int
		busy, waiting float64
		want          int
	}{
		{"a short lull", calmWindows - 1, 0, 0, 12},
		{"idle", 3 * calmWindows, 0, 0, 1},
		{"light", 100, 0.6, 1, 1},
		{"one core's worth", 100, 1, 0, 2},
		{"a burst", 3, 12, 0, 12},
		{"steady", 100, 3.5, 2, 5},
		{"starved of cores", 1, 0.5, 16, 10},
		{"idle again", 4 * calmWindows, 0, 0, 1},
		{"a flood", 1, 1, 60, 10},
	} {
		for range phase.windows {
			g.observe(min(phase.busy, float64(g.count)), phase.waiting)
		}
		require.Equal(t, phase.want, g.count, phase.name)
	}
}

func TestACrowdGetsProcessorsBrieflyAndIsNotTakenForLoad(t *testing.T) {
	g := governor{most: 12, count: 2, surge: surgeWindows}
	for range surgeWindows {
		require.Equal(t, 2+surgeExtra, g.total())
		g.observe(5, 4)
	}
	require.Equal(t, 2, g.total())
}
