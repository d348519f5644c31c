package index

import (
	"context"
	"log/slog"
	"time"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index/shard"
)

// A node's disk checks only that it gives back what it was given, so contents that were damaged on their way
// to one copy look sound to it. A blob's own checksums were made at the door. They are checked before it is
// committed, read or moved, and what fails them is taken from another copy.

const copyTimeout = 2 * time.Second

// verifyCarried keeps damaged contents from being acknowledged.
func verifyCarried(c *shard.Commit) error {
	for _, y := range c.Young {
		if len(y.Stored) == 0 {
			continue
		}
		if err := blob.Verify(y.Blob, y.Stored); err != nil { // an earlier delivery may have been applied
			return branch.ErrUnavailable.Withf("the contents were damaged on their way to the shard: %v", err)
		}
	}
	return nil
}

type copyRequest struct {
	_     struct{} `cbor:",toarray"`
	Shard branch.ShardID
	Space byte
	Blob  blob.ID
}

// fetchCopy returns what one node's copy of a shard has of a young blob, which may be nothing.
const fetchCopy = rpc.Method[copyRequest, []byte]("index.young-copy")

func (x *Index) ownCopy(_ context.Context, req *copyRequest) (*[]byte, error) {
	r := x.replica(req.Shard)
	if r == nil {
		return new([]byte), nil
	}
	now := r.applied()
	defer now.Close()
	return new(now.Young(req.Space, req.Blob)), nil
}

// mend verifies y, and if it is damaged replaces its contents with those of the first node that has them sound.
func (x *Index) mend(ctx context.Context, home branch.ShardID, y *shard.Young) error {
	damage := blob.Verify(y.Blob, y.Stored)
	if damage == nil {
		return nil
	}
	slog.Warn("a copy of a young blob is damaged", "shard", home, "error", damage)
	for _, node := range x.host.Roster() {
		if !node.Up {
			continue
		}
		client := x.host.Server().Direct()
		if node.Name != x.host.Name() {
			client = x.host.Client(node.Name)
		}
		soon, cancel := context.WithTimeout(ctx, copyTimeout)
		stored, err := fetchCopy.Call(soon, client, &copyRequest{Shard: home, Space: y.Space, Blob: y.Blob})
		cancel()
		if err == nil && blob.Verify(y.Blob, *stored) == nil {
			y.Stored = *stored
			return nil
		}
	}
	return damage
}
