package pool

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

func TestALostLineGivesACodeThatClientsRepeat(t *testing.T) {
	door, server := net.Pipe()
	require.NoError(t, server.Close())
	l := &line{conn: wire.NewConn(door), asked: make(chan *question, 1)}
	l.ctx, l.cut = context.WithCancel(t.Context())
	_, err := l.ask(t.Context(), nil, func() string { return "SELECT" })
	require.Equal(t, sqlstate.CannotConnectNow, sqlstate.Of(err))
}
