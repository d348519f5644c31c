package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
)

func TestAHostInServiceWaitsForNoOther(t *testing.T) {
	hosts := map[branch.HostID]manifest.Host{
		1: {State: manifest.Active}, 2: {State: manifest.Draining}, 3: {State: manifest.Joining}, 4: {State: manifest.Active, Unwell: true},
	}
	for taker, want := range map[branch.HostID][]branch.HostID{1: nil, 2: nil, 3: {1, 2}, 4: {1, 2}} {
		require.Equal(t, want, givers(taker, []branch.HostID{1, 2, 3, 4}, func(id branch.HostID) manifest.Host { return hosts[id] }), taker)
	}
}
