package codec

import (
	"encoding/binary"
	"math"
	"reflect"
	"unsafe"
)

// The first three bits of each item, and the items that are one byte.
const (
	majorUnsigned, majorNegative, majorBytes, majorText, majorList, majorMap = 0 << 5, 1 << 5, 2 << 5, 3 << 5, 4 << 5, 5 << 5

	itemFalse, itemTrue, itemNull = 0xf4, 0xf5, 0xf6

	// A number up to maxInline shares the first byte, and one up to maxShort takes a second.
	maxInline, maxShort = 23, math.MaxUint8
)

func appendHead(out []byte, major byte, n uint64) []byte {
	switch {
	case n <= maxInline:
		return append(out, major|byte(n))
	case n <= maxShort:
		return append(out, major|24, byte(n))
	case n <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(out, major|25), uint16(n))
	case n <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(out, major|26), uint32(n))
	}
	return binary.BigEndian.AppendUint64(append(out, major|27), n)
}

func appendBytes[T string | []byte](out []byte, data T) []byte {
	return append(appendHead(out, majorBytes, uint64(len(data))), data...)
}

// appendLaidOut returns nil if v needs the library.
func appendLaidOut(out []byte, v any) []byte {
	value := reflect.ValueOf(v)
	switch {
	case !value.IsValid():
		return nil
	case value.Kind() != reflect.Pointer:
		l := layoutOf(value.Type())
		if l.kind == 0 {
			return nil
		}
		held := reflect.New(l.of)
		held.Elem().Set(value)
		return l.write(out, held.UnsafePointer())
	case value.IsNil():
		return append(out, itemNull)
	}
	return layoutOf(value.Type().Elem()).write(out, value.UnsafePointer())
}

// anySlice has the header of a slice of any type.
func anySlice(p unsafe.Pointer) []byte { return *(*[]byte)(p) }

// write appends the value at p, or returns nil.
func (l *layout) write(out []byte, p unsafe.Pointer) []byte {
	switch l.kind {
	case boolean:
		if *(*bool)(p) {
			return append(out, itemTrue)
		}
		return append(out, itemFalse)
	case unsigned:
		return appendHead(out, majorUnsigned, l.bits(p))
	case signed:
		unused := 64 - 8*l.size
		n := int64(l.bits(p)<<unused) >> unused
		if n < 0 {
			return appendHead(out, majorNegative, uint64(^n))
		}
		return appendHead(out, majorUnsigned, uint64(n))
	case text:
		return appendBytes(out, *(*string)(p))
	case bytesArray:
		return appendBytes(out, unsafe.Slice((*byte)(p), l.length))
	case array:
		return l.elem.writeList(out, p, l.length)
	case keyed:
		return l.writeKeyed(out, p)
	case tuple:
		out = appendHead(out, majorList, uint64(len(l.fields)))
		for i := 0; i < len(l.fields) && out != nil; i++ {
			out = l.fields[i].write(out, unsafe.Add(p, l.fields[i].offset))
		}
		return out
	case 0:
		return nil
	default:
		return l.writeNullable(out, p)
	}
}

// writeNullable is for the kinds that begin with a pointer, which may be nil.
func (l *layout) writeNullable(out []byte, p unsafe.Pointer) []byte {
	first := *(*unsafe.Pointer)(p)
	if first == nil {
		return append(out, itemNull)
	}
	switch l.kind {
	case pointer:
		return l.elem.write(out, first)
	case bytesSlice:
		return appendBytes(out, anySlice(p))
	case slice:
		return l.elem.writeList(out, first, len(anySlice(p)))
	case textMap:
		pairs := *(*map[string]string)(p)
		out = appendHead(out, majorMap, uint64(len(pairs)))
		for key, value := range pairs {
			out = appendBytes(appendBytes(out, key), value)
		}
		return out
	default:
		check := reader{data: anySlice(p), most: math.MaxInt32}
		if !check.skip(0) || len(check.data) > 0 {
			return nil
		}
		return append(out, anySlice(p)...)
	}
}

func (l *layout) writeList(out []byte, first unsafe.Pointer, length int) []byte {
	out = appendHead(out, majorList, uint64(length))
	for i := 0; i < length && out != nil; i++ {
		out = l.write(out, unsafe.Add(first, uintptr(i)*l.size))
	}
	return out
}

func (l *layout) writeKeyed(out []byte, p unsafe.Pointer) []byte {
	head, count := len(out), 0
	out = append(out, majorMap)
	for i := range l.fields {
		f := &l.fields[i]
		at := unsafe.Add(p, f.offset)
		if f.omitEmpty && f.isEmpty(at) || f.omitZero && reflect.NewAt(f.of, at).Elem().IsZero() {
			continue
		}
		count++
		out = f.write(append(out, f.key...), at)
		if out == nil {
			return nil
		}
	}
	if count > maxInline { // the head needs a second byte
		out = append(out, 0)
		copy(out[head+2:], out[head+1:])
	}
	appendHead(out[:head], majorMap, uint64(count))
	return out
}

func (l *layout) isEmpty(p unsafe.Pointer) bool {
	switch l.kind {
	case text:
		return *(*string)(p) == ""
	case bytesSlice, slice:
		return len(anySlice(p)) == 0
	case textMap:
		return len(*(*map[string]string)(p)) == 0
	case pointer, 0:
		return *(*unsafe.Pointer)(p) == nil
	default:
		return l.bits(p) == 0
	}
}

// bits returns a number or a flag, with zeros above it.
func (l *layout) bits(p unsafe.Pointer) uint64 {
	switch l.size {
	case 1:
		return uint64(*(*uint8)(p))
	case 2:
		return uint64(*(*uint16)(p))
	case 4:
		return uint64(*(*uint32)(p))
	}
	return *(*uint64)(p)
}
