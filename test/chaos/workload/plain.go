package workload

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path"
	"path/filepath"

	h "github.com/tinedb/tine/test/chaos/history"
)

// awaitWriteBack logs how many real paths differ from main's, once none does or patience has run out.
func (r *run) awaitWriteBack(when string) error {
	if len(r.BlobURLs) == 0 || !filepath.IsAbs(r.BlobURLs[0]) {
		return nil // stand-ins have no real paths
	}
	var differing []string
	err := r.insist(r.life, func(ctx context.Context) error {
		now, err := r.differences(ctx, "")
		if err != nil {
			return err
		}
		if differing = now; len(now) > 0 {
			return fmt.Errorf("not written back: %q", now)
		}
		return nil
	})
	if len(differing) > 0 {
		slog.Error("write-back", "error", err)
		err = nil
	}
	r.Log.Add(h.Entry{Holding: &h.Holding{Name: "real paths unlike main's " + when, After: int64(len(differing))}})
	return err
}

func (r *run) differences(ctx context.Context, dir string) (differing []string, err error) {
	files := filesOf(r.main)
	entries, err := files.ReadDir(ctx, dir)
	if err != nil {
		return nil, err
	}
	expected := map[string]bool{".tine": true}
	for _, entry := range entries {
		name := path.Join(dir, entry.Name())
		if expected[name] = true; entry.IsDir() {
			below, err := r.differences(ctx, name)
			if differing = append(differing, below...); err != nil {
				return nil, err
			}
			continue
		}
		want, err := files.ReadFile(ctx, name)
		if err != nil {
			return nil, err
		}
		if got, err := os.ReadFile(filepath.Join(r.BlobURLs[0], name)); err != nil || !bytes.Equal(got, want) {
			differing = append(differing, name)
		}
	}
	found, err := os.ReadDir(filepath.Join(r.BlobURLs[0], dir))
	if err != nil {
		differing = append(differing, dir)
	}
	for _, entry := range found {
		if name := path.Join(dir, entry.Name()); !expected[name] {
			differing = append(differing, name)
		}
	}
	return differing, nil
}
