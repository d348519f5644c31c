package pool

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/conns"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

func TestABackendThatHasGrownLargeIsReplacedBetweenClients(t *testing.T) {
	config, err := pgxpool.ParseConfig(postgrestest.Start(t))
	require.NoError(t, err)
	admin, err := new(conns.Group).Open(t.Context(), config)
	require.NoError(t, err)
	defer admin.Close()
	keeper := NewKeeper(admin)
	defer keeper.Close()
	p, share := New(config.ConnConfig.Config.Copy(), keeper, 1), &Share{MaxBusy: 1}
	defer p.Close()
	use := func(h Holder) uint32 {
		lease := &Lease{Share: share, Holder: h}
		b, err := p.Get(lease, func() (context.Context, context.CancelFunc) { return context.WithCancel(t.Context()) })
		require.NoError(t, err)
		b.SoiledBy = h
		p.Put(lease, b)
		return b.PID
	}
	one, another := &resting{}, &resting{}
	first := use(one)
	require.NoError(t, keeper.weigh(t.Context(), mostBytes, mostBytesIfShort))
	require.Equal(t, first, use(another), "a small one goes on")
	require.NoError(t, keeper.weigh(t.Context(), 1<<10, 1<<10))
	require.Equal(t, first, use(another), "which may need what it left there")
	require.NotEqual(t, first, use(one))
}

type resting struct{ Holder }

func (*resting) Computing() bool { return false }
