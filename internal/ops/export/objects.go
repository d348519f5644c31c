package export

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/drivers"
)

// writeObjects copies a branch's objects to a bucket, or asFiles to a directory.
func writeObjects(ctx context.Context, b client.Branch, to blob.Plain, asFiles bool, progress *Progress) error {
	door := drivers.OpenDoor(drivers.S3Config{
		Bucket: b.Doors.Bucket, Endpoint: b.S3Endpoint(), Region: b.Doors.Region, AccessKey: b.Credentials.User, Secret: b.Credentials.Secret,
	})
	from := blob.NewStore(door).Plain()
	explain := func(key string, err error) error {
		if err != nil && asFiles && ctx.Err() == nil {
			return fmt.Errorf("writing the object %q as a file: %w; not every key can be a path, so try --objects s3://BUCKET", key, err)
		}
		return err
	}
	copies, copying := errgroup.WithContext(ctx)
	copies.SetLimit(copiesAtOnce)
	list := func() error {
		previous := ""
		for item, err := range from.Walk(copying, "") {
			if err != nil {
				return err
			}
			progress.Objects.Add(1)
			if asFiles {
				if err := makeParents(copying, to, item.Path, previous); err != nil {
					return explain(item.Path, err)
				}
				previous = item.Path
				if item.Size == 0 && strings.HasSuffix(item.Path, "/") {
					continue
				}
			}
			copies.Go(func() error {
				defer progress.Bytes.Add(item.Size)
				return explain(item.Path, copyObject(copying, from, to, item, asFiles))
			})
		}
		return nil
	}
	listErr := list()
	return cmp.Or(copies.Wait(), listErr)
}

// makeParents makes the directories of a key that the key before it did not have.
func makeParents(ctx context.Context, to blob.Plain, key, previous string) error {
	for i := range len(key) {
		if key[i] == '/' && !strings.HasPrefix(previous, key[:i+1]) {
			if err := makeDir(ctx, to, key[:i]); err != nil {
				return err
			}
		}
	}
	return nil
}

func copyObject(ctx context.Context, from, to blob.Plain, item blob.Item, asFile bool) (err error) {
	if asFile {
		item.Mode, item.UID, item.GID = 0o644, uint32(os.Getuid()), uint32(os.Getgid())
	} else if item, err = from.Stat(ctx, item.Path); err != nil {
		return err
	}
	_, err = to.Replace(ctx, item, "", ranges{item.Size, func(off, n int64) ([]byte, error) {
		return from.ReadOriginal(ctx, blob.Original{Path: item.Path, Tag: item.Tag}, off, n)
	}})
	return err
}
