package conns

// A COPY sends each row as one message, which the driver reads whole, and a row of a few kilobytes may print as a gigabyte.
// So a connection's long rows are cut into messages of a bounded size on their way in. COPY's writer then gets a row in pieces.

import (
	"bufio"
	"encoding/binary"
	"io"

	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	copyPiece  = 1 << 20
	headerSize = 5 // a message's type and length
)

// InPieces is a pgconn.BuildFrontendFunc.
func InPieces(r io.Reader, w io.Writer) *pgproto3.Frontend {
	return pgproto3.NewFrontend(&pieces{from: bufio.NewReader(r)}, w)
}

// pieces keeps its place across errors, since the driver goes on after a timeout.
type pieces struct {
	from   *bufio.Reader
	buffer [headerSize]byte
	header []byte // what is left to give of the current message's
	body   int    // likewise
	row    int    // what further messages must give of a long row
}

func (p *pieces) Read(out []byte) (n int, err error) {
	for n < len(out) && err == nil && (n == 0 || len(p.header) > 0 || p.from.Buffered() >= headerSize) {
		var more int
		switch {
		case len(p.header) > 0:
			more = copy(out[n:], p.header)
			p.header = p.header[more:]
		case p.body > 0:
			more, err = p.from.Read(out[n:min(len(out), n+p.body)])
			p.body -= more
		default:
			err = p.begin()
		}
		n += more
	}
	return n, err
}

// begin starts the next message.
func (p *pieces) begin() error {
	if p.row == 0 {
		header, err := p.from.Peek(headerSize)
		if err != nil {
			return err
		}
		p.buffer = [headerSize]byte(header)
		_, _ = p.from.Discard(headerSize)
		p.header, p.body = p.buffer[:], int(binary.BigEndian.Uint32(p.buffer[1:]))-4
		if p.buffer[0] != 'd' || p.body <= copyPiece {
			return nil
		}
		p.row = p.body
	}
	p.header, p.body = p.buffer[:], min(p.row, copyPiece)
	p.row -= p.body
	binary.BigEndian.PutUint32(p.buffer[1:], uint32(p.body+4))
	return nil
}
