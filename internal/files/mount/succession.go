package mount

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"runtime/debug"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/files/journal"
	"github.com/tinedb/tine/internal/files/mount/heir"
	"github.com/tinedb/tine/internal/files/mount/kernel"
)

// The shared process leaves its heir its socket, its journals, and each mount's device with its lodging for a note.
// When it dies, the heir becomes the shared process, and starts an heir of its own.
var storeKey, socketKey = heir.Key{Item: 1}, heir.Key{Item: 2}

// Mounts are given up once maxShortReigns processes in a row have each died within shortReign, as they would of a bug that each meets.
const (
	shortReign     = time.Second
	maxShortReigns = 200
)

// share is one mount's part of the estate. It implements kernel.Heir and journal.Files.
type share struct {
	estate *heir.Estate
	slot   journal.Slot
	device *os.File
	given  sync.Once
}

// unjournalled returns the share of a mount that will end with this process. Its slot is none of a journal.Store's.
func (h *Host) unjournalled(fd int) *share {
	return &share{estate: &h.estate, slot: -journal.Slot(h.shares.Add(1)), device: kernel.File(fd)}
}

func (s *share) close() {
	s.Revoke()
	_ = s.device.Close() // its mount may have done so
}

func (s *share) Bequeath() { s.bequeath(nil) }

func (s *share) bequeath(note []byte) {
	s.given.Do(func() { s.estate.Keep(heir.Key{Slot: s.slot}, s.device, note) })
}

func (s *share) Revoke() {
	s.given.Do(func() {})
	s.Drop(0)
}

func (s *share) Keep(id uint64, file *os.File) {
	s.estate.Keep(heir.Key{Slot: s.slot, Item: id}, file, nil)
}

func (s *share) Drop(id uint64) { s.estate.Drop(heir.Key{Slot: s.slot, Item: id}) }

// Inheritance is what a mount process that has ended left to this one.
type Inheritance map[heir.Key]heir.Legacy

// Inherit waits for the mount process that started this one to end. It returns nil unless that has left mounts to serve.
func Inherit() (Inheritance, error) {
	left, err := heir.Await()
	if _, journalled := left[storeKey]; journalled && len(left) > 1 {
		return left, nil
	}
	delete(left, storeKey)
	for len(left) > 0 && !heir.Gone() { // so that it can end
		for key, legacy := range left {
			if key.Slot != 0 {
				kernel.FailRequests(legacy.FD)
			}
		}
		time.Sleep(20 * time.Millisecond)
	}
	return nil, err
}

// Succeed is ServeShared for an heir.
func (h *Host) Succeed(ctx context.Context, left Inheritance) error {
	reigns, _ := strconv.Atoi(string(left[storeKey].Note))
	if reigns >= maxShortReigns {
		return errors.New("the mount process keeps dying, so its mounts are given up")
	}
	socket := noDevice // if it was stopping
	if legacy, ok := left[socketKey]; ok {
		socket = legacy.FD
	}
	s, err := h.newServer(socket, journal.StoreIn(left[storeKey].FD), reigns+1)
	if err != nil {
		return err
	}
	files := map[journal.Slot]map[uint64]*os.File{}
	for key := range left {
		if key.Item == 0 {
			files[key.Slot] = map[uint64]*os.File{}
		}
	}
	for key, legacy := range left {
		if key.Item != 0 && files[key.Slot] != nil {
			files[key.Slot][key.Item] = os.NewFile(uintptr(legacy.FD), "scratch")
			h.estate.Keep(key, files[key.Slot][key.Item], nil)
		} else if key.Item != 0 && key.Slot != 0 { // its mount was ending
			_ = unix.Close(legacy.FD)
		}
	}
	// All are passed on before any is read, so that this process is without an heir for as short a time as can be.
	var lodgings []*lodging
	for slot := range files {
		l, err := s.relodge(slot, left[heir.Key{Slot: slot}], files[slot])
		if err != nil {
			slog.Error("cannot take a mount over", "branch", l.Branch, "error", err)
			continue
		}
		lodgings = append(lodgings, l)
	}
	s.store.Settle()
	slog.Warn("taking over from a mount process that has ended", "mounts", len(lodgings), "pid", os.Getpid())
	// Nearly all that is read from the journals stays, so collecting meanwhile would only lengthen the pause.
	var reading sync.WaitGroup
	usual, stopSharing := debug.SetGCPercent(-1), s.store.Share()
	reading.Add(len(lodgings))
	for _, l := range lodgings {
		s.host(func(bool) { s.resume(ctx, l, reading.Done) })
	}
	go func() {
		reading.Wait()
		stopSharing()
		debug.SetGCPercent(usual)
	}()
	s.run(ctx)
	return nil
}

// relodge makes an inherited mount known again, before any caller is heard.
func (s *server) relodge(slot journal.Slot, legacy heir.Legacy, files map[uint64]*os.File) (l *lodging, err error) {
	l = &lodging{share: &share{estate: &s.estate, slot: slot, device: kernel.File(legacy.FD)}}
	if err = codec.Unmarshal(legacy.Note, &l.terms); err == nil {
		l.journal, err = s.store.Resume(slot, l.share, files)
	}
	if err != nil {
		for id, file := range files {
			l.share.Drop(id)
			_ = file.Close()
		}
		kernel.FailRequests(legacy.FD)
		return l, errors.Join(err, l.share.device.Close())
	}
	l.share.bequeath(legacy.Note)
	s.lodgings.restore(l)
	return l, nil
}

func (s *server) resume(ctx context.Context, l *lodging, read func()) {
	defer s.lodgings.remove(l)
	var m served
	if err := mishap.Contain(func() (err error) {
		defer read()
		m, err = s.open(ctx, &l.handed, l.share, l.journal)
		return err
	}); err != nil {
		slog.Error("cannot take a mount over", "branch", l.Branch, "error", err)
		return
	}
	s.lodgings.resumed(l, m)
	s.serve(ctx, l, m)
}
