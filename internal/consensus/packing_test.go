package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func TestAPackedMessageComesBackWholeOrNotAtAll(t *testing.T) {
	entry := func(kind pb.EntryType, index uint64, data []byte) *pb.Entry {
		return &pb.Entry{Type: &kind, Term: new(uint64(7)), Index: &index, Data: data}
	}
	m := &pb.Message{Type: pb.MsgApp.Enum(), To: new(uint64(2)), Commit: new(uint64(40)), Entries: []*pb.Entry{
		entry(pb.EntryNormal, 41, []byte("a command")), entry(pb.EntryConfChange, 42, make([]byte, 300)), entry(pb.EntryNormal, 43, nil),
	}}
	packed := packMessage(nil, m)
	got, rest := unpackMessage(append(packed, "next"...))
	require.True(t, proto.Equal(m, got))
	require.Equal(t, "next", string(rest))
	for end := range packed {
		got, _ := unpackMessage(packed[:end])
		require.Nil(t, got, "the first %d bytes", end)
	}
}
