package files

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

// A source that breaks off with an error which wraps io.EOF has not ended, as io.Copy agrees.
func TestUploadFailsIfItsSourceBreaksOff(t *testing.T) {
	files := filesOf(fork(t, "main"))
	source := io.MultiReader(strings.NewReader("the first half"), iotest.ErrReader(fmt.Errorf("connection lost: %w", io.EOF)))
	require.Error(t, files.Upload(t.Context(), "model.bin", source, 0o644), "half a file was acknowledged as the whole")
}

// An upload's file is renamed, and another takes its name. The upload follows its file or fails, and leaves the other alone.
func TestUploadLeavesAloneAFileThatHasTakenItsName(t *testing.T) {
	files, ctx := filesOf(fork(t, "main")), t.Context()
	source, feed := io.Pipe()
	done := make(chan error, 1)
	go func() { done <- files.Upload(ctx, "log", source, 0o644) }()
	const size = 8<<20 + 1 // the last byte is read only once the rest is committed
	_, err := feed.Write(bytes.Repeat([]byte("u"), size))
	require.NoError(t, err)
	require.NoError(t, files.Rename(ctx, "log", "log.1"))
	require.NoError(t, files.WriteFile(ctx, "log", []byte("other"), 0o644))
	require.NoError(t, feed.Close())
	uploadErr := <-done

	other, err := files.Stat(ctx, "log")
	require.NoError(t, err)
	require.EqualValues(t, len("other"), other.Size(), "the upload wrote into the other file")
	if uploadErr == nil {
		moved, err := files.Stat(ctx, "log.1")
		require.NoError(t, err)
		require.EqualValues(t, size, moved.Size())
	}
}

func TestUploadInPartsReplacesAFileInPlace(t *testing.T) {
	files, ctx := filesOf(fork(t, "main")), t.Context()
	require.NoError(t, files.WriteFile(ctx, "d/old", []byte("old"), 0o600))
	require.NoError(t, files.Link(ctx, "d/old", "link"))
	data := bytes.Repeat([]byte("0123456789abcdef"), 1<<20) // two whole parts
	require.NoError(t, files.Upload(ctx, "d/old", bytes.NewReader(data), 0o644))
	require.Equal(t, digest(data, nil), digest(files.ReadFile(ctx, "link")))
	require.Error(t, files.Upload(ctx, "d", bytes.NewReader(data), 0o644))
}

func TestUploadFailsIfAnotherClientRewritesItsFile(t *testing.T) {
	files, ctx := filesOf(fork(t, "main")), t.Context()
	source, feed := io.Pipe()
	done := make(chan error, 1)
	go func() { done <- files.Upload(ctx, "model", source, 0o644) }()
	_, err := feed.Write(make([]byte, 8<<20+1))
	require.NoError(t, err)
	other := bytes.Repeat([]byte("other"), 9<<20)
	require.NoError(t, files.WriteFile(ctx, "model", other, 0o644))
	require.NoError(t, feed.Close())
	require.Error(t, <-done)
	require.Equal(t, digest(other, nil), digest(files.ReadFile(ctx, "model")))
}
