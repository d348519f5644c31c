package codec

import (
	"reflect"
	"slices"
	"unsafe"
)

// reader takes values from the start of data. Its methods return false for whatever the library must judge. They may have
// filled in a part of their value by then, but only as the library will if it accepts the input.
type reader struct {
	data []byte
	most uint64 // elements in a list or a map
	lend bool   // slices of bytes may be parts of data
}

// readLaidOut decodes the first value in r into v.
func readLaidOut(r reader, v any) (rest []byte, ok bool) {
	value := reflect.ValueOf(v)
	if value.Kind() != reflect.Pointer || value.IsNil() {
		return nil, false
	}
	ok = r.read(layoutOf(value.Type().Elem()), value.UnsafePointer())
	return r.data, ok
}

// head takes the number that begins an item of one major type.
func (r *reader) head(major byte) (n uint64, ok bool) {
	if len(r.data) == 0 || r.data[0]&0xe0 != major {
		return 0, false
	}
	n = uint64(r.data[0] & 31)
	if n <= maxInline {
		r.data = r.data[1:]
		return n, true
	}
	width := 1 << (n - 24)
	if width > 8 || width >= len(r.data) {
		return 0, false
	}
	n = 0
	for _, b := range r.data[1 : 1+width] {
		n = n<<8 | uint64(b)
	}
	r.data = r.data[1+width:]
	return n, true
}

// count takes the head of a list or a map, whose every element needs a byte at least.
func (r *reader) count(major byte) (int, bool) {
	n, ok := r.head(major)
	return int(n), ok && n <= min(r.most, uint64(len(r.data)))
}

// bytes returns a part of the input.
func (r *reader) bytes(major byte) ([]byte, bool) {
	n, ok := r.head(major)
	if !ok || n > uint64(len(r.data)) {
		return nil, false
	}
	taken := r.data[:n:n]
	r.data = r.data[n:]
	return taken, true
}

func (r *reader) keep(part []byte) []byte {
	if !r.lend {
		part = append([]byte{}, part...)
	}
	return slices.Clip(part)
}

// take passes over an item of one byte, if it is next.
func (r *reader) take(item byte) bool {
	if len(r.data) == 0 || r.data[0] != item {
		return false
	}
	r.data = r.data[1:]
	return true
}

func (r *reader) read(l *layout, p unsafe.Pointer) bool {
	switch l.kind {
	case boolean:
		set := r.take(itemTrue)
		if !set && !r.take(itemFalse) {
			return false
		}
		*(*bool)(p) = set
		return true
	case signed, unsigned:
		return r.readNumber(l, p)
	case text:
		data, ok := r.bytes(majorBytes)
		if ok {
			*(*string)(p) = string(data)
		}
		return ok
	case bytesArray:
		data, ok := r.bytes(majorBytes)
		return ok && len(data) == l.length && copy(unsafe.Slice((*byte)(p), l.length), data) == l.length
	case array:
		n, ok := r.count(majorList)
		return ok && n == l.length && r.readList(l.elem, p, n)
	case keyed:
		return r.readKeyed(l, p)
	case tuple:
		n, ok := r.count(majorList)
		ok = ok && n == len(l.fields)
		for i := 0; ok && i < n; i++ {
			ok = r.read(l.fields[i].layout, unsafe.Add(p, l.fields[i].offset))
		}
		return ok
	case 0:
		return false
	default:
		return *(*unsafe.Pointer)(p) == nil && r.readNullable(l, p) // the library would merge with what is there
	}
}

func (r *reader) readNumber(l *layout, p unsafe.Pointer) bool {
	bits := 8 * l.size
	n, ok := r.head(majorUnsigned)
	if l.kind == signed {
		negative := !ok
		if negative {
			n, ok = r.head(majorNegative)
		}
		ok = ok && n>>(bits-1) == 0
		if negative {
			n = ^n
		}
	} else {
		ok = ok && n>>bits == 0
	}
	switch {
	case !ok:
	case bits == 8:
		*(*uint8)(p) = uint8(n)
	case bits == 16:
		*(*uint16)(p) = uint16(n)
	case bits == 32:
		*(*uint32)(p) = uint32(n)
	default:
		*(*uint64)(p) = n
	}
	return ok
}

