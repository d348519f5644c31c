package shard

// Nearly every command is a fork's commit, which three copies decode. So a commit that may be deferred has a plain
// layout of its own, which takes half of CBOR's time. Its fields are listed once, for both directions.

import (
	"encoding/binary"

	"github.com/tinedb/tine/internal/blob"
)

// packedCommit begins such a command. CBOR's begin with a map.
const packedCommit = 0

// packer appends fields to data or, if it is reading, takes them from it. What it reads shares no memory with data.
type packer struct {
	data    []byte
	reading bool
}

// command visits all that such a command has. A change to this list is a change of format.
func (p *packer) command(command *Command) {
	if p.reading {
		command.Commit = &Commit{Defer: true}
	}
	c := command.Commit
	packNumber(p, &command.Reign)
	packNumber(p, &command.Time)
	packNumber(p, &c.Branch)
	packNumber(p, &c.Attempt)
	packNumber(p, &c.Base)
	packNumber(p, &c.Bytes)
	packNumber(p, &c.Frees)
	packNumber(p, &c.Limit)
	packNumber(p, &c.Holder)
	packText(p, &c.Request)
	p.bytes(&c.Answer)
	p.flag(&c.Passes)
	p.flag(&c.Repeat)
	p.flag(&c.Anew)
	for i := range packLength(p, &c.Reads) {
		packText(p, &c.Reads[i].From)
		packText(p, &c.Reads[i].To)
	}
	for i := range packLength(p, &c.Writes) {
		p.version(&c.Writes[i])
	}
	p.blobs(&c.Uploads)
	for i := range packLength(p, &c.Young) {
		packNumber(p, &c.Young[i].Space)
		packText(p, &c.Young[i].Blob)
	}
	for i := range packLength(p, &c.Carried) {
		packNumber(p, &c.Carried[i])
	}
}

func (p *packer) version(v *Version) {
	packText(p, &v.Key)
	packNumber(p, &v.OriginBranch)
	packNumber(p, &v.OriginFrom)
	p.bytes(&v.Data)
	p.blobs(&v.Blobs)
}

func (p *packer) blobs(ids *[]blob.ID) {
	for i := range packLength(p, ids) {
		packText(p, &(*ids)[i])
	}
}

func (p *packer) flag(set *bool) {
	var n byte
	if *set {
		n = 1
	}
	packNumber(p, &n)
	if p.reading {
		*set = n == 1
	}
}

func packNumber[N ~byte | ~int | ~int64 | ~uint64](p *packer, n *N) {
	if !p.reading {
		p.data = binary.AppendUvarint(p.data, uint64(*n))
		return
	}
	value, width := binary.Uvarint(p.data)
	*n, p.data = N(value), p.data[width:]
}

func (p *packer) bytes(data *[]byte) {
	length := packLength(p, data)
	if p.reading {
		p.data = p.data[copy(*data, p.data[:length]):]
	} else {
		p.data = append(p.data, *data...)
	}
}

func packText[T ~string](p *packer, text *T) {
	length := len(*text)
	packNumber(p, &length)
	if !p.reading {
		p.data = append(p.data, *text...)
	} else if length > 0 {
		*text, p.data = T(p.data[:length]), p.data[length:]
	}
}

// packLength returns a list's, having made the list if it is reading. The caller visits the items.
func packLength[S ~[]E, E any](p *packer, list *S) int {
	length := len(*list)
	packNumber(p, &length)
	if p.reading && length > 0 {
		*list = make(S, length)
	}
	return length
}
