package objects_test

import (
	"crypto/md5"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob/blobtest"
)

// makeTree writes files with awkward names, one of them large enough to go in parts.
func makeTree(t *testing.T) string {
	dir := t.TempDir()
	sizes := map[string]int{"empty": 0, "a b+c%20.txt": 10, "dir/é&<>.json": 9000, "dir/sub/=?#;": 70_000, "big.bin": 17 << 20}
	for name, size := range sizes {
		path := filepath.Join(dir, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, blobtest.Contents(1, size), 0o600))
	}
	return dir
}

func digests(t *testing.T, dir string) map[string]string {
	sums := map[string]string{}
	walk(t, dir, func(path string, _ int64) {
		contents, err := os.ReadFile(filepath.Join(dir, path))
		require.NoError(t, err)
		sums[path] = fmt.Sprintf("%x", md5.Sum(contents))
	})
	return sums
}

func fetch(t *testing.T, url string) string {
	response, err := http.Get(strings.TrimSpace(url))
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func TestAWSCLI(t *testing.T) {
	b, tree, back := shared.Fork(t, "main"), makeTree(t), t.TempDir()
	at := "s3://" + b.Doors.Bucket
	aws := func(args ...string) string { // before 2.13 it does not read AWS_ENDPOINT_URL
		return run(t, b, "aws", append([]string{"--endpoint-url", b.S3Endpoint(), "s3"}, args...)...)
	}
	require.Contains(t, aws("ls"), b.Doors.Bucket)
	aws("sync", tree, at+"/one")
	aws("mv", "--recursive", at+"/one", at+"/two")
	require.Equal(t, "PRE two/", strings.TrimSpace(aws("ls", at)))
	aws("sync", at+"/two", back)
	require.Equal(t, digests(t, tree), digests(t, back))
	require.Empty(t, aws("sync", at+"/two", back), "nothing is left to copy")
	require.Equal(t, string(blobtest.Contents(1, 10)), fetch(t, aws("presign", at+"/two/a b+c%20.txt")))
	aws("rm", "--recursive", at+"/two")
	require.Empty(t, aws("ls", at))
}

func TestRclone(t *testing.T) {
	b, tree, back := shared.Fork(t, "main"), makeTree(t), t.TempDir()
	at := ":s3:" + b.Doors.Bucket
	rclone := func(args ...string) string {
		return run(t, b, "rclone", append(args, "--s3-provider=Other", "--s3-env-auth", "--s3-endpoint="+b.S3Endpoint())...)
	}
	rclone("sync", tree, at+"/one")
	rclone("copyto", "--s3-upload-cutoff=5M", filepath.Join(tree, "big.bin"), at+"/parts")
	require.Contains(t, rclone("md5sum", at+"/parts"), digests(t, tree)["big.bin"])
	rclone("move", at+"/one", at+"/two")
	rclone("check", tree, at+"/two")
	rclone("sync", at+"/two", back)
	require.Equal(t, digests(t, tree), digests(t, back))
	times := func(dir string) []string {
		return strings.Split(rclone("lsf", "-R", "--files-only", "--format=pst", dir), "\n")
	}
	require.ElementsMatch(t, times(tree), times(at+"/two"))
	require.Equal(t, string(blobtest.Contents(1, 10)), fetch(t, rclone("link", at+"/two/a b+c%20.txt")))
	rclone("touch", at+"/parts")
	rclone("purge", at+"/two")
	require.Equal(t, "parts\n", rclone("lsf", at))
}

func TestBoto3(t *testing.T) { run(t, shared.Fork(t, "main"), "python3", "testdata/boto3_session.py") }

// The door's own tests cover each operation with this SDK; this one configures it as a program would.
func TestGoSDK(t *testing.T) {
	b := shared.Fork(t, "main")
	for _, entry := range append(b.Env(), "AWS_EC2_METADATA_DISABLED=true", "AWS_CONFIG_FILE=/dev/null") {
		name, value, _ := strings.Cut(entry, "=")
		t.Setenv(name, value)
	}
	settings, err := config.LoadDefaultConfig(t.Context())
	require.NoError(t, err)
	require.Equal(t, b.S3Endpoint(), *settings.BaseEndpoint)
	presigner, key := s3.NewPresignClient(s3.NewFromConfig(settings)), new("a//../b +%/")

	upload, err := presigner.PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: &b.Doors.Bucket, Key: key})
	require.NoError(t, err)
	request, err := http.NewRequest(upload.Method, upload.URL, strings.NewReader("hello"))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	requireObject(t, b, *key, []byte("hello"))

	download, err := presigner.PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: &b.Doors.Bucket, Key: key})
	require.NoError(t, err)
	require.Equal(t, "hello", fetch(t, download.URL))
	require.Contains(t, fetch(t, strings.Replace(download.URL, "/a/", "/b/", 1)), "SignatureDoesNotMatch")
}
