package journal

import (
	"encoding/binary"
	"io/fs"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Coder either writes values to a record or reads them from one, so that one function gives a record's layout for both.
// What it reads shares no memory with the log. It panics at a record that is cut short, which is a bug.
type Coder struct {
	Reads   bool
	Brief   bool // what the thing's earlier records have may be left out
	Audits  bool // so what it writes is only compared, and must not depend on how the thing is kept
	Context any  // the reader's own
	shared  *sharedFiles
	buf     []byte
}

type integer interface {
	~int | ~int64 | ~uint8 | ~uint32 | ~uint64
}

// Ints codes some numbers.
func Ints[T integer](c *Coder, values ...*T) {
	for _, v := range values {
		if !c.Reads {
			c.buf = binary.AppendUvarint(c.buf, uint64(*v))
			continue
		}
		value, n := binary.Uvarint(c.buf)
		*v, c.buf = T(value), c.buf[max(n, 1):]
	}
}

// Flags codes up to 64 of them.
func (c *Coder) Flags(flags ...*bool) {
	var bits uint64
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	Ints(c, &bits)
	for i := 0; c.Reads && i < len(flags); i++ {
		*flags[i] = bits&(1<<i) != 0
	}
}

// Has codes whether something follows, and returns that.
func (c *Coder) Has(present bool) bool {
	c.Flags(&present)
	return present
}

// counted codes a length, and when reading returns so many bytes.
func (c *Coder) counted(size int) (read []byte) {
	Ints(c, &size)
	if c.Reads {
		read, c.buf = c.buf[:size], c.buf[size:]
	}
	return read
}

// Strings codes some.
func (c *Coder) Strings(texts ...*string) {
	for _, text := range texts {
		if read := c.counted(len(*text)); c.Reads {
			*text = string(read)
		} else {
			c.buf = append(c.buf, *text...)
		}
	}
}

// Tail returns the one that was given to Put, or nil.
func (c *Coder) Tail() []byte { return append([]byte(nil), c.buf...) }

// List codes a slice, given how to code an element.
func List[T any](c *Coder, list *[]T, each func(*T)) {
	length := len(*list)
	Ints(c, &length)
	if c.Reads {
		*list = slices.Grow([]T(nil), length)[:length]
	}
	for i := range *list {
		each(&(*list)[i])
	}
}

// Optional codes what a pointer has, if it is not nil. It reads into a new value.
func Optional[T any](c *Coder, v **T, code func(*T)) {
	present := c.Has(*v != nil)
	if c.Reads {
		*v = nil
	}
	if c.Reads && present {
		*v = new(T)
	}
	if present {
		code(*v)
	}
}

// Value codes whatever package codec can. It is several times slower than the other methods.
func Value[T any](c *Coder, v *T) {
	if !c.Reads {
		c.buf = codec.Append(c.buf, v)
		return
	}
	*v = *new(T)
	var err error
	if c.buf, err = codec.UnmarshalFirst(c.buf, v); err != nil {
		panic(err)
	}
}

// Errors codes the codes and messages of some, which may be nil.
func (c *Coder) Errors(errs ...*error) {
	for _, err := range errs {
		known := &branch.Error{}
		if *err != nil && !c.Reads { // or it is an earlier record's
			known = branch.AsError(*err)
		}
		if c.Has(*err != nil) {
			c.Strings((*string)(&known.Code), &known.Message)
		}
		if c.Reads && known.Code == "" {
			*err = nil
		} else if c.Reads {
			*err = new(*known)
		}
	}
}

// File codes one that is not nil. What it reads may be shared with other mounts, and so must not be changed.
func (c *Coder) File(file **filewire.File) {
	const lengthSize = 4
	if c.Reads {
		end := binary.NativeEndian.Uint32(c.buf)
		*file, c.buf = c.shared.read(c.buf[lengthSize:end]), c.buf[end:]
		return
	}
	start := len(c.buf)
	c.buf = append(c.buf, make([]byte, lengthSize)...)
	c.fields(*file)
	binary.NativeEndian.PutUint32(c.buf[start:], uint32(len(c.buf)-start))
}

func (c *Coder) fields(f *filewire.File) {
	c.Strings(&f.Name, &f.Target)
	Ints(c, (*uint32)(&f.Mode), &f.UID, &f.GID)
	Ints(c, &f.Inode)
	Ints(c, &f.Size, &f.Modified, &f.Changed)
	c.Flags(&f.Vouched)
	List(c, &f.Links, func(path *string) { c.Strings(path) })
	List(c, &f.Extents, c.extent)
	if seals := c.counted(len(f.Seals)); c.Reads {
		f.Seals = append(f.Seals, seals...)
	} else {
		c.buf = append(c.buf, f.Seals...)
	}
	if c.Has(f.Xattrs != nil) {
		c.xattrs(f)
	}
}

func (c *Coder) extent(e *blob.Extent) {
	c.Strings((*string)(&e.Blob), (*string)(&e.Patch))
	Ints(c, &e.Offset, &e.Length)
	Optional(c, &e.Original, func(o *blob.Original) { c.Strings(&o.Path, &o.Tag) })
}

func (c *Coder) xattrs(f *filewire.File) {
	names := slices.Sorted(maps.Keys(f.Xattrs))
	if c.Reads {
		f.Xattrs = map[string]string{}
	}
	List(c, &names, func(name *string) {
		value := f.Xattrs[*name]
		c.Strings(name, &value)
		if c.Reads {
			f.Xattrs[*name] = value
		}
	})
}

// Op codes one, as Edit does.
func (c *Coder) Op(op *filewire.Op) {
	Ints(c, &op.Verb)
	c.Strings(&op.Path, &op.To)
	Ints(c, &op.Time)
	Ints(c, &op.Inode, &op.Victim)
	Ints(c, &op.Follows)
	Ints(c, (*uint32)(&op.Mode), &op.UID, &op.GID)
	c.Flags(&op.Exclusive, &op.Parents, &op.Discards)
	c.Edit(&op.Edit)
}

// Edit codes one but for its Writes, whose bytes a journal has already.
func (c *Coder) Edit(e *filewire.Edit) {
	c.Flags(&e.Append)
	Ints(c, &e.Extend)
	Optional(c, &e.Keep, func(keep *int64) { Ints(c, keep) })
	Optional(c, &e.Modified, func(modified *int64) { Ints(c, modified) })
	Optional(c, &e.Mode, func(mode *fs.FileMode) { Ints(c, mode) })
	Optional(c, &e.UID, func(uid *uint32) { Ints(c, uid) })
	Optional(c, &e.GID, func(gid *uint32) { Ints(c, gid) })
	Optional(c, &e.Punch, func(r *filewire.Range) { Ints(c, &r.Offset, &r.Length) })
	Optional(c, &e.Xattr, func(x *filewire.Xattr) { Value(c, x) })
}
