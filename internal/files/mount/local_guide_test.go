package mount

import (
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/files/local"
)

// busyScouts is the socket of scouts that take no errand.
type busyScouts struct {
	net.Conn
	offers int
}

func (*busyScouts) SetWriteDeadline(time.Time) error { return nil }

func (b *busyScouts) Write([]byte) (int, error) {
	b.offers++
	return 0, os.ErrDeadlineExceeded
}

func TestRefusedErrandsShareOneRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const refusals, pauses = 100, 20
		busy := &busyScouts{}
		m := &localFS{tree: &local.Tree{}, host: &Host{scouts: scouts{conn: busy}}, device: &device{}}
		m.guide = guide{at: &handed{}, sweep: localSweep{errands: []sweepErrand{{}}}}
		m.resume(func() { // with the tree's lock, as every sender has it
			for range refusals {
				require.False(t, m.send(listErrand, "", listingSize, func() {}))
			}
		})
		time.Sleep(pauses*errandPause + errandPause/2)
		m.resume(func() { m.guide.at = nil })
		require.Equal(t, refusals+pauses, busy.offers)
	})
}
