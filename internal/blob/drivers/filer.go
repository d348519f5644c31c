package drivers

import (
	"context"
	"errors"
	"iter"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// The protocol of a file stand-in.
const (
	FilerPut    rpc.Method[[]Piece, struct{}]   = "blob.put"
	FilerGet    rpc.Method[Piece, Fetched]      = "blob.get" // branch.ErrNotFound for a missing blob
	FilerDelete rpc.Method[[]blob.ID, struct{}] = "blob.delete"
	FilerList   rpc.Method[Stretch, []blob.ID]  = "blob.list"

	FilerArrivals rpc.Method[Bookmark, Arrivals] = "blob.arrivals"
)

// Piece names some of a blob's stored bytes, or carries them.
type Piece struct {
	ID     blob.ID `cbor:"1,keyasint,omitempty"`
	Offset int64   `cbor:"2,keyasint,omitempty"`
	Length int64   `cbor:"3,keyasint,omitempty"`
	Stored []byte  `cbor:"4,keyasint,omitempty"`
}

// Fetched is the stored bytes that were asked for, in a buffer from blob.Buffer.
type Fetched struct {
	Stored frames `cbor:"4,keyasint,omitempty"`
}

// Encoded implements rpc.Recycler.
func (f *Fetched) Encoded() { blob.Recycle(f.Stored) }

type frames []byte

func (f *frames) UnmarshalBinary(stored []byte) error {
	*f = blob.Buffer(int64(len(stored)))
	copy(*f, stored)
	return nil
}

// filer is the driver for one file stand-in.
type filer struct{ client, bulk *rpc.Client }

func (f filer) carrying(n int64) *rpc.Client {
	if n > rpc.BulkSize {
		return f.bulk
	}
	return f.client
}

func (f filer) Put(ctx context.Context, id blob.ID, stored []byte) error {
	return f.PutAll(ctx, []Piece{{ID: id, Stored: stored}})
}

func (f filer) PutAll(ctx context.Context, blobs []Piece) error {
	largest := 0
	for _, piece := range blobs {
		largest = max(largest, len(piece.Stored))
	}
	_, err := FilerPut.Call(ctx, f.carrying(int64(largest)), &blobs)
	return err
}

func (f filer) Get(ctx context.Context, id blob.ID, off, n int64) ([]byte, error) {
	piece, err := FilerGet.Call(ctx, f.carrying(n), &Piece{ID: id, Offset: off, Length: n})
	if errors.Is(err, branch.ErrNotFound) {
		return nil, blob.ErrMissing
	} else if err != nil {
		return nil, err
	}
	return piece.Stored, nil
}

func (f filer) Delete(ctx context.Context, ids []blob.ID) error {
	_, err := FilerDelete.Call(ctx, f.client, &ids)
	return err
}

func (f filer) List(ctx context.Context, from, to blob.ID) iter.Seq2[blob.ID, error] {
	return list(ctx, f, Stretch{From: from, To: to})
}

func (f filer) page(ctx context.Context, stretch *Stretch) ([]blob.ID, error) {
	ids, err := FilerList.Call(ctx, f.client, stretch)
	if err != nil {
		return nil, err
	}
	return *ids, nil
}

func (f filer) arrivals(ctx context.Context, since *Bookmark) (*Arrivals, error) {
	return FilerArrivals.Call(ctx, f.client, since)
}

func (f filer) Close() error {
	f.client.Close()
	f.bulk.Close()
	return nil
}
