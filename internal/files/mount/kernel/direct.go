package kernel

import (
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// Nearly all requests have a simple shape, and most are answered from memory in less time than go-fuse takes to allocate for them.
// So these are decoded where they lie. TestRequestsAreAnsweredDirectlyAsByGoFuse compares the two ways.

const (
	inHeaderSize  = int(unsafe.Sizeof(fuse.InHeader{}))
	outHeaderSize = int(unsafe.Sizeof(fuse.OutHeader{}))
)

// at views the start of a buffer, which is aligned and has room, as a structure of the protocol.
func at[T any](buf []byte) *T { return (*T)(unsafe.Pointer(unsafe.SliceData(buf))) }

// blank is at for a reply's body, and also returns its size.
func blank[T any](reply []byte) (*T, int) {
	var zero T
	out := at[T](reply[outHeaderSize:])
	*out = zero
	return out, int(unsafe.Sizeof(zero))
}

// answerDirectly returns the length of the reply, or zero if the request is for go-fuse.
// None of these can be interrupted.
func answerDirectly(fs fuse.RawFileSystem, request, reply []byte) int {
	in, size := at[fuse.InHeader](request), 0
	var status fuse.Status
	switch in.Opcode {
	case opLookup:
		var out *fuse.EntryOut
		out, size = blank[fuse.EntryOut](reply)
		status = fs.Lookup(nil, in, string(request[inHeaderSize:len(request)-1]), out)
	case opGetAttr:
		var out *fuse.AttrOut
		out, size = blank[fuse.AttrOut](reply)
		status = fs.GetAttr(nil, at[fuse.GetAttrIn](request), out)
	case opOpen:
		var out *fuse.OpenOut
		out, size = blank[fuse.OpenOut](reply)
		status = fs.Open(nil, at[fuse.OpenIn](request), out)
	case opRelease:
		fs.Release(nil, at[fuse.ReleaseIn](request))
		status = fuse.OK
	case opFlush:
		status = fs.Flush(nil, at[fuse.FlushIn](request))
	case opOpenDir:
		var out *fuse.OpenOut
		out, size = blank[fuse.OpenOut](reply)
		status = fs.OpenDir(nil, at[fuse.OpenIn](request), out)
	case opReleaseDir:
		fs.ReleaseDir(at[fuse.ReleaseIn](request))
		status = fuse.OK
	case opWrite:
		var out *fuse.WriteOut
		out, size = blank[fuse.WriteOut](reply)
		out.Size, status = fs.Write(nil, at[fuse.WriteIn](request), request[unsafe.Sizeof(fuse.WriteIn{}):])
	case opRead, opReadDir, opReadDirPlus:
		read := at[fuse.ReadIn](request)
		if int(read.Size) > len(reply)-outHeaderSize {
			return 0
		}
		size, status = fill(fs, read, reply[outHeaderSize:][:read.Size:read.Size])
	case opGetXattr:
		room := int(at[fuse.GetXAttrIn](request).Size)
		if room == 0 || room > len(reply)-outHeaderSize { // the first asks for the size alone
			return 0
		}
		var n uint32
		n, status = fs.GetXAttr(nil, in, string(request[unsafe.Sizeof(fuse.GetXAttrIn{}):len(request)-1]), reply[outHeaderSize:][:room])
		size = int(n)
	case opIoctl:
		status = fuse.Status(syscall.ENOTTY)
	default:
		return 0
	}
	return frame(in, status, size, reply)
}

// fill reads a file or a directory, and returns how much of buf that took.
func fill(fs fuse.RawFileSystem, in *fuse.ReadIn, buf []byte) (int, fuse.Status) {
	if in.Opcode == opRead {
		result, status := fs.Read(nil, in, buf)
		if !status.Ok() {
			return 0, status
		}
		data, status := result.Bytes(buf)
		return copy(buf, data), status // which copies nothing if they are there already
	}
	read, list := fs.ReadDir, fuse.NewDirEntryList(buf, in.Offset)
	if in.Opcode == opReadDirPlus {
		read = fs.ReadDirPlus
	}
	status := read(nil, in, list)
	return len(list.Bytes()), status
}

// frame gives a reply, whose body has that size unless it is an error, its header. It returns the whole length.
func frame(in *fuse.InHeader, status fuse.Status, size int, reply []byte) int {
	n := outHeaderSize
	if status.Ok() {
		n += size
	}
	*at[fuse.OutHeader](reply) = fuse.OutHeader{Length: uint32(n), Status: -int32(status), Unique: in.Unique}
	return n
}
