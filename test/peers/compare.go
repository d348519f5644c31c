package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const objectBytes, objectsPerMerge, mergesAtOnce = 8000, 50, 16

// system is what Tine and lakeFS have in common.
type system interface {
	fork(ctx context.Context, name string) error
	bucket(ctx context.Context, branch string) (bucket, error)
	// seal does whatever must come between a branch's writes and its merge. It is not timed.
	seal(ctx context.Context, branch string) error
	merge(ctx context.Context, branch string) error
}

// bucket is one branch's objects.
type bucket struct {
	s3           *s3.Client
	name, prefix string
}

func contents(n int) []byte {
	data := make([]byte, objectBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(n), byte(n >> 8), byte(n >> 16)}).Read(data)
	return data
}

func (b bucket) put(ctx context.Context, dir string, n int) error {
	_, err := b.s3.PutObject(ctx, &s3.PutObjectInput{Bucket: &b.name, Key: new(fmt.Sprint(b.prefix, dir, "/", n)), Body: bytes.NewReader(contents(n))})
	return err
}

func (b bucket) check(ctx context.Context, dir string, n int) error {
	object, err := b.s3.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: new(fmt.Sprint(b.prefix, dir, "/", n))})
	if err != nil {
		return err
	}
	defer object.Body.Close()
	got, err := io.ReadAll(object.Body)
	if err == nil && !bytes.Equal(got, contents(n)) {
		return fmt.Errorf("%s/%d has the wrong contents", dir, n)
	}
	return err
}

func compare(ctx context.Context, title string, s system, id string) error {
	name := func(kind string, n int) string { return fmt.Sprint(id, "-", kind, n) }
	open := func(into []bucket, kind string) func(int) error {
		return func(n int) (err error) {
			if err = s.fork(ctx, name(kind, n)); err == nil {
				into[n], err = s.bucket(ctx, name(kind, n))
			}
			return err
		}
	}
	trunk, err := s.bucket(ctx, "main")
	if err != nil {
		return err
	}
	writers, winners, merged := make([]bucket, *clients), make([]bucket, *merges), *merges*objectsPerMerge
	for _, step := range []struct {
		name          string
		count, atOnce int
		call          func(n int) error
	}{
		{"", len(writers), *clients, open(writers, "writer")},
		{"put object", *objects, *clients, func(n int) error { return writers[n%len(writers)].put(ctx, "own", n) }},
		{"get object", *objects, *clients, func(n int) error { return writers[n%len(writers)].check(ctx, "own", n) }},

		{"", len(winners), *clients, open(winners, "winner")},
		{"", merged, *clients, func(n int) error { return winners[n%len(winners)].put(ctx, id, n) }},
		{"", len(winners), *clients, func(n int) error { return s.seal(ctx, name("winner", n)) }},
		{"merge into main", len(winners), mergesAtOnce, func(n int) error { return s.merge(ctx, name("winner", n)) }},
		{"get merged object from main", merged, *clients, func(n int) error { return trunk.check(ctx, id, n) }},

		{"create branch, alone", min(500, *branches), 1, func(n int) error { return s.fork(ctx, name("alone", n)) }},
		{"create branch", *branches, *clients, func(n int) error { return s.fork(ctx, name("idle", n)) }},
	} {
		if err := timed(ctx, title, step.name, step.count, step.atOnce, step.call); err != nil {
			return err
		}
	}
	return nil
}
