package blob

import (
	"bufio"
	"io"
)

// section reads part of some contents in large steps, and can be rewound for a retry.
type section struct {
	source *io.SectionReader
	buffer *bufio.Reader
}

// NewSection returns n bytes of contents, from off on.
func NewSection(contents io.ReaderAt, off, n int64) io.ReadSeeker {
	source := io.NewSectionReader(contents, off, n)
	return &section{source, bufio.NewReaderSize(source, int(min(n, readSize)))}
}

func (s *section) Read(p []byte) (int, error) { return s.buffer.Read(p) }

func (s *section) Seek(off int64, whence int) (int64, error) {
	if whence == io.SeekCurrent {
		off -= int64(s.buffer.Buffered())
	}
	s.buffer.Reset(s.source)
	return s.source.Seek(off, whence)
}
