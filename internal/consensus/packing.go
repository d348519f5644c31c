package consensus

// Between nodes a message's entries follow it in a form of their own, since protobuf would copy each command once more to decode it.

import (
	"encoding/binary"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// entryHeader is an entry's type, term and index.
const entryHeader = 1 + 8 + 8

// packMessage changes m for a moment, so nobody else may be reading it.
func packMessage(out []byte, m *pb.Message) []byte {
	entries := m.Entries
	m.Entries = nil
	out = binary.AppendUvarint(out, uint64(proto.Size(m)))
	out = must(proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(out, m))
	m.Entries = entries
	out = binary.AppendUvarint(out, uint64(len(entries)))
	for _, e := range entries {
		out = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(out, byte(e.GetType())), e.GetTerm()), e.GetIndex())
		out = protowire.AppendBytes(out, e.GetData())
	}
	return out
}

// unpackMessage returns nil if body does not begin with one. Its commands are slices of body.
func unpackMessage(body []byte) (m *pb.Message, rest []byte) {
	encoded, width := protowire.ConsumeBytes(body)
	m = new(pb.Message)
	if width < 0 || proto.Unmarshal(encoded, m) != nil {
		return nil, nil
	}
	count, countWidth := protowire.ConsumeVarint(body[width:])
	if countWidth < 0 || count > uint64(len(body)/entryHeader) {
		return nil, nil
	}
	body = body[width+countWidth:]
	type whole struct {
		pb.Entry
		kind        pb.EntryType
		term, index uint64
	}
	entries := make([]whole, count)
	m.Entries = make([]*pb.Entry, count)
	for i := range entries {
		data, width := protowire.ConsumeBytes(body[min(entryHeader, len(body)):])
		if width < 0 {
			return nil, nil
		}
		e := &entries[i]
		e.kind, e.term, e.index = pb.EntryType(body[0]), binary.BigEndian.Uint64(body[1:]), binary.BigEndian.Uint64(body[9:])
		e.Type, e.Term, e.Index = &e.kind, &e.term, &e.index
		if len(data) > 0 {
			e.Data = data
		}
		m.Entries[i], body = &e.Entry, body[entryHeader+width:]
	}
	return m, body
}
