package wire

import (
	"bytes"
	"unicode/utf8"
)

// MaxField bounds each field of an error or notice that a Conn clips. They can quote a value of a gigabyte.
const MaxField = 2 << 20

// nextClipped reads an error or notice in bounded memory, and cuts its long fields short. They must be in UTF-8.
func (c *Conn) nextClipped(size int) (body []byte, err error) {
	c.read += HeaderSize
	for start := 0; size > 0; {
		if err := c.fill(1); err != nil {
			return nil, err
		}
		piece, _, ends := bytes.Cut(c.in[c.read:c.read+min(size, c.Buffered())], []byte{0})
		c.read, size = c.read+len(piece), size-len(piece)
		body = append(body, piece[:min(len(piece), start+MaxField+1-len(body))]...)
		if !ends {
			continue
		}
		if cut := start + MaxField; len(body) > cut {
			for cut > start+1 && !utf8.RuneStart(body[cut]) {
				cut--
			}
			body = append(body[:cut], "..."...)
		}
		c.read, size = c.read+1, size-1
		body = append(body, 0)
		start = len(body)
	}
	return body, nil
}
