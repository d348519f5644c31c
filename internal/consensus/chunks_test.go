package consensus_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/consensus/consensustest"
)

// swelling is a machine whose command names a key, and gives it the value that swollen has for it.
type swelling struct{ counters }

func (swelling) Apply(w consensus.Writer, _ uint64, key []byte) any {
	w.Set(key, swollen(string(key)))
	return nil
}

var swollenBytes = map[string]int{"a": 10, "b": rpc.MaxMessage + 1, "c": 8 << 20, "d": 10}

func swollen(key string) []byte {
	return bytes.Repeat([]byte(key+"123456"), swollenBytes[key]/7+1)[:swollenBytes[key]]
}

func TestAValueLongerThanAMessageIsBackedUpAndSent(t *testing.T) {
	ctx := testContext(t)
	groups := func(int) []consensus.GroupSpec {
		return []consensus.GroupSpec{{ID: everywhere, Everywhere: true, New: func(*consensus.Group) consensus.Machine { return swelling{} }}}
	}
	h := consensustest.Start(t, consensustest.Options{Nodes: 1, Groups: groups}).Host(0)
	for key := range swollenBytes {
		_, err := h.Group(everywhere).Propose(ctx, []byte(key))
		require.NoError(t, err)
	}
	require.NoError(t, h.StepFreeze(ctx, "b", consensus.Freeze))
	var pages []*consensus.Page
	for page := new(consensus.Page); page.Group == 0 || page.Next != nil; {
		var err error
		page, err = h.ReadFrozen(ctx, "b", everywhere, page.Next)
		require.NoError(t, err)
		require.Less(t, len(codec.Marshal(page)), rpc.MaxMessage)
		pages = append(pages, page)
	}

	restored := consensustest.Start(t, consensustest.Options{Nodes: 1, Groups: groups, Configure: func(_ int, config *consensus.Config) {
		config.Restore = func() (consensus.Backup, error) {
			return consensus.Backup{ID: "b", Pages: func(fn func(*consensus.Page)) error {
				for _, page := range pages {
					fn(page)
				}
				return nil
			}}, nil
		}
	}})
	newcomer := restored.Host(restored.Add()).Group(everywhere) // no log has the commands, so it needs a snapshot
	for _, err := newcomer.Barrier(ctx); err != nil; _, err = newcomer.Barrier(ctx) {
		require.NoError(t, ctx.Err(), "the last error: %v", err)
	}
	view := newcomer.View()
	defer view.Close()
	for key := range swollenBytes {
		value, _ := view.Get([]byte(key))
		require.True(t, bytes.Equal(swollen(key), value), "%s has %d bytes", key, len(value))
	}
}
