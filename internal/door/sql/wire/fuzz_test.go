package wire

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

// trickle is a peer that sends a stream in pieces, and keeps what it is sent.
type trickle struct {
	net.Conn
	stream []byte
	random *rand.Rand
	got    bytes.Buffer
}

func (t *trickle) Read(p []byte) (int, error) {
	if len(t.stream) == 0 {
		return 0, io.EOF
	}
	n := copy(p[:1+t.random.IntN(len(p))], t.stream)
	t.stream = t.stream[n:]
	return n, nil
}

func (t *trickle) Write(p []byte) (int, error) { return t.got.Write(p) }

// damage changes a few bytes, and may cut the end off.
func damage(random *rand.Rand, data []byte) []byte {
	for range random.IntN(3) {
		data[random.IntN(min(len(data), 24))] = byte(random.Uint32())
	}
	return data[:len(data)-random.IntN(2)*random.IntN(len(data))]
}

// FuzzFraming checks that each way of reading a message takes exactly its bytes, however they arrive.
func FuzzFraming(f *testing.F) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var stream []byte
		for i := range 6 {
			stream = Append(stream, 'Q', bytes.Repeat([]byte{byte(i)}, random.IntN(1<<random.IntN(18))))
		}
		f.Add(damage(random, stream), seed)
	}
	f.Fuzz(func(t *testing.T, stream []byte, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 1))
		from, sink := NewConn(&trickle{stream: stream, random: random}), new(trickle)
		to := NewConn(sink)
		for at := 0; ; {
			kind, size, err := from.Peek()
			if err != nil {
				return
			}
			whole := at+HeaderSize+size <= len(stream)
			switch random.IntN(3) {
			case 0:
				var body []byte
				_, body, err = from.Next(len(stream))
				to.Put(kind, body)
			case 1:
				err = from.Relay(to, size)
			default:
				_, err = from.Skip()
				to.Raw(stream[at:min(len(stream), at+HeaderSize+size)])
			}
			require.Equal(t, whole, err == nil)
			require.LessOrEqual(t, cap(from.in), max(BufferSize, 4*len(stream)), "memory follows what came, not what was announced")
			if !whole {
				return
			}
			at += HeaderSize + size
			from.Rest()
			require.NoError(t, to.Flush())
			require.True(t, bytes.Equal(stream[:at], sink.got.Bytes()))
		}
	})
}

// FuzzValues checks that the tail of a Bind is read as pgproto3 reads it, and that nothing else does harm.
func FuzzValues(f *testing.F) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var bind pgproto3.Bind
		for range random.IntN(4) {
			bind.Parameters = append(bind.Parameters, [][]byte{nil, {}, []byte("value")}[random.IntN(3)])
			bind.ParameterFormatCodes = append(bind.ParameterFormatCodes, int16(random.IntN(2)))
			bind.ResultFormatCodes = append(bind.ResultFormatCodes, int16(random.IntN(2)))
		}
		message, _ := bind.Encode(nil)
		f.Add(damage(random, message[HeaderSize+2:]))
	}
	f.Fuzz(func(t *testing.T, tail []byte) {
		v, out := Values(tail), NewConn(nil)
		out.Begin('B').String("").String("").Values(v, []string{"added"}).End()
		count, null, binary := v.Count(), v.IsNull(1), v.WantsBinary(0)

		var before, after pgproto3.Bind
		err := before.Decode(append([]byte{0, 0}, tail...))
		again, _ := before.Encode(nil)
		if err != nil || !bytes.HasSuffix(again, tail) || len(before.ParameterFormatCodes) != count || count == 0 {
			return
		}
		require.Len(t, before.Parameters, count)
		require.Equal(t, before.Parameters[0] == nil, null)
		require.Equal(t, len(before.ResultFormatCodes) > 0 && before.ResultFormatCodes[0] != 0, binary)
		require.NoError(t, after.Decode(out.out[HeaderSize:]))
		require.Equal(t, append(before.Parameters, []byte("added")), after.Parameters)
		require.Equal(t, append(before.ParameterFormatCodes, 0), after.ParameterFormatCodes)
	})
}
