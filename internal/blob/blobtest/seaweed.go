package blobtest

import (
	"bytes"
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/child"
	"github.com/tinedb/tine/internal/base/freeport"
	"github.com/tinedb/tine/internal/blob/drivers"
)

const seaweedUsers = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List", "Tagging"],
	"credentials": [{"accessKey": "test", "secretKey": "test-secret"}]}]}`

// Seaweed runs SeaweedFS, a real S3 server, on loopback until the test ends,
// and returns an empty bucket on it.
func Seaweed(t testing.TB) (drivers.S3Config, *s3.Client) {
	t.Helper()
	dir := t.TempDir()
	users, logPath := filepath.Join(dir, "users.json"), filepath.Join(dir, "log")
	require.NoError(t, os.WriteFile(users, []byte(seaweedUsers), 0o600))
	args := []string{
		"-logtostderr", "server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=1024", "-volume.max=32", "-volume.minFreeSpace=0", "-s3", "-s3.config=" + users, "-s3.port.iceberg=0",
		"-filer.localSocket=" + filepath.Join(dir, "f"), "-s3.localSocket=" + filepath.Join(dir, "s"),
	}
	var address string
	for _, flag := range strings.Fields("master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc s3.port.grpc s3.port") {
		var err error
		address, err = freeport.Address()
		require.NoError(t, err)
		_, port, _ := net.SplitHostPort(address)
		args = append(args, "-"+flag+"="+port)
	}
	log, err := os.Create(logPath)
	require.NoError(t, err)
	defer log.Close()
	cmd := exec.Command("weed", args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.Env = dir, log, log, []string{"AWS_EC2_METADATA_DISABLED=true"}
	server, err := child.Start(cmd, syscall.SIGKILL)
	require.NoError(t, err)
	t.Cleanup(func() { server.Stop(syscall.SIGKILL, time.Second) })

	config := drivers.S3Config{Bucket: "plain", Endpoint: "http://" + address, Region: "us-east-1", AccessKey: "test", Secret: "test-secret"}
	client := s3.New(s3.Options{
		Region: config.Region, BaseEndpoint: &config.Endpoint, UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(config.AccessKey, config.Secret, ""),
	})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	once, probe := func(o *s3.Options) { o.RetryMaxAttempts = 1 }, aws.String("probe")
	for ; ; time.Sleep(100 * time.Millisecond) {
		_, _ = client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &config.Bucket}, once)
		if _, err = client.PutObject(ctx, &s3.PutObjectInput{Bucket: &config.Bucket, Key: probe, Body: bytes.NewReader(Contents(0, 1<<20))}, once); err == nil {
			break
		}
		if ctx.Err() != nil {
			text, _ := os.ReadFile(logPath)
			t.Fatalf("SeaweedFS did not start: %v\n%s", err, text)
		}
	}
	_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &config.Bucket, Key: probe})
	require.NoError(t, err)
	return config, client
}
