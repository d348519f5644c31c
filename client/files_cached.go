package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tinedb/tine/api"
	filecache "github.com/tinedb/tine/internal/files/cache"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// CachedFiles is Files that answers most reads from memory, as a mount does, and
// is never stale. All of a process's branches share what they inherit. It holds a
// lease on the branch: other clients' writes first recall that, and if the process
// ends without Close they wait for up to eight seconds. It commits one write at a time.
type CachedFiles struct{ *Files }

const maxCachedFile = 4 * filecache.ChunkSize

var host = sync.OnceValue(func() *filecache.Host { return filecache.NewHost(filecache.LeastBytes) })

// OpenCachedFiles returns the tree that creds open.
func OpenCachedFiles(ctx context.Context, doors api.Doors, creds api.Credentials) (*CachedFiles, error) {
	files := OpenFiles(doors, creds)
	c := &cached{}
	var err error
	if c.Cache, err = host().Open(ctx, files.session, c); err != nil {
		return nil, pathError("open", "", err)
	}
	c.Start(ctx)
	files.cache = c
	return &CachedFiles{files}, nil
}

// Close gives the lease back, once any write under way has ended. Later calls are not cached.
func (f *CachedFiles) Close() {
	f.cache.Wire.Lock()
	defer f.cache.Wire.Unlock()
	f.cache.Close()
}

// cached owns a Cache, and keeps nothing of its own.
type cached struct {
	sync.Mutex
	*filecache.Cache
}

func (c *cached) Unlocked(slow func()) {
	c.Unlock()
	defer c.Lock()
	slow()
}

func (*cached) LeaseEnded(time.Duration) {}
func (*cached) Vacate()                  {}

// usable reports whether there is a cache, and it has its lease.
func (c *cached) usable() bool {
	if c == nil {
		return false
	}
	c.Lock()
	defer c.Unlock()
	return c.Leased()
}

// stat answers as a door would, but inlines any file that is worth caching.
func (c *cached) stat(ctx context.Context, path string, inline int64) (*filewire.StatReply, error) {
	reply := &filewire.StatReply{}
	where := func() (string, error) { return path, filewire.CheckPath(path) }
	c.Lock()
	err := c.Look(ctx, where, func(_ string, file *filewire.File, _ filecache.Ticket) { reply.File = file })
	c.Unlock()
	if file := reply.File; file != nil && file.Mode.IsRegular() && inline > 0 && file.Size <= maxCachedFile {
		reply.Data = make([]byte, file.Size)
		err = c.ReadAt(ctx, file, reply.Data, 0, func(fetch func()) { fetch() })
	}
	return reply, err
}

func (c *cached) list(ctx context.Context, dir string) (files []*filewire.File, err error) {
	c.Lock()
	defer c.Unlock()
	l := c.Cached(dir)
	if l == nil {
		c.BeginAsking()
		defer c.Wire.RUnlock()
		if l, err = c.List(ctx, dir, true); err != nil {
			return nil, err
		}
	}
	for _, entry := range l.Entries {
		files = append(files, entry.File)
	}
	slices.SortFunc(files, func(a, b *filewire.File) int { return strings.Compare(a.Name, b.Name) })
	return files, nil
}

func (c *cached) apply(ctx context.Context, ops []filewire.Op) error {
	c.Lock()
	defer c.Unlock()
	c.BeginCommit()
	defer c.Wire.Unlock()
	in := c.Branch.Branch
	reply, err := c.Apply(ctx, filewire.ApplyRequest{Ops: ops})
	for errors.Is(err, ErrMoved) && in != c.Branch.Branch {
		in = c.Branch.Branch
		reply, err = c.Apply(ctx, filewire.ApplyRequest{Ops: ops})
	}
	if op := ops[0]; err == nil && len(ops) == 1 && op.Edit.Keep != nil && op.Edit.Bytes() <= filecache.ChunkSize {
		if file := reply.At(op.Path); file != nil {
			c.KeepWritten(file, op.Edit.Writes[0].Data)
		}
	}
	return err
}
