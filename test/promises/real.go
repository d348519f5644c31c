package main

// With a real directory and bucket, write-back must leave each as main is.

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const own = ".tine" // where each store has Tine's contents

func realBucket() (*s3.Client, *string) {
	return s3.New(s3Options(os.Getenv("REAL_ENDPOINT"), "real", os.Getenv("TINE_TOKEN"))), aws.String("real")
}

// makeBucket runs before the nodes start.
func makeBucket() {
	c, bucket := realBucket()
	must(try("bucket", "real", 0, 10*time.Second, func(ctx Ctx) error {
		_, _ = c.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket}) // an earlier attempt may have made it
		_, err := c.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: aws.String("original"), Body: strings.NewReader("original")})
		return err
	}))
}

// filesIn and objectsIn return digests by name.
func filesIn(root string) (map[string]string, error) {
	got := map[string]string{}
	return got, filepath.WalkDir(root, func(p string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || p == root:
		case p == filepath.Join(root, own):
			err = fs.SkipDir
		case entry.IsDir():
			got[p[len(root):]] = "dir"
		default:
			var data []byte
			data, err = os.ReadFile(p)
			got[p[len(root):]] = sum(data)
		}
		return err
	})
}

func objectsIn(c *s3.Client, bucket *string) (map[string]string, error) {
	got := map[string]string{}
	for pages := s3.NewListObjectsV2Paginator(c, &s3.ListObjectsV2Input{Bucket: bucket}); pages.HasMorePages(); {
		page, err := pages.NextPage(background)
		if err != nil {
			return nil, err
		}
		digests := make([]string, len(page.Contents))
		err = guard(func() {
			par(len(digests), 8, func(i int) {
				if key := page.Contents[i].Key; !strings.HasPrefix(*key, own+"/") {
					r, err := c.GetObject(background, &s3.GetObjectInput{Bucket: bucket, Key: key})
					must(err)
					defer r.Body.Close()
					data, err := io.ReadAll(r.Body)
					must(err)
					digests[i] = sum(data)
				}
			})
		})
		if err != nil {
			return nil, err
		}
		for i, digest := range digests {
			if digest != "" {
				got[*page.Contents[i].Key] = digest
			}
		}
	}
	return got, nil
}

// writtenBack runs once nobody writes. It gives write-back a minute to catch up.
func writtenBack() {
	main := open("main")
	defer main.mount().close()
	files, err := filesIn(main.dir)
	must(err)
	options := s3Options("https://"+main.Doors.S3[0], main.Credentials.User, main.Credentials.Secret)
	options.HTTPClient = web
	objects, err := objectsIn(s3.New(options), &main.Doors.Bucket)
	must(err)
	until := time.Now().Add(time.Minute)
	compare := func(store string, want map[string]string, read func() (map[string]string, error)) {
		got, err := read()
		for (err != nil || sf("%v", got) != sf("%v", want)) && time.Now().Before(until) {
			time.Sleep(2 * time.Second)
			got, err = read()
		}
		must(err)
		emit(M{"k": "real", "store": store, "s": now(), "want": want, "got": got})
	}
	compare("files", files, func() (map[string]string, error) { return filesIn(os.Getenv("REAL_DIRECTORY")) })
	compare("objects", objects, func() (map[string]string, error) { return objectsIn(realBucket()) })
}
