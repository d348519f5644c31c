package pack_test

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
)

// pebbleDisk keeps blobs as values in an LSM tree.
type pebbleDisk struct {
	blob.Driver
	db *pebble.DB
}

func init() {
	disks["pebble"] = func(b *testing.B, dir string) blob.Driver {
		options := &pebble.Options{MemTableSize: 32 << 20}
		options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
		db, err := pebble.Open(dir, options)
		require.NoError(b, err)
		return pebbleDisk{db: db}
	}
}

func (p pebbleDisk) Put(_ context.Context, id blob.ID, stored []byte) error {
	return p.db.Set([]byte(id), stored, pebble.Sync)
}

func (p pebbleDisk) Delete(_ context.Context, ids []blob.ID) error {
	batch := p.db.NewBatch()
	for _, id := range ids {
		_ = batch.Delete([]byte(id), nil)
	}
	return batch.Commit(pebble.Sync)
}

func (p pebbleDisk) Compact(ctx context.Context) error {
	return p.db.Compact(ctx, []byte("0"), []byte(blob.EndID), false)
}

func (p pebbleDisk) Close() error { return p.db.Close() }
