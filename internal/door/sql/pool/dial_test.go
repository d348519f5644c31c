package pool

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/conns"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

func TestSlowLoginsStayFewHoweverManyClientsWaitAndComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, err := pgconn.ParseConfig("postgres://u@127.0.0.1:1/app?sslmode=disable")
		require.NoError(t, err)
		var logins atomic.Int32
		config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) {
			logins.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		}
		keeper := NewKeeper(nil)
		defer keeper.Close()
		p := New(config, keeper, 100)
		defer p.Close()
		var clients sync.WaitGroup
		for range 40 {
			clients.Go(func() {
				for range 3 {
					_, err := p.Get(&Lease{Share: &Share{MaxBusy: 1}}, func() (context.Context, context.CancelFunc) {
						return context.WithTimeout(t.Context(), 10*time.Second)
					})
					if !errors.Is(err, context.DeadlineExceeded) {
						t.Error(err)
					}
				}
			})
		}
		clients.Wait()
		require.EqualValues(t, maxDials+maxLateDials, logins.Load())
	})
}

func TestALoginWhoseClientHasLeftServesTheNext(t *testing.T) {
	config, err := pgxpool.ParseConfig(postgrestest.Start(t))
	require.NoError(t, err)
	admin, err := new(conns.Group).Open(t.Context(), config)
	require.NoError(t, err)
	defer admin.Close()
	keeper, slow := NewKeeper(admin), config.ConnConfig.Config.Copy()
	defer keeper.Close()
	impatient, leave := context.WithCancel(t.Context())
	defer leave()
	var logins atomic.Int32
	slow.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		logins.Add(1)
		leave()
		return config.ConnConfig.DialFunc(ctx, network, address)
	}
	p, lease := New(slow, keeper, 1), &Lease{Share: &Share{MaxBusy: 1}}
	defer p.Close()
	_, err = p.Get(lease, func() (context.Context, context.CancelFunc) { return impatient, leave })
	require.ErrorIs(t, err, context.Canceled)
	require.Eventually(t, func() bool { return len(p.dials) == 0 }, time.Minute, time.Millisecond)
	b, err := p.Get(lease, func() (context.Context, context.CancelFunc) { return context.WithCancel(t.Context()) })
	require.NoError(t, err)
	p.Put(lease, b)
	require.EqualValues(t, 1, logins.Load())
}
