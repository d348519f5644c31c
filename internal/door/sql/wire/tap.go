package wire

import "encoding/binary"

// A Tap hears a Conn's traffic. What Retract has taken back never reaches it.
type Tap interface {
	Reading()         // precedes each wait for the peer
	Read(bytes int)   // follows one that has brought some
	Writing(b []byte) // precedes the peer's seeing them
	Broken()          // the peer may have lost a request or its answer; any goroutine may call it, and more than once
}

// maxErrorStart is how much a Follower keeps of an ErrorResponse. Its code and message come first.
const maxErrorStart = 4 << 10

// Follower finds the messages in a server's stream, however that is cut into pieces.
type Follower struct {
	header [HeaderSize]byte
	have   int // of header
	left   int // of the body
	start  []byte
}

// Follow takes the next piece. It passes the start of each ErrorResponse's body to failed, and counts the ReadyForQuery messages.
func (f *Follower) Follow(piece []byte, failed func(start []byte)) (ready int) {
	for len(piece) > 0 {
		if f.have < HeaderSize {
			n := copy(f.header[f.have:], piece)
			f.have, piece = f.have+n, piece[n:]
			if f.have < HeaderSize {
				break
			}
			f.left = max(int(binary.BigEndian.Uint32(f.header[1:]))-4, 0)
		}
		kind, n := f.header[0], min(f.left, len(piece))
		if kind == 'E' {
			f.start = append(f.start, piece[:min(n, maxErrorStart-len(f.start))]...)
		}
		f.left, piece = f.left-n, piece[n:]
		if f.left > 0 {
			break
		}
		f.have = 0
		switch kind {
		case 'Z':
			ready++
		case 'E':
			failed(f.start)
			f.start = nil
		}
	}
	return ready
}

// Last returns the type of the message with which the last piece ended, or zero if it ended inside one.
func (f *Follower) Last() byte {
	if f.have > 0 {
		return 0
	}
	return f.header[0]
}
