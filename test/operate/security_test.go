package operate_test

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/test/cluster"
)

func TestEveryDoorHasTLS(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	_, err := cluster.SQL(t, s.branch("main")).Exec(t.Context(), createNotes)
	require.NoError(t, err)
	s.tine("fork", "b")
	b := s.branch("b")
	require.NoError(t, write(t.Context(), b, "key", "note"))

	t.Run("stock clients need only SSL_CERT_FILE", func(t *testing.T) {
		require.Equal(t, "note\nnotenote", s.tine("run", "b", "--", "sh", "-ec",
			`psql -Atc 'SELECT note FROM notes'; cat key; aws --endpoint-url "$AWS_ENDPOINT_URL" s3 cp "s3://$TINE_BUCKET/key" -`))
	})
	t.Run("so does Python", func(t *testing.T) {
		cmd := exec.Command("python3", "-B", "-c", `
import boto3, psycopg2, tine
access = tine.Client().branch("b").access.direct
cursor = psycopg2.connect(access.database_url).cursor()
cursor.execute("SELECT note FROM notes")
print(*cursor.fetchone(), boto3.client("s3", **access.s3_options).get_object(Bucket=access.bucket, Key="key")["Body"].read())`)
		cmd.Env = append(os.Environ(), "PYTHONPATH=../../python/src", "TINE_URL="+s.url(0), "TINE_TOKEN="+s.token, "AWS_EC2_METADATA_DISABLED=true")
		result := cluster.Run(t, cmd)
		require.Equal(t, "note b'note'\n", result.Stdout, result.Stderr)
	})
	t.Run("no door answers in the clear", func(t *testing.T) {
		b.Doors.TLS = false
		_, err := pgx.Connect(t.Context(), b.DatabaseURL())
		require.ErrorContains(t, err, "requires TLS")
		for _, address := range []string{s.addresses[0].Control, s.addresses[0].S3} {
			status, _ := get(t, "http://"+address+"/healthz", s.token)
			require.Contains(t, []int{0, http.StatusBadRequest}, status)
		}
	})
	t.Run("a client checks the certificate", func(t *testing.T) {
		cmd := exec.Command(s.bin, "list")
		cmd.Env = []string{"TINE_URL=" + s.url(0), "TINE_TOKEN=" + s.token}
		require.Contains(t, cluster.Run(t, cmd).Stderr, "SSL_CERT_FILE")
	})
	t.Run("metrics and profiles need the token", func(t *testing.T) {
		for path, want := range map[string]string{"/metrics": `tine_branches{state="live"} 2`, "/debug/pprof/goroutine?debug=1": "goroutine profile"} {
			status, body := get(t, s.url(0)+path, s.token)
			require.Equal(t, http.StatusOK, status)
			require.Contains(t, body, want)
			status, _ = get(t, s.url(0)+path, b.Credentials.Secret)
			require.Equal(t, http.StatusUnauthorized, status)
		}
		var all string
		for i := range 3 {
			_, body := get(t, s.url(i)+"/metrics", s.token)
			all += body
		}
		for _, labels := range []string{`door="control",op="fork"`, `door="s3",op="put"`, `door="file",op="apply"`, `door="sql",op="query"`} {
			require.Regexp(t, `tine_request_seconds_count\{`+labels+`\} [1-9]`, all)
		}
	})
	t.Run("a node with another token is kept out", func(t *testing.T) {
		right := s.token
		s.token = "another cluster's token"
		s.start(3)
		s.token = right
		await(t, "the stranger to be told", func() bool { return strings.Contains(s.logs(), "different tokens") })
		require.Len(t, s.nodes(), 3)
	})
}

// Each of these is refused before the node listens or connects anywhere.
func TestRefusesUnsafeSettings(t *testing.T) {
	bin, err := cluster.Build(false)
	require.NoError(t, err)
	s := &site{t: t, bin: bin, token: "long enough to be exposed"}
	plain := []string{"node", "--name", "n", "--dir", t.TempDir(), "--database", "postgres://127.0.0.1:1/x", "--files", t.TempDir(), "--objects", t.TempDir()}
	for _, door := range []string{"peer", "control", "sql", "s3", "file"} {
		s.refuses("needs TLS", append(plain, "--listen-"+door, "0.0.0.0:7000")...)
	}
	s.refuses("set --advertise", append(plain, "--listen-sql", ":7000", "--insecure")...)
	s.refuses("log format", append(plain, "--log-format", "xml")...)

	for _, door := range []string{"peer", "control", "sql", "s3", "file"} {
		plain = append(plain, "--listen-"+door, "127.0.0.1:0")
	}
	cert, key := filepath.Join(certs, "tine1.example.com.pem"), filepath.Join(certs, "tine1.example.com.key")
	s.refuses("both a certificate and its key", append(plain, "--tls-cert", cert)...)
	s.refuses("does not cover 127.0.0.1", append(plain, "--tls-cert", cert, "--tls-key", key)...)

	// The example config gets as far as its token.
	s.token = "short"
	s.refuses("at least 16 characters", "node", "--config", "../../deploy/node.toml", "--database", "postgres://127.0.0.1:1/x")
}
