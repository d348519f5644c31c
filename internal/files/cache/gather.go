package filecache

import (
	"iter"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

const (
	// SmallFile is the largest that is worth fetching on a guess.
	SmallFile = 128 << 10
	// gatherBytes keeps a call so short that a reader loses little by waiting for all of it.
	gatherBytes = 512 << 10
)

// gathering is the chunks of one GatherCall.
type gathering struct {
	reads  []filewire.ReadRequest
	chunks []chunk
	lands  []func()
	bytes  int64
}

// Gather starts fetching the small ones among some files, many in each call. It stops after most chunks that are neither cached nor on their way, and returns their number.
func (c *Cache) Gather(files iter.Seq[*filewire.File], most int) (chunks int) {
	var g gathering
	for file := range files {
		for i, e := range file.Extents {
			for off := int64(0); file.Size <= SmallFile && off < e.Length && !e.Hole(); {
				at := chunkAt(e, off)
				if land := c.claim(at); land != nil {
					g.reads = append(g.reads, filewire.ReadRequest{Extent: e, Seal: file.Seal(i), Offset: off, Length: at.length})
					g.chunks, g.lands, g.bytes = append(g.chunks, at), append(g.lands, land), g.bytes+at.length
					chunks++
				}
				if len(g.reads) == filewire.MaxGather || g.bytes >= gatherBytes {
					c.startGathering(g)
					g = gathering{}
				}
				off += at.length
			}
		}
		if chunks >= most {
			break
		}
	}
	c.startGathering(g)
	return chunks
}

// claim returns nil if a chunk is cached, or another is asking for it.
func (c *Cache) claim(at chunk) (land func()) {
	if !c.host.chunks.has(at) {
		land, _ = c.host.fetching.join(c.ctx, at, nil)
	}
	return land
}

func (c *Cache) startGathering(g gathering) {
	c.gathering.Add(1)
	land := func() {
		c.gathering.Add(-1)
		for _, land := range g.lands {
			land()
		}
	}
	started := len(g.reads) > 0 && c.guess(func() {
		defer land()
		pieces, err := filewire.Call(c.ctx, c.Session, filewire.GatherCall, g.reads)
		for i := 0; err == nil && i < min(len(*pieces), len(g.chunks)); i++ {
			if data := (*pieces)[i]; int64(len(data)) == g.chunks[i].length {
				c.host.chunks.fetched.put(g.chunks[i], data, c.reader)
			}
		}
	})
	if !started {
		land()
	}
}
