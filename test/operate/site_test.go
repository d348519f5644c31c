// Package operate_test runs clusters as docs/operating.md says to: each node from
// its own config file, with TLS, on stores that Tine did not start.
package operate_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/child"
	"github.com/tinedb/tine/internal/base/freeport"
	"github.com/tinedb/tine/internal/node"
	"github.com/tinedb/tine/internal/standin/postgres"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
	"github.com/tinedb/tine/test/cluster"
)

const patience = 2 * time.Minute

var certs string // made by deploy/make-certs, and trusted by this process and its children

func TestMain(m *testing.M) {
	var err error
	if certs, err = os.MkdirTemp("", "tine-certs-"); err != nil {
		log.Fatal(err)
	}
	if out, err := exec.Command("../../deploy/make-certs", certs, "127.0.0.1", "tine1.example.com").CombinedOutput(); err != nil {
		log.Fatalf("%v\n%s", err, out)
	}
	_ = os.Setenv("SSL_CERT_FILE", filepath.Join(certs, "ca.pem"))
	status := m.Run()
	_ = os.RemoveAll(certs)
	os.Exit(status)
}

// site is some stores, and nodes numbered from 0. The first three are the founders.
type site struct {
	*client.Client
	t         *testing.T
	bin, dir  string
	token     string
	database  postgres.Config
	server    *postgres.Server
	addresses []node.Addresses
	running   map[int]*child.Process
	env       map[int][]string // added to a node's
}

func name(i int) string { return fmt.Sprint("node", i) }

func newSite(t *testing.T) *site {
	bin, err := cluster.Build(false)
	require.NoError(t, err)
	s := &site{t: t, bin: bin, dir: t.TempDir(), token: rand.Text(), running: map[int]*child.Process{}}
	free := func() string {
		address, err := freeport.Address()
		require.NoError(t, err)
		return address
	}
	for range 4 {
		s.addresses = append(s.addresses, node.Addresses{Peer: free(), Control: free(), SQL: free(), S3: free(), File: free()})
	}
	s.Client, err = client.New(client.Config{URL: s.urls(), Token: s.token, RetryFor: patience})
	require.NoError(t, err)
	s.database, err = postgrestest.Config(s.path("stores", "database"))
	require.NoError(t, err)
	for _, store := range []string{"files", "objects"} {
		require.NoError(t, os.MkdirAll(s.path("stores", store), 0o700))
	}
	s.startDatabase()
	t.Cleanup(func() {
		for _, p := range s.running {
			p.Stop(syscall.SIGKILL, 0)
		}
		s.server.Crash()
		if t.Failed() {
			t.Log(s.logs())
		}
	})
	return s
}

func startSite(t *testing.T) *site {
	s := newSite(t)
	s.startFounders()
	return s
}

func (s *site) path(elem ...string) string { return filepath.Join(s.dir, filepath.Join(elem...)) }
func (s *site) url(i int) string           { return "https://" + s.addresses[i].Control }

func (s *site) urls() string {
	var urls []string
	for i := range s.addresses {
		urls = append(urls, s.url(i))
	}
	return strings.Join(urls, ",")
}

func (s *site) startDatabase() {
	var err error
	s.server, err = postgres.Start(s.t.Context(), s.database)
	require.NoError(s.t, err)
}

func (s *site) configFile(i int) string {
	text, err := toml.Marshal(node.Config{
		Name: name(i), Dir: s.path(name(i)), Listen: s.addresses[i], Token: s.token, Shards: 3, LogFormat: "json", LogLevel: "debug",
		Peers:    map[string]string{name(0): s.addresses[0].Peer, name(1): s.addresses[1].Peer, name(2): s.addresses[2].Peer},
		Database: s.database.URL(), Files: s.path("stores", "files"), Objects: s.path("stores", "objects"),
		TLS: node.TLS{Cert: filepath.Join(certs, "127.0.0.1.pem"), Key: filepath.Join(certs, "127.0.0.1.key"), CA: filepath.Join(certs, "ca.pem")},
	})
	require.NoError(s.t, err)
	file := s.path(name(i) + ".toml")
	require.NoError(s.t, os.WriteFile(file, text, 0o600))
	return file
}

func (s *site) start(i int, flags ...string) {
	log, err := os.OpenFile(s.path(name(i)+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(s.t, err)
	defer log.Close()
	cmd := exec.Command(s.bin, append([]string{"node", "--config", s.configFile(i)}, flags...)...)
	cmd.Stderr, cmd.Env = log, append(os.Environ(), s.env[i]...)
	s.running[i], err = child.Start(cmd, syscall.SIGKILL)
	require.NoError(s.t, err)
}

func (s *site) startFounders(flags ...string) {
	for i := range 3 {
		s.start(i, flags...)
	}
	s.tine("cluster", "wait")
}

func (s *site) stop(i int) {
	s.running[i].Stop(syscall.SIGTERM, patience)
	require.NoError(s.t, s.running[i].Wait())
}

// destroy kills nodes, and takes their disks.
func (s *site) destroy(nodes ...int) {
	for _, i := range nodes {
		s.running[i].Stop(syscall.SIGKILL, 0)
		require.NoError(s.t, os.RemoveAll(s.path(name(i))))
	}
}

func (s *site) logs() (text string) {
	for i := range s.addresses {
		said, _ := os.ReadFile(s.path(name(i) + ".log"))
		text += string(said)
	}
	return text
}

func (s *site) try(args ...string) cluster.Result { return s.tryProgram(s.bin, args...) }

func (s *site) tryProgram(program string, args ...string) cluster.Result {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env = append(os.Environ(), "TINE_URL="+s.urls(), "TINE_TOKEN="+s.token, "AWS_EC2_METADATA_DISABLED=true")
	return cluster.Run(s.t, cmd)
}

func (s *site) tine(args ...string) string {
	s.t.Helper()
	result := s.try(args...)
	require.Zero(s.t, result.Status, "tine %q: %s", args, result.Stderr)
	return result.Stdout
}

func (s *site) refuses(want string, args ...string) {
	s.t.Helper()
	result := s.try(args...)
	require.Equal(s.t, 1, result.Status, "tine %q: %s", args, result.Stderr)
	require.Contains(s.t, result.Stderr, want)
}

func (s *site) branch(name string) client.Branch {
	s.t.Helper()
	b, err := s.Branch(s.t.Context(), name)
	require.NoError(s.t, err)
	return b
}

// get returns status 0 if there is no answer.
func get(t *testing.T, url, token string) (status int, body string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "gave up waiting for %s", what)
	}
}
