// Package codec is the one binary encoding, CBOR, for Raft commands, stored
// records and calls between processes. Strings travel as bytes, because paths
// need not be UTF-8. Stored structs number their fields (`cbor:"1,keyasint"`).
package codec

import (
	"bytes"
	"math"

	"github.com/fxamacker/cbor/v2"
)

var (
	encoder = must(cbor.EncOptions{String: cbor.StringToByteString, Time: cbor.TimeUnixMicro}.UserBufferEncMode())
	decoder = newDecoder(math.MaxInt32)
	wary    = newDecoder(1 << 17)
)

func newDecoder(maxElements int) cbor.DecMode {
	return must(cbor.DecOptions{
		ByteStringToString:  cbor.ByteStringToStringAllowed,
		FieldNameByteString: cbor.FieldNameByteStringAllowed,
		MaxArrayElements:    maxElements,
		MaxMapPairs:         maxElements,
	}.DecMode())
}

// Raw is a value that stays encoded.
type Raw = cbor.RawMessage

// UnmarshalUntrusted is Unmarshal, but refuses a very long list, whose elements may each grow from a byte to a struct.
func UnmarshalUntrusted(data []byte, v any) error { return wary.Unmarshal(data, v) }

// Marshal encodes v. It panics on a type that CBOR cannot hold, which is a bug.
func Marshal(v any) []byte { return must(encoder.Marshal(v)) }

// Append is Marshal onto the end of out.
func Append(out []byte, v any) []byte {
	buffer := bytes.NewBuffer(out)
	return must(buffer, encoder.MarshalToBuffer(v, buffer)).Bytes()
}

// Unmarshal decodes data into v, and keeps no reference to data.
func Unmarshal(data []byte, v any) error { return decoder.Unmarshal(data, v) }

// UnmarshalFirst is Unmarshal for the first of several values. It returns the others.
func UnmarshalFirst(data []byte, v any) (rest []byte, err error) {
	return decoder.UnmarshalFirst(data, v)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
