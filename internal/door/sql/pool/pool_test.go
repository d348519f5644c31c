package pool

import (
	"context"
	"net"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/conns"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

func TestNoBackendIsLentOnceTheServerHasGivenItsNodeUp(t *testing.T) {
	config, err := pgxpool.ParseConfig(postgrestest.Start(t))
	require.NoError(t, err)
	admin, err := new(conns.Group).Open(t.Context(), config)
	require.NoError(t, err)
	defer admin.Close()
	keeper, deaf := NewKeeper(admin), config.ConnConfig.Config.Copy()
	defer keeper.Close()
	deaf.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := config.ConnConfig.DialFunc(ctx, network, address)
		return struct{ net.Conn }{conn}, err // which cannot tell that its peer has hung up
	}
	p, lease := New(deaf, keeper, 1), &Lease{Share: &Share{MaxBusy: 1}}
	defer p.Close()
	borrow := func() uint32 {
		b, err := p.Get(lease, func() (context.Context, context.CancelFunc) { return context.WithCancel(t.Context()) })
		require.NoError(t, err)
		p.Put(lease, b)
		return b.PID
	}
	first, line := borrow(), keeper.current()
	require.Equal(t, first, borrow())
	_, err = admin.Exec(t.Context(), `SELECT pg_terminate_backend($1), pg_terminate_backend($2)`, first, line.pid)
	require.NoError(t, err)
	<-line.ctx.Done()
	require.NotEqual(t, first, borrow())
}
