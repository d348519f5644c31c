package codec

import (
	"encoding"
	"math/big"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"
)

// The library walks each value by reflection, which was a tenth of what a node spent on files and objects. So a type is
// studied once, and its values are then read and written by their offsets. The bytes are the library's. Whatever a layout
// does not cover, and any input that Marshal would not have written, goes to the library whole. See journal/what-a-call-costs.md.

// kind says how a value is laid out. The zero is for those that only the library knows.
type kind byte

const (
	boolean kind = iota + 1
	signed
	unsigned
	text
	bytesSlice
	bytesArray
	raw
	pointer
	slice
	array
	textMap // map[string]string
	keyed   // a struct, as a map
	tuple   // a struct, as a list
)

type layout struct {
	kind   kind
	size   uintptr
	length int // of an array
	elem   *layout
	fields []field
	of     reflect.Type
}

type field struct {
	*layout
	offset              uintptr
	key                 string // encoded
	omitEmpty, omitZero bool
}

var (
	layouts sync.Map // by reflect.Type
	// recent spares most calls the hashing of that.
	recent [1 << 10]atomic.Pointer[layout]
)

func layoutOf(t reflect.Type) *layout {
	slot := &recent[reflect.ValueOf(t).Pointer()/32%uintptr(len(recent))]
	if l := slot.Load(); l != nil && l.of == t {
		return l
	}
	known, ok := layouts.Load(t)
	if !ok {
		known = study(t, 0)
		layouts.Store(t, known)
	}
	slot.Store(known.(*layout))
	return known.(*layout)
}

// maxDepth ends the study of a type that contains itself. With as much again inside a Raw, it is within the library's limit.
const maxDepth = 12

// customs are the ways in which a type can have a say in its own encoding.
var customs = []reflect.Type{
	reflect.TypeFor[cbor.Marshaler](), reflect.TypeFor[cbor.Unmarshaler](),
	reflect.TypeFor[encoding.BinaryMarshaler](), reflect.TypeFor[encoding.BinaryUnmarshaler](),
}

func isCustom(t reflect.Type) bool {
	for _, custom := range customs {
		if reflect.PointerTo(t).Implements(custom) {
			return true
		}
	}
	return t == reflect.TypeFor[big.Int]()
}

func study(t reflect.Type, depth int) *layout {
	l := &layout{of: t, size: t.Size()}
	switch {
	case t == reflect.TypeFor[Raw]():
		l.kind = raw
	case t == reflect.TypeFor[map[string]string]():
		l.kind = textMap
	case depth < maxDepth && !isCustom(t):
		l.kind = l.studyKind(depth + 1)
	}
	return l
}

func (l *layout) studyKind(depth int) kind {
	switch t := l.of; t.Kind() {
	case reflect.Bool:
		return boolean
	case reflect.Int, reflect.Int8, reflect.Int16, reflect.Int32, reflect.Int64:
		return signed
	case reflect.Uint, reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		return unsigned
	case reflect.String:
		return text
	case reflect.Pointer:
		l.elem = study(t.Elem(), depth)
		return pointer
	case reflect.Slice:
		return l.studyList(depth, bytesSlice, slice)
	case reflect.Array:
		l.length = t.Len()
		return l.studyList(depth, bytesArray, array)
	case reflect.Struct:
		return l.studyStruct(depth)
	default:
		return 0
	}
}

func (l *layout) studyList(depth int, ofBytes, ofOthers kind) kind {
	l.elem = study(l.of.Elem(), depth)
	switch {
	case l.of.Elem().Kind() != reflect.Uint8:
		return ofOthers
	case l.elem.kind == unsigned:
		return ofBytes
	}
	return 0
}

func (l *layout) studyStruct(depth int) kind {
	kind, keys := keyed, map[string]bool{}
	for f := range l.of.Fields() {
		tag := f.Tag.Get("cbor")
		if tag == "" {
			tag = f.Tag.Get("json")
		}
		switch {
		case f.Name == "_" && tag == ",toarray":
			kind = tuple
			continue
		case f.Anonymous, f.Name == "_" && tag != "":
			return 0
		case !f.IsExported(), tag == "-":
			continue
		}
		next, ok := studyField(f, tag, depth)
		if !ok || keys[next.key] {
			return 0
		}
		keys[next.key] = true
		l.fields = append(l.fields, next)
	}
	if len(l.fields) > maxShort {
		return 0
	}
	return kind
}

func studyField(f reflect.StructField, tag string, depth int) (_ field, ok bool) {
	name, options, _ := strings.Cut(tag, ",")
	if name == "" {
		name = f.Name
	}
	studied := field{layout: study(f.Type, depth), offset: f.Offset, key: string(appendHead(nil, majorText, uint64(len(name)))) + name}
	for option := range strings.SplitSeq(options, ",") {
		switch option {
		case "":
		case "omitempty":
			studied.omitEmpty = true
		case "omitzero":
			studied.omitZero = true
		case "keyasint":
			number, err := strconv.ParseUint(name, 10, 31)
			if err != nil {
				return field{}, false
			}
			studied.key = string(appendHead(nil, majorUnsigned, number))
		default:
			return field{}, false
		}
	}
	judgesZero := reflect.PointerTo(f.Type).Implements(reflect.TypeFor[interface{ IsZero() bool }]())
	switch studied.kind {
	case 0: // a map that is nil need not be understood
		return studied, studied.omitEmpty && f.Type.Kind() == reflect.Map && !isCustom(f.Type)
	case keyed, tuple, array, bytesArray, raw: // the library has rules of its own for when these are empty
		return studied, !studied.omitEmpty && (!studied.omitZero || !judgesZero)
	default:
		return studied, !studied.omitZero
	}
}
