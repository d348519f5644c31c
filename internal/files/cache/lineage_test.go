package filecache

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Main changes one of a few directories at each version. Doors answer late and out of order.
func TestAListingsNameIsAVersionThatHadTheSameListing(t *testing.T) {
	const dirs, versions = 8, 400
	random := rand.New(rand.NewPCG(1, 2))
	changed := make([]filewire.DirID, versions)
	for at := range changed {
		changed[at] = filewire.DirID(random.IntN(dirs))
	}
	var h history
	var cuts []branch.Version
	lastChange := func(dir filewire.DirID, at branch.Version) branch.Version {
		for at > h.from && changed[at] != dir {
			at--
		}
		return at
	}
	for at := branch.Version(10); at < versions; at += branch.Version(1 + random.IntN(9)) {
		since := max(h.end(1), 5) - branch.Version(random.IntN(5))
		reply := &filewire.LineageReply{Main: at, Complete: true, Changed: map[filewire.DirID]branch.Version{}}
		for v := since + 1; v <= at; v++ {
			reply.Changed[changed[v]] = v
		}
		h.extend(1, since, reply)
		cuts = append(cuts, at)
	}
	for dir := range filewire.DirID(dirs) {
		for _, cut := range cuts {
			require.Equal(t, lastChange(dir, cut), h.earliest(1, dir, cut), "later changes have renamed a fork's listing")
		}
	}
	for range 2 {
		for dir := range filewire.DirID(dirs) {
			for at := range branch.Version(versions) {
				name := h.earliest(1, dir, at)
				require.LessOrEqual(t, name, at)
				require.GreaterOrEqual(t, name, lastChange(dir, at))
			}
		}
		h.coarsen()
	}
}
