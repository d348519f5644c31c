package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	h "github.com/tinedb/tine/test/chaos/history"
)

// In a paged episode the files' cells lie in one large file, the image, a page apiece. Each write of one also writes other
// pages again as they were, so that edits pile up and Tine gathers them into patches. Only a long extent is patched, so the
// image's first pages are left alone.
const (
	pageSize, imagePages, quietPages = 4096, 256, 96
	pagesPerWrite                    = 12
)

// blankImage is an image whose cells are all absent.
var blankImage = sync.OnceValue(func() []byte {
	data := make([]byte, imagePages*pageSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
})

func pageOf(c h.Cell) int { return quietPages + 7 + 50*c.Key() }

func page(image []byte, n int) []byte { return image[n*pageSize:][:pageSize] }

func pageFor(area string, c h.Cell, v h.Value) []byte {
	data := bytes.Clone(page(blankImage(), pageOf(c)))
	if v != h.Absent {
		copy(data, contents(area, c, v))
	}
	return data
}

// paging has one fork after another edit the image in place, through either kind of mount, under readers and snapshots.
// Each is merged, so the next inherits its patches.
func paging(e *episode) {
	e.history.Schema = false
	e.play(func(root *session) {
		if root.Tine == "" || root.audit() != nil || !root.makeImage() {
			return
		}
		for i := 0; i < 3 && !root.ending(); i++ {
			s, err := root.fork(root.branch, false)
			if err != nil {
				return
			}
			s.editPages()
			s.offerImage(root)
			s.release()
		}
	})
}

// makeImage moves the files' cells, which the session has just read, into an image.
func (s *session) makeImage() bool {
	data := bytes.Clone(blankImage())
	for key := range h.Keys {
		c := h.Files.Cell(key)
		copy(page(data, pageOf(c)), pageFor(s.area, c, s.last[c]))
	}
	return s.must("making the image", s.insist(s.life, func(ctx context.Context) error {
		s.image = fmt.Sprint(s.area, "/image", s.named.Add(1)) // an attempt that failed may yet arrive
		return filesOf(s.branch).WriteFile(ctx, s.image, data, 0o666)
	}))
}

func (s *session) editPages() {
	writer := s.open(s.branch)
	defer writer.close()
	writer.local = s.rand.IntN(3) == 0
	if !writer.takeMount(s.rand.IntN(2)) {
		return
	}
	busy := s.crowd()
	defer busy.disperse()
	busy.add(func(s *session) error { time.Sleep(10 * s.Think); return s.list(h.Files) })
	busy.add(func(s *session) error { time.Sleep(30 * s.Think); return s.snapshot() })
	if reader := s.open(s.branch); reader.takeMount(s.rand.IntN(2)) {
		busy.running.Go(func() {
			reader.repeat(busy.stop, func() error { return reader.do(h.Read, false, h.Files.Cell(reader.rand.IntN(h.Keys))) })
		})
	}
	for i := 0; i < 60 && !s.ending(); i++ {
		key := 0
		if s.rand.IntN(6) == 0 { // so that the others' pages stay long enough to be gathered
			key = 1 + s.rand.IntN(2)
		}
		if writer.do(h.Write, false, h.Files.Cell(key)) != nil {
			return
		}
		writer.think()
	}
}

// offerImage merges the branch, or a fork of it if a write may yet arrive. Nobody else has changed the image, so to replace it is to change its cells.
func (s *session) offerImage(root *session) {
	source := s
	if s.inDoubt(s.branch.Name) {
		var err error
		if source, err = s.fork(s.branch, false); err != nil {
			return
		}
		defer source.release()
	}
	source.merge(root.branch)
}

// sawImage records a read of a whole image.
func sawImage(op *h.Op, area string, image []byte) {
	c, _ := first(op)
	if len(image) != len(blankImage()) {
		op.Values[c], op.Note = h.Garbled, fmt.Sprint("an image of ", len(image), " bytes")
		return
	}
	for c := range op.Values {
		sawPage(op, area, c, page(image, pageOf(c)))
	}
	for n := range imagePages {
		if !isCell(n) && !bytes.Equal(page(image, n), page(blankImage(), n)) {
			op.Values[c], op.Note = h.Garbled, fmt.Sprint("page ", n, " has changed")
		}
	}
}

func isCell(n int) bool {
	return n == pageOf(h.Files.Cell(0)) || n == pageOf(h.Files.Cell(1)) || n == pageOf(h.Files.Cell(2))
}

func sawPage(op *h.Op, area string, c h.Cell, data []byte) {
	if bytes.Equal(data, pageFor(area, c, h.Absent)) {
		return
	}
	saw(op, area, c, data[:sizes[h.Files][c.Key()]])
	if v := op.Values[c]; v != h.Garbled && !bytes.Equal(data, pageFor(area, c, v)) {
		op.Values[c], op.Note = h.Garbled, "the rest of its page has changed"
	}
}

// useImage reads or writes one cell of the image in a mount.
func useImage(name, area string, op *h.Op) (err error) {
	c, v := first(op)
	flag := os.O_RDONLY
	if op.Kind == h.Write {
		flag = os.O_WRONLY
	}
	f, err := os.OpenFile(name, flag, 0)
	if err != nil {
		op.Outcome = h.Failed
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	if op.Kind == h.Read {
		data := make([]byte, pageSize)
		if _, err = f.ReadAt(data, int64(pageOf(c))*pageSize); err == nil {
			sawPage(op, area, c, data)
		}
		return err
	}
	_, err = f.WriteAt(pageFor(area, c, v), int64(pageOf(c))*pageSize)
	random := rand.New(rand.NewPCG(uint64(v), 0))
	for i := 0; i < pagesPerWrite && err == nil; i++ {
		if n := quietPages + random.IntN(imagePages-quietPages); !isCell(n) {
			_, err = f.WriteAt(page(blankImage(), n), int64(n)*pageSize)
		}
	}
	return err
}
