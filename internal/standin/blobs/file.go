package blobs

import (
	"context"
	"errors"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/drivers"
	"github.com/tinedb/tine/internal/branch"
)

func (s *server) serveFiles(filer *rpc.Server) {
	drivers.FilerPut.Handle(filer, func(ctx context.Context, blobs *[]drivers.Piece) (*struct{}, error) {
		return &struct{}{}, s.put(ctx, *blobs...)
	})
	drivers.FilerGet.Handle(filer, func(ctx context.Context, piece *drivers.Piece) (*drivers.Fetched, error) {
		stored, err := s.get(ctx, piece.ID, piece.Offset, piece.Length)
		if errors.Is(err, blob.ErrMissing) {
			return nil, branch.ErrNotFound
		}
		return &drivers.Fetched{Stored: stored}, err
	})
	drivers.FilerDelete.Handle(filer, func(ctx context.Context, ids *[]blob.ID) (*struct{}, error) {
		return &struct{}{}, s.delete(ctx, *ids)
	})
	drivers.FilerArrivals.Handle(filer, func(_ context.Context, since *drivers.Bookmark) (*drivers.Arrivals, error) {
		return s.arrivedSince(*since), nil
	})
	drivers.FilerList.Handle(filer, func(ctx context.Context, stretch *drivers.Stretch) (*[]blob.ID, error) {
		ids, err := s.page(ctx, *stretch)
		return &ids, err
	})
}
