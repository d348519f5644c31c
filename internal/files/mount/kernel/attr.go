package kernel

import (
	"io/fs"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Forever is a timeout that never runs out.
const Forever = 365 * 24 * time.Hour

var modeBits = []struct {
	mode       fs.FileMode
	unix, mask uint32
}{
	{fs.ModeDir, syscall.S_IFDIR, syscall.S_IFMT},
	{fs.ModeSymlink, syscall.S_IFLNK, syscall.S_IFMT},
	{fs.ModeNamedPipe, syscall.S_IFIFO, syscall.S_IFMT},
	{fs.ModeSocket, syscall.S_IFSOCK, syscall.S_IFMT},
	{fs.ModeDevice, syscall.S_IFBLK, syscall.S_IFMT},
	{fs.ModeCharDevice, syscall.S_IFCHR, syscall.S_IFMT},
	{fs.ModeSetuid, syscall.S_ISUID, syscall.S_ISUID},
	{fs.ModeSetgid, syscall.S_ISGID, syscall.S_ISGID},
	{fs.ModeSticky, syscall.S_ISVTX, syscall.S_ISVTX},
}

// UnixMode is a mode as the kernel writes it.
func UnixMode(mode fs.FileMode) uint32 {
	unix := uint32(mode.Perm())
	if mode.IsRegular() {
		unix |= syscall.S_IFREG
	}
	for _, bit := range modeBits {
		if mode&bit.mode != 0 {
			unix |= bit.unix
		}
	}
	return unix
}

// FileMode undoes UnixMode.
func FileMode(unix uint32) fs.FileMode {
	mode := fs.FileMode(unix).Perm()
	for _, bit := range modeBits {
		if unix&bit.mask == bit.unix {
			mode |= bit.mode
		}
	}
	return mode
}

// Describe fills in the attributes of a file that takes so many bytes.
func (u Users) Describe(file *filewire.File, stored int64, links uint32, out *fuse.Attr) {
	*out = fuse.Attr{
		Ino: file.Inode, Size: uint64(file.Size), Blocks: uint64(stored+511) / 512, Blksize: 64 << 10,
		Mode: UnixMode(file.Mode), Nlink: links, Owner: fuse.Owner{Uid: file.UID, Gid: file.GID},
	}
	modified, changed := time.Unix(0, file.Modified), time.Unix(0, file.Changed)
	out.SetTimes(&modified, &modified, &changed)
	if u.Shown != nil {
		out.Owner = *u.Shown
	}
}

const blockSize, allBlocks, allFiles = 4096, filewire.MaxSize / 4096, 1 << 30

// AmpleRoom is what statfs reports, since a branch's only limit is on what it writes.
var AmpleRoom = fuse.StatfsOut{
	Blocks: allBlocks, Bfree: allBlocks, Bavail: allBlocks, Files: allFiles, Ffree: allFiles,
	Bsize: blockSize, Frsize: blockSize, NameLen: filewire.MaxName,
}
