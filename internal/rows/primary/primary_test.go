package primary

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

func TestADialOfASilentServerEndsOnceAnotherIsThePrimary(t *testing.T) {
	config, err := pgconn.ParseConfig("postgres://tine@127.0.0.1:1,127.0.0.1:2/app")
	require.NoError(t, err)
	dialing := make(chan struct{})
	config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) {
		close(dialing)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	f := Follow(config)
	go func() {
		<-dialing
		f.settle("127.0.0.1:2")
	}()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = config.DialFunc(ctx, "tcp", "127.0.0.1:1")
	require.ErrorIs(t, err, context.Canceled)
}
