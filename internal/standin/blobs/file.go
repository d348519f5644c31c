package blobs

import (
	"context"
	"errors"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

func (s *server) serveFiles(filer *rpc.Server) {
	blob.FilerPut.Handle(filer, func(ctx context.Context, blobs *[]blob.Piece) (*struct{}, error) {
		return &struct{}{}, s.put(ctx, *blobs...)
	})
	blob.FilerGet.Handle(filer, func(ctx context.Context, piece *blob.Piece) (*blob.Piece, error) {
		stored, err := s.get(ctx, piece.ID, piece.Offset, piece.Length)
		if errors.Is(err, blob.ErrMissing) {
			return nil, branch.ErrNotFound
		}
		return &blob.Piece{Stored: stored}, err
	})
	blob.FilerDelete.Handle(filer, func(ctx context.Context, ids *[]blob.ID) (*struct{}, error) {
		return &struct{}{}, s.delete(ctx, *ids)
	})
	blob.FilerList.Handle(filer, func(ctx context.Context, stretch *blob.Stretch) (*[]blob.ID, error) {
		ids, err := s.page(ctx, *stretch)
		return &ids, err
	})
}
