package workload

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/api"
	h "github.com/tinedb/tine/test/chaos/history"
)

// In a joined episode a store's cells are the columns of one row, or lines of one file or object.
// A merge that combines them must then do just what an ordinary merge does with separate keys.

// combining has forks change one part each, and merges them with Combine while the root's own client rewrites the whole.
func combining(e *episode) {
	e.joined, e.nested, e.history.Schema = true, false, false
	e.play(func(root *session) {
		busy := root.watched()
		defer busy.disperse()
		busy.add(func(s *session) error {
			time.Sleep(10 * s.Think)
			store := h.Store(s.rand.IntN(s.history.Stores()))
			if err := s.list(store); err != nil {
				return err
			}
			return s.do(h.Write, false, store.Cell(swapKey))
		})
		root.rollouts(3, func(s *session, key int) {
			base := s.known()
			for range 2 {
				_ = s.cycle(key)
				base, _ = s.offer(root, true, "combine", base, api.MergeRequest{Combine: true})
			}
		})
	})
}

// joining turns an operation on some of a store's cells into one on all that holds them. A write repeats what the session last saw of the others.
func (s *session) joining(door func(context.Context, *h.Op) error) func(context.Context, *h.Op) error {
	return func(ctx context.Context, op *h.Op) error {
		c, _ := first(op)
		store := c.Store()
		var parts [h.Keys][]byte
		for key := range parts {
			c := store.Cell(key)
			if _, changed := op.Values[c]; !changed && op.Kind == h.Write {
				op.Values[c] = s.last[c]
			}
			if op.Values[c] != h.Absent {
				parts[key] = contents(s.area, c, op.Values[c])
			}
		}
		whole := h.Op{Kind: op.Kind, Values: h.Values{store.Cell(0): h.Absent}}
		if op.Kind == h.Write {
			whole.Values[store.Cell(0)] = h.Present
		}
		s.text = joinText(parts)
		err := door(ctx, &whole)
		op.Door, op.Outcome, op.Gone, op.Wrong = whole.Door, whole.Outcome, whole.Gone, whole.Wrong
		if err != nil || op.Kind != h.Read {
			return err
		}
		parts, ok := splitText(s.text)
		for c := range op.Values {
			if !ok {
				op.Values[c], op.Note = h.Garbled, fmt.Sprintf("%d bytes: %.60q", len(s.text), s.text)
			} else if len(parts[c.Key()]) > 0 {
				saw(op, s.area, c, parts[c.Key()])
			}
		}
		return nil
	}
}

// joinText gives each part a line, after one that never changes.
func joinText(parts [h.Keys][]byte) (text []byte) {
	for key, part := range parts {
		text = fmt.Appendf(text, "part %d\n%d=%s\n", key, key, part)
	}
	return text
}

func splitText(text []byte) (parts [h.Keys][]byte, ok bool) {
	lines := bytes.Split(text, []byte("\n"))
	for key := 0; key < h.Keys && 2*key+1 < len(lines); key++ {
		_, parts[key], _ = bytes.Cut(lines[2*key+1], []byte("="))
	}
	return parts, bytes.Equal(text, joinText(parts))
}

// contents and saw are the file and S3 doors' way to a value's bytes.
func (s *session) contents(c h.Cell, v h.Value) []byte {
	if s.joined {
		return s.text
	}
	return contents(s.area, c, v)
}

func (s *session) saw(op *h.Op, c h.Cell, data []byte) {
	if s.joined {
		s.text = data
		return
	}
	saw(op, s.area, c, data)
}

func (s *session) joinedRow(ctx context.Context, op *h.Op) error {
	parts, _ := splitText(s.text)
	if op.Kind != h.Read {
		_, err := s.conn.Exec(ctx, `INSERT INTO chaos_joined VALUES ($1, $2, $3, $4)
			ON CONFLICT (area) DO UPDATE SET v0 = excluded.v0, v1 = excluded.v1, v2 = excluded.v2`, s.area, string(parts[0]), string(parts[1]), string(parts[2]))
		return err
	}
	var columns [h.Keys]string
	rows, _ := s.conn.Query(ctx, `SELECT v0, v1, v2 FROM chaos_joined WHERE area = $1`, s.area)
	_, err := pgx.ForEachRow(rows, []any{&columns[0], &columns[1], &columns[2]}, func() error {
		s.text = joinText([h.Keys][]byte{[]byte(columns[0]), []byte(columns[1]), []byte(columns[2])})
		return nil
	})
	return err
}
