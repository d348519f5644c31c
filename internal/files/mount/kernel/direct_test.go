package kernel

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

// echo is a file system that notes what it is asked, and answers by its dice.
type echo struct {
	fuse.RawFileSystem
	*rand.Rand
	heard string
}

func (e *echo) hear(call string, asked ...any) fuse.Status {
	e.heard = fmt.Sprintf("%s %#v", call, asked)
	return []fuse.Status{fuse.OK, fuse.OK, fuse.ENOENT, fuse.ERANGE}[e.IntN(4)]
}

func (e *echo) scribble(buf []byte) []byte {
	buf = buf[:e.IntN(len(buf)+1)]
	for i := range buf {
		buf[i] = byte(e.Uint32())
	}
	return buf
}

func (e *echo) Lookup(_ <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	out.NodeId, out.Size = e.Uint64(), e.Uint64()
	return e.hear("lookup", *in, name)
}

func (e *echo) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.Size = e.Uint64()
	return e.hear("getattr", *in)
}

func (e *echo) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.Fh = e.Uint64()
	return e.hear("open", *in)
}

func (e *echo) OpenDir(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.Fh = e.Uint64()
	return e.hear("opendir", *in)
}

func (e *echo) Release(_ <-chan struct{}, in *fuse.ReleaseIn)         { e.hear("release", *in) }
func (e *echo) ReleaseDir(in *fuse.ReleaseIn)                         { e.hear("releasedir", *in) }
func (e *echo) Flush(_ <-chan struct{}, in *fuse.FlushIn) fuse.Status { return e.hear("flush", *in) }

func (e *echo) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	return e.Uint32(), e.hear("write", *in, string(data))
}

func (e *echo) Read(_ <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	status := e.hear("read", *in, len(buf))
	if e.IntN(2) == 0 {
		buf = slices.Clone(buf)
	}
	return fuse.ReadResultData(e.scribble(buf)), status
}

func (e *echo) GetXAttr(_ <-chan struct{}, in *fuse.InHeader, name string, buf []byte) (uint32, fuse.Status) {
	return uint32(len(e.scribble(buf))), e.hear("getxattr", *in, name, len(buf))
}

func (e *echo) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	for range e.IntN(40) {
		out.AddDirEntry(fuse.DirEntry{Name: fmt.Sprint(e.Uint32())})
	}
	return e.hear("readdir", *in)
}

func (e *echo) ReadDirPlus(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	for range e.IntN(40) {
		out.AddDirLookupEntry(fuse.DirEntry{Name: fmt.Sprint(e.Uint32())})
	}
	return e.hear("readdirplus", *in)
}

func TestRequestsAreAnsweredDirectlyAsByGoFuse(t *testing.T) {
	read, open, release := unsafe.Sizeof(fuse.ReadIn{}), unsafe.Sizeof(fuse.OpenIn{}), unsafe.Sizeof(fuse.ReleaseIn{})
	sizes := map[uint32]uintptr{
		opLookup: uintptr(inHeaderSize), opGetAttr: unsafe.Sizeof(fuse.GetAttrIn{}), opFlush: unsafe.Sizeof(fuse.FlushIn{}),
		opOpen: open, opOpenDir: open, opRelease: release, opReleaseDir: release, opRead: read, opReadDir: read, opReadDirPlus: read,
		opWrite: unsafe.Sizeof(fuse.WriteIn{}), opGetXattr: unsafe.Sizeof(fuse.GetXAttrIn{}),
	}
	fs := &echo{RawFileSystem: fuse.NewDefaultRawFileSystem()}
	general := fuse.NewProtocolServer(fs, &fuse.MountOptions{})
	greeting := make([]byte, unsafe.Sizeof(fuse.InitIn{}))
	*at[fuse.InitIn](greeting) = fuse.InitIn{InHeader: fuse.InHeader{Length: uint32(len(greeting)), Opcode: opInit}, Major: 7, Minor: 40}
	_, status := general.HandleRequest([][]byte{greeting}, [][]byte{make([]byte, headroom)})
	require.True(t, status.Ok())

	for op, size := range sizes {
		for seed := range uint64(100) {
			random := rand.New(rand.NewPCG(seed, uint64(op)))
			request := make([]byte, size, headroom)
			for i := range request {
				request[i] = byte(random.Uint32())
			}
			switch room := 1 + random.Uint32N(2000); op {
			case opRead, opReadDir, opReadDirPlus:
				at[fuse.ReadIn](request).Size = room
			case opGetXattr:
				at[fuse.GetXAttrIn](request).Size = room
				fallthrough
			case opLookup, opWrite:
				request = fmt.Append(request, random.Uint64(), "\x00")
			}
			*at[fuse.InHeader](request) = fuse.InHeader{Length: uint32(len(request)), Opcode: op, Unique: seed, NodeId: 2 + seed}

			answer := func(way func(reply []byte) int) (string, []byte) {
				fs.Rand, fs.heard = rand.New(rand.NewPCG(seed, 0)), ""
				reply := slices.Repeat([]byte{0xff}, headroom)
				require.Positive(t, way(reply))
				return fs.heard, reply[:at[fuse.OutHeader](reply).Length]
			}
			heard, reply := answer(func(reply []byte) int { return answerDirectly(fs, request, reply) })
			wantHeard, want := answer(func(reply []byte) int {
				n, _ := general.HandleRequest([][]byte{request}, [][]byte{reply})
				return n
			})
			require.NotEmpty(t, heard)
			require.Equal(t, wantHeard, heard)
			require.Equal(t, want, reply, heard)
		}
	}
}
