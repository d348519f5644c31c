package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

// Relocate moves a branch to another row host, if it is on one and the cluster has two. One that is slow to answer is passed over, and is waited for.
func (c *Cluster) Relocate(t testing.TB, name string) {
	t.Helper()
	if len(c.Plan.Hosts) < 2 {
		return
	}
	request := api.EvacuateRequest{Name: c.Branch(t, name).Host, Branches: []string{name}}
	if request.Name == "" {
		return
	}
	await(t, "another host to be well", func() bool {
		reply, err := c.Client.EvacuateHost(t.Context(), request)
		require.NoError(t, err)
		for _, why := range reply.Stay {
			require.Contains(t, why, "no other row host")
		}
		return reply.Moved == 1
	})
}
