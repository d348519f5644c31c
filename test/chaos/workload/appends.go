package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"time"

	h "github.com/tinedb/tine/test/chaos/history"
)

// appends has two mounts append to one ledger, while they, the Go client and snapshots read it, and merges land beside it.
func appends(root *session) {
	busy := root.crowd()
	for side := 0; side < 2 && root.Tine != ""; side++ {
		s := root.open(root.branch)
		if !s.takeMount(side) {
			break
		}
		busy.running.Go(func() {
			s.repeat(busy.stop, func() error {
				op := h.Op{Kind: h.Tail, Branch: s.branch.Name}
				if s.rand.IntN(5) > 0 {
					op.Kind, op.Records = h.Append, []h.Value{h.Value(s.written.Add(1))}
				}
				_ = s.record(&op, func() error { return s.viaMount(s.life, &op) })
				time.Sleep(time.Duration(s.rand.IntN(2)) * 4 * s.Think)
				return nil
			})
		})
	}
	busy.add(func(s *session) error {
		time.Sleep(20 * s.Think)
		s.turn++
		_ = s.tail(s.rand.IntN(2) == 0)
		return nil
	})
	root.rollouts(3, func(s *session, key int) {
		time.Sleep(50 * s.Think)
		_ = s.cycle(key)
		s.land(root.branch, key)
	})
	busy.disperse()
	root.must("reading the ledger", root.insist(root.life, func(context.Context) error { return root.tail(false) }))
}

// tail reads the ledger, from the branch or from a snapshot that it takes.
func (s *session) tail(fromSnapshot bool) error {
	op := h.Op{Kind: h.Tail, Branch: s.branch.Name, Door: "file"}
	return s.record(&op, func() (err error) {
		from := s
		if fromSnapshot {
			if from, err = s.fork(s.branch, true); err != nil {
				return err
			}
			defer from.discard()
		}
		ctx, cancel := context.WithTimeout(s.life, longestAttempt)
		defer cancel()
		text, err := filesOf(from.branch.Via(s.turn)).ReadFile(ctx, ledgerOf(s.area))
		return sawLedger(&op, text, err)
	})
}

func ledgerOf(area string) string { return area + "/ledger" }

// recordOf is a value's line. Some are longer than a page.
func recordOf(v h.Value) []byte {
	return fmt.Appendf(nil, "%d %s\n", v, bytes.Repeat([]byte{'a' + byte(v%26)}, []int{10, 10, 10, 700, 5000}[v%5]))
}

func sawLedger(op *h.Op, text []byte, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for line := range bytes.Lines(text) {
		number, _, _ := bytes.Cut(line, []byte(" "))
		v, _ := strconv.ParseUint(string(number), 10, 31)
		if !bytes.Equal(line, recordOf(h.Value(v))) {
			op.Records, op.Note = append(op.Records, h.Garbled), fmt.Sprintf("%d bytes: %.60q", len(line), line)
			continue
		}
		op.Records = append(op.Records, h.Value(v))
	}
	return err
}

// useLedger appends to the ledger in a mount, or reads it.
func useLedger(name string, op *h.Op) error {
	if op.Kind == h.Tail {
		text, err := os.ReadFile(name)
		return sawLedger(op, text, err)
	}
	f, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		op.Outcome = h.Failed
		return err
	}
	_, err = f.Write(recordOf(op.Records[0]))
	return errors.Join(err, f.Close())
}
