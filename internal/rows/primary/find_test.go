package primary

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

func TestAStandbyIsAskedAgainWhileTheOldPrimaryIsSilent(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	config, err := pgconn.ParseConfig("postgres://u@127.0.0.1:1,127.0.0.1:2/app?sslmode=disable")
	require.NoError(t, err)
	var asked atomic.Int32
	config.DialFunc = func(ctx context.Context, _, address string) (net.Conn, error) {
		if address == "127.0.0.1:1" {
			<-ctx.Done()
		} else if asked.Add(1) == 2 {
			cancel()
		}
		return nil, errors.New("refused")
	}
	found := Follow(config).find(ctx, everyAddress, new(atomic.Bool))
	require.Nil(t, found)
	require.GreaterOrEqual(t, asked.Load(), int32(2))
}
