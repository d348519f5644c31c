// Package codec is the one binary encoding, CBOR, for Raft commands, stored
// records and calls between processes. Strings travel as bytes, because paths
// need not be UTF-8. Stored structs number their fields (`cbor:"1,keyasint"`).
package codec

import (
	"bytes"
	"math"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

const waryElements = 1 << 17

var (
	encoder = must(cbor.EncOptions{String: cbor.StringToByteString, Time: cbor.TimeUnixMicro}.UserBufferEncMode())
	decoder = newDecoder(math.MaxInt32)
	wary    = newDecoder(waryElements)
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
func UnmarshalUntrusted(data []byte, v any) error {
	return unmarshal(reader{data: data, most: waryElements}, wary, v)
}

// Borrow is Unmarshal, except that the slices of bytes in v may be parts of data. Its strings never are.
func Borrow(data []byte, v any) error {
	return unmarshal(reader{data: data, most: math.MaxInt32, lend: true}, decoder, v)
}

// BorrowUntrusted is to Borrow as UnmarshalUntrusted is to Unmarshal.
func BorrowUntrusted(data []byte, v any) error {
	return unmarshal(reader{data: data, most: waryElements, lend: true}, wary, v)
}

func unmarshal(r reader, library cbor.DecMode, v any) error {
	if rest, ok := readLaidOut(r, v); ok && len(rest) == 0 {
		return nil
	}
	return library.Unmarshal(r.data, v)
}

const maxScratch = 64 << 10

var scratches = sync.Pool{New: func() any { return new([]byte) }}

// Marshal encodes v. It panics on a type that CBOR cannot hold, which is a bug.
func Marshal(v any) []byte {
	scratch := scratches.Get().(*[]byte)
	defer scratches.Put(scratch)
	encoded := Append((*scratch)[:0], v)
	if cap(encoded) > maxScratch {
		return encoded
	}
	*scratch = encoded
	return bytes.Clone(encoded)
}

// Append is Marshal onto the end of out.
func Append(out []byte, v any) []byte {
	if longer := appendLaidOut(out, v); longer != nil {
		return longer
	}
	buffer := bytes.NewBuffer(out)
	return must(buffer, encoder.MarshalToBuffer(v, buffer)).Bytes()
}

// Unmarshal decodes data into v, and keeps no reference to data.
func Unmarshal(data []byte, v any) error {
	return unmarshal(reader{data: data, most: math.MaxInt32}, decoder, v)
}

// UnmarshalFirst is Unmarshal for the first of several values. It returns the others.
func UnmarshalFirst(data []byte, v any) (rest []byte, err error) {
	if rest, ok := readLaidOut(reader{data: data, most: math.MaxInt32}, v); ok {
		return rest, nil
	}
	return decoder.UnmarshalFirst(data, v)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
