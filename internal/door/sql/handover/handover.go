// Package handover is the protocol by which a door that is leaving hands each idle session to another, by way of
// the client's relay. The client sees none of this.
//
//  1. Before the client's first byte the relay sends RelayHello, and drops the one byte that answers it.
//  2. In the place of a message, the door sends the byte Leaving. From then on it runs nothing that it reads.
//  3. The relay stops passing the client's bytes, and closes its half of the connection.
//  4. The door sends a Parting, and hangs up.
//  5. The relay sends the ticket to another door in the place of a login, and drops the answer up to ReadyForQuery. It then sends what was unread.
//
// So each of the client's bytes is read for running by exactly one door. Up to the end of step 5 the relay may try other doors.
package handover

import "encoding/binary"

// RelayHello asks for GSS encryption, which every release of the door declines, and names the relay.
const RelayHello = "\x00\x00\x00\x0d\x04\xd2\x16\x30" + RelayName

// RelayName is the end of RelayHello.
const RelayName = "relay"

// Leaving is the type of no message of PostgreSQL's.
const Leaving = '>'

// A Parting is the last that a door says of a session which it hands over.
type Parting struct {
	User   string `cbor:"1,keyasint"`
	Ticket []byte `cbor:"2,keyasint"`
	Unread []byte `cbor:"3,keyasint"`
}

// HeaderSize is that of a message's type and length.
const HeaderSize = 5

// A Lookout finds Leaving among a door's messages, however those are cut into pieces.
type Lookout struct {
	header [HeaderSize]byte
	have   int // of header
	left   int // of the body
}

// Find takes the next piece, and returns where Leaving is, or -1.
func (l *Lookout) Find(piece []byte) int {
	for at := 0; at < len(piece); {
		switch {
		case l.left > 0:
			n := min(l.left, len(piece)-at)
			l.left, at = l.left-n, at+n
		case l.have == 0 && piece[at] == Leaving:
			return at
		default:
			n := copy(l.header[l.have:], piece[at:])
			l.have, at = (l.have+n)%HeaderSize, at+n
			if l.have == 0 {
				l.left = int(binary.BigEndian.Uint32(l.header[1:])) - 4
			}
		}
	}
	return -1
}
