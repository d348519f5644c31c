package relay

import (
	"cmp"
	"io"
	"net"

	sock "github.com/tinedb/tine/internal/base/socket"
)

// Most connections carry only short messages, and a machine may have tens of thousands. So a buffer grows only when a read fills it.
const leastBuffer, mostBuffer = 4 << 10, 64 << 10

// pump copies until either side fails or from ends, with calls that Go's scheduler does not hear of.
// io.Copy would splice, which wakes the runtime's monitor thread, and holds a pipe for each direction.
func pump(to io.Writer, from net.Conn) error {
	from = sock.Wrap(from)
	for buffer := make([]byte, leastBuffer); ; {
		n, readErr := from.Read(buffer)
		if _, err := to.Write(buffer[:n]); err != nil || readErr != nil {
			return cmp.Or(err, readErr)
		}
		if n == len(buffer) && n < mostBuffer {
			buffer = make([]byte, 4*n)
		}
	}
}
