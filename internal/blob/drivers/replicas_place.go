package drivers

import (
	"context"
	"hash/crc32"
	"iter"
	"slices"

	"github.com/tinedb/tine/internal/blob"
)

// scores ranks the servers for one blob, by rendezvous hashing. The lowest is the best.
type scores uint64

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func scoresOf(id blob.ID) scores { return scores(crc32.Checksum([]byte(id), castagnoli)) << 32 }

func (s scores) of(server int) uint64 {
	x := uint64(s) | uint64(server) // the SplitMix64 finalizer
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Places returns the servers that may hold a blob, best first.
func (r *Replicas) Places(id blob.ID) []int {
	score, best := scoresOf(id), make([]int, 0, places+1)
	for i := range r.members {
		at := len(best)
		for at > 0 && score.of(i) < score.of(best[at-1]) {
			at--
		}
		best = slices.Insert(best, at, i)
		best = best[:min(places, len(best))]
	}
	return best
}

// Belongs reports whether the i-th server should have a copy of the blob when all are up.
func (r *Replicas) Belongs(id blob.ID, i int) bool {
	score, better := scoresOf(id), 0
	for other := 0; other < len(r.members) && better < Copies; other++ {
		if score.of(other) < score.of(i) {
			better++
		}
	}
	return better < Copies
}

// Stretch asks a stand-in for its first few blobs in [From, To).
type Stretch struct {
	From, To blob.ID
	For      *int // if set, only those that belong on this server
}

// Shared yields the i-th server's blobs in [from, to) that belong on another too.
func (r *Replicas) Shared(ctx context.Context, i, other int, from, to blob.ID) iter.Seq2[blob.ID, error] {
	return list(ctx, r.members[i].standin, Stretch{from, to, &other})
}

func list(ctx context.Context, server standin, all Stretch) iter.Seq2[blob.ID, error] {
	return func(yield func(blob.ID, error) bool) {
		for rest := all; ; {
			call, cancel := context.WithTimeout(ctx, CallTimeout)
			page, err := server.page(call, &rest)
			cancel()
			if err != nil {
				yield("", err)
				return
			}
			for _, id := range page {
				rest.From = id.Next()
				if !yield(id, nil) {
					return
				}
			}
			if len(page) < PageSize {
				return
			}
		}
	}
}

// Bookmark is one server's place in another's list of the blobs that have reached it.
type Bookmark struct {
	For  int    // the server that keeps it
	Run  uint64 // of the other's process, which keeps its list in memory
	Next uint64
}

// Arrivals is the next few in such a list that belong on the bookmark's server too.
type Arrivals struct {
	IDs  []blob.ID
	Then Bookmark
	Gap  bool // some that came before Then are no longer listed
}

// Arrivals asks the i-th server what has reached it since a bookmark.
func (r *Replicas) Arrivals(ctx context.Context, i int, since Bookmark) (*Arrivals, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	return r.members[i].arrivals(ctx, &since)
}