// readNullable is for the kinds that begin with a pointer, which is nil so far.
func (r *reader) readNullable(l *layout, p unsafe.Pointer) bool {
	if l.kind == raw {
		start := r.data
		if !r.skip(0) {
			return false
		}
		*(*[]byte)(p) = r.keep(start[:len(start)-len(r.data)])
		return true
	}
	if r.take(itemNull) {
		return true
	}
	switch l.kind {
	case bytesSlice:
		data, ok := r.bytes(majorBytes)
		if ok {
			*(*[]byte)(p) = r.keep(data)
		}
		return ok
	case pointer:
		target := reflect.New(l.elem.of).UnsafePointer()
		ok := r.read(l.elem, target)
		if ok {
			*(*unsafe.Pointer)(p) = target
		}
		return ok
	case slice:
		return r.readSlice(l, p)
	default:
		return r.readTextMap((*map[string]string)(p))
	}
}

func (r *reader) readSlice(l *layout, p unsafe.Pointer) bool {
	n, ok := r.count(majorList)
	if !ok || l.elem.kind == 0 {
		return false
	}
	list := reflect.NewAt(l.of, p).Elem()
	if n == 0 {
		list.Set(reflect.MakeSlice(l.of, 0, 0))
		return true
	}
	list.Grow(n)
	list.SetLen(n)
	list.SetCap(n) // callers append to lists that they share
	if !r.readList(l.elem, list.UnsafePointer(), n) {
		list.SetZero()
		return false
	}
	return true
}

func (r *reader) readList(elem *layout, first unsafe.Pointer, n int) bool {
	for i := range n {
		if !r.read(elem, unsafe.Add(first, uintptr(i)*elem.size)) {
			return false
		}
	}
	return true
}

func (r *reader) readTextMap(into *map[string]string) bool {
	n, ok := r.count(majorMap)
	if !ok {
		return false
	}
	pairs := make(map[string]string, min(n, 1<<10))
	for range n {
		key, keyOK := r.bytes(majorBytes)
		value, valueOK := r.bytes(majorBytes)
		if !keyOK || !valueOK {
			return false
		}
		pairs[string(key)] = string(value)
	}
	*into = pairs
	return true
}

// readKeyed takes fields only in the order in which they are declared.
func (r *reader) readKeyed(l *layout, p unsafe.Pointer) bool {
	left, ok := r.count(majorMap)
	for i := 0; ok && left > 0 && i < len(l.fields); i++ {
		f := &l.fields[i]
		if n := len(f.key); n <= len(r.data) && r.data[0] == f.key[0] && (n == 1 || string(r.data[:n]) == f.key) {
			r.data, left = r.data[n:], left-1
			ok = r.read(f.layout, unsafe.Add(p, f.offset))
		}
	}
	return ok && left == 0
}

// skip passes over one value of the kinds that layouts have.
func (r *reader) skip(depth int) (ok bool) {
	if len(r.data) == 0 || depth > maxDepth {
		return false
	}
	switch major := r.data[0] & 0xe0; major {
	case majorUnsigned, majorNegative:
		_, ok = r.head(major)
	case majorBytes, majorText:
		_, ok = r.bytes(major)
	case majorList, majorMap:
		var n int
		n, ok = r.count(major)
		if major == majorMap {
			n *= 2
		}
		for ; ok && n > 0; n-- {
			ok = r.skip(depth + 1)
		}
	default:
		ok = r.take(itemFalse) || r.take(itemTrue) || r.take(itemNull)
	}
	return ok
}
