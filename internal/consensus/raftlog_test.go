package consensus_test

import (
	"testing"

	"github.com/tinedb/tine/internal/consensus"
)

func TestALogIsNotCutWhileItsStateIsAheadOfIt(t *testing.T) {
	t.Parallel()
	c := start(t, 1)
	values := addToAll(t, c.Host(0))
	consensus.CutAheadOfTheLog(c.Host(0).Group(shard))
	c.Crash(0)
	requireAll(t, c.Restart(0), values)
}
