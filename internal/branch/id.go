// Package branch holds the vocabulary that every other package shares: ids,
// cuts, views, conflicts and errors. It does no I/O and imports nothing of ours.
package branch

// ID names a branch for good. IDs rise and are never reused, unlike names.
type ID uint64

// Main is the root of the branch tree.
const Main ID = 1

// MainName is the name of Main.
const MainName = "main"

// ShardID names an index shard.
type ShardID uint32

// MainShard is the home of Main, and of nothing else. Every node follows it.
const MainShard ShardID = 0

// Version is a position in one shard's log. Versions of different shards are unrelated.
type Version uint64

// MergeID names one attempt at a merge. Attempts on one target run in ID order.
type MergeID uint64

// Store is one of the three stores that a branch spans.
type Store string

// The stores. Schema is the part of the database that is not rows.
const (
	Rows    Store = "rows"
	Schema  Store = "schema"
	Files   Store = "files"
	Objects Store = "objects"
)

// Home returns the shard that orders a branch's file and object writes, in a
// cluster with that many shards besides main's.
func Home(id ID, shards int) ShardID {
	if id == Main {
		return MainShard
	}
	return 1 + ShardID(uint64(id)%uint64(shards))
}
