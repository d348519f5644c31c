package main

import (
	"context"
	"fmt"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/bench"
)

type tine struct{ *client.Client }

func (t *tine) fork(ctx context.Context, name string) error {
	_, err := t.Fork(ctx, api.ForkRequest{Name: name, TTLSeconds: 3600})
	return err
}

func (t *tine) bucket(ctx context.Context, branch string) (bucket, error) {
	b, err := t.Branch(ctx, branch)
	return bucket{s3: bench.S3Client(b.S3Endpoint(), b.Doors.Region, b.Credentials.User, b.Credentials.Secret), name: b.Doors.Bucket}, err
}

func (*tine) seal(context.Context, string) error { return nil }

func (t *tine) merge(ctx context.Context, branch string) error {
	reply, err := t.Merge(ctx, api.MergeRequest{Branch: branch})
	if err == nil && !reply.Landed {
		return fmt.Errorf("%s was refused: %v", branch, reply.Conflicts)
	}
	return err
}
