package sharedfs

import (
	"testing"

	"github.com/stretchr/testify/require"

	filecache "github.com/tinedb/tine/internal/files/cache"
)

func TestAReaderThatGaveUpItsListingTakesOnlyTheSameNames(t *testing.T) {
	listing := func(cookie uint64) *filecache.Listing {
		l := &filecache.Listing{Entries: make([]filecache.Entry, maxHeld/2+1)}
		l.Entries[0].Cookie = cookie
		return l
	}
	all, readers := newDirReaders(), make([]dirReader, 3)
	for i := range readers {
		require.NoError(t, all.hold(&readers[i], listing(1)))
	}
	require.Nil(t, readers[0].listing)
	require.NotNil(t, readers[1].listing)
	require.Error(t, all.hold(&readers[0], listing(2)))
	require.NoError(t, all.hold(&readers[0], listing(1)))

	require.Nil(t, readers[1].listing)
	all.rewind(&readers[1])
	require.NoError(t, all.hold(&readers[1], listing(2)))
	for i := range readers {
		all.drop(&readers[i])
	}
	require.Zero(t, all.held)
}
