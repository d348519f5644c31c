package consensus_test

import (
	"encoding/binary"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/consensus/consensustest"
)

// bellows is a machine whose every command writes a megabyte. It notes the most that it has applied in one run.
type bellows struct {
	run     int64
	longest *atomic.Int64
}

func (*bellows) Load(consensus.Reader, uint64) error { return nil }

func (m *bellows) Apply(w consensus.Writer, index uint64, _ []byte) any {
	w.Set(binary.BigEndian.AppendUint64(nil, index), make([]byte, 1<<20))
	m.run++
	m.longest.Store(max(m.longest.Load(), m.run))
	return index
}

func (m *bellows) Finish(consensus.Writer) { m.run = 0 }

func TestABatchOfSmallCommandsEndsAtTheSizeOfTheirWrites(t *testing.T) {
	t.Parallel()
	var longest atomic.Int64
	specs := []consensus.GroupSpec{{ID: shard, New: func(*consensus.Group) consensus.Machine { return &bellows{longest: &longest} }}}
	c := consensustest.Start(t, consensustest.Options{Nodes: 1, Groups: func(int) []consensus.GroupSpec { return specs }})
	c.Settle()
	g, ctx := c.Host(0).Group(shard), testContext(t)
	var waits []func() error
	for range 20 {
		offer, err := g.Offer(ctx, 0, []byte{1})
		require.NoError(t, err)
		waits = append(waits, func() error {
			require.NoError(t, offer.Wait(ctx))
			_, err := offer.Outcome()
			return err
		})
	}
	for _, wait := range waits {
		require.NoError(t, wait())
	}
	require.Contains(t, []int64{1, 2}, longest.Load())
}
