package drivers

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

func TestServerThatIgnoresConditionsIsRefused(t *testing.T) {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodHead && !strings.Contains(r.URL.Path, KeyPrefix) {
			t.Errorf("%s %s", r.Method, r.URL.Path)
		}
		w.Header().Set("ETag", `"old"`)
	}))
	defer server.Close()
	driver, err := OpenS3(t.Context(), S3Config{Bucket: "plain", Endpoint: server.URL, Region: "us-east-1", AccessKey: "test", Secret: "test"})
	require.NoError(t, err)
	_, err = driver.(blob.Plain).Replace(t.Context(), blob.Item{Path: "key", Size: 4}, "old", strings.NewReader("tine"))
	require.ErrorIs(t, err, branch.ErrUnsupported)
	require.ErrorIs(t, driver.(blob.Plain).Remove(t.Context(), "key", "old"), branch.ErrUnsupported)
}
