package workload

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	h "github.com/tinedb/tine/test/chaos/history"
)

// awaitWriteBack logs how many real paths differ from main's, once none does or patience has run out.
func (r *run) awaitWriteBack(when string) error {
	var err error // stand-ins have no real paths
	if len(r.BlobURLs) > 0 && filepath.IsAbs(r.BlobURLs[0]) {
		err = r.awaitNone("real paths unlike main's "+when, func(ctx context.Context) ([]string, error) { return r.differences(ctx, "") })
	}
	if r.PlainBucket != nil {
		err = errors.Join(err, r.awaitNone("real keys unlike main's "+when, r.differingObjects))
	}
	return err
}

func (r *run) awaitNone(name string, differences func(context.Context) ([]string, error)) error {
	var differing []string
	err := r.insist(r.life, func(ctx context.Context) error {
		now, err := differences(ctx)
		if err != nil {
			return err
		}
		differing = now
		if len(now) > 0 {
			return fmt.Errorf("not written back: %q", now)
		}
		return nil
	})
	if len(differing) > 0 {
		slog.Error("write-back", "error", err)
		err = nil
	}
	r.Log.Add(h.Entry{Holding: &h.Holding{Name: name, After: int64(len(differing))}})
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
		expected[name] = true
		if entry.IsDir() {
			below, err := r.differences(ctx, name)
			differing = append(differing, below...)
			if err != nil {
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

func (r *run) differingObjects(ctx context.Context) (differing []string, err error) {
	location, err := url.Parse(r.BlobURLs[1])
	if err != nil {
		return nil, err
	}
	want, err := digests(ctx, BucketOf(r.main), r.main.Doors.Bucket)
	if err != nil {
		return nil, err
	}
	got, err := digests(ctx, r.PlainBucket, location.Host)
	for key := range want {
		if got[key] != want[key] {
			differing = append(differing, key)
		}
		delete(got, key)
	}
	for key := range got {
		differing = append(differing, key)
	}
	return differing, err
}

func digests(ctx context.Context, objects *s3.Client, bucket string) (map[string]string, error) {
	all := map[string]string{}
	for pages := s3.NewListObjectsV2Paginator(objects, &s3.ListObjectsV2Input{Bucket: &bucket}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, err
		}
		for _, listed := range page.Contents {
			if strings.HasPrefix(*listed.Key, ".tine/") {
				continue
			}
			object, err := objects.GetObject(ctx, &s3.GetObjectInput{Bucket: &bucket, Key: listed.Key})
			if err != nil {
				return nil, err
			}
			sum := sha256.New()
			_, err = io.Copy(sum, object.Body)
			if err := errors.Join(err, object.Body.Close()); err != nil {
				return nil, err
			}
			all[*listed.Key] = string(sum.Sum(nil))
		}
	}
	return all, nil
}
