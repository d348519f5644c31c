package rowstore

import (
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net"
	"os/user"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHostaddrChoosesTheAddressAndKeepsTLS(t *testing.T) {
	t.Parallel()
	for text, want := range map[string][]string{
		"postgres://db.test:1/app?hostaddr=127.0.0.2&sslmode=verify-full":          {"127.0.0.2 1 tls db.test"},
		"host=db.test,db.test port=1,2 hostaddr=127.0.0.2,::1 sslmode=verify-full": {"127.0.0.2 1 tls db.test", "::1 2 tls db.test"},
		"host=a.test,b.test port=1 hostaddr=,127.0.0.2 sslmode=prefer":             {"a.test 1 tls a.test", "a.test 1", "127.0.0.2 1 tls b.test", "127.0.0.2 1"},
		"host=/tmp port=1 hostaddr=127.0.0.2 sslmode=require":                      {"127.0.0.2 1 tls "},
		"postgres:///app?host=/tmp&port=1&hostaddr=127.0.0.2&sslmode=require":      {"127.0.0.2 1 tls "},
		"host=a.test port=1 hostaddr='' sslmode=disable":                           {"a.test 1"},
		"host=a.test hostaddr=127.0.0.2,127.0.0.3 sslmode=prefer":                  nil,
		"host=a.test,/tmp hostaddr=127.0.0.2 sslmode=require":                      nil,
		"host=a.test hostaddr=b.test":                                              nil,
	} {
		config, err := parseURL(text)
		if want == nil {
			require.ErrorContains(t, err, "hostaddr", text)
			continue
		}
		require.NoError(t, err, text)
		var got []string
		for i, way := range ways(&config.ConnConfig.Config) {
			got = append(got, fmt.Sprint(way.Host, " ", way.Port))
			if way.TLSConfig != nil {
				got[i] += " tls " + way.TLSConfig.ServerName
			}
		}
		require.Equal(t, want, got, text)
		require.NotContains(t, config.ConnConfig.RuntimeParams, "hostaddr")
	}
}

func TestURLBoundsTheVersionOfTLS(t *testing.T) {
	t.Parallel()
	config, err := parseURL("host=a.test,b.test sslmode=require ssl_min_protocol_version=TLSv1.3 ssl_max_protocol_version=TLSv1.3")
	require.NoError(t, err)
	for _, way := range ways(&config.ConnConfig.Config) {
		require.Equal(t, [2]uint16{tls.VersionTLS13, tls.VersionTLS13}, [2]uint16{way.TLSConfig.MinVersion, way.TLSConfig.MaxVersion})
	}
}

func TestRequirepeerChecksWhoseASocketIs(t *testing.T) {
	t.Parallel()
	me, err := user.Current()
	require.NoError(t, err)
	for network, address := range map[string]string{"unix": "@" + rand.Text(), "tcp": "127.0.0.1:0"} {
		listener, err := new(net.ListenConfig).Listen(t.Context(), network, address)
		require.NoError(t, err)
		defer listener.Close()
		for _, wanted := range []string{me.Username, "another"} {
			config, err := parseURL("host=a.test connect_timeout=60 requirepeer=" + wanted)
			require.NoError(t, err)
			require.NotContains(t, config.ConnConfig.RuntimeParams, "requirepeer")
			conn, err := config.ConnConfig.DialFunc(t.Context(), network, listener.Addr().String())
			if network == "unix" && wanted != me.Username {
				require.ErrorContains(t, err, "requirepeer")
				continue
			}
			require.NoError(t, err)
			require.NoError(t, conn.Close())
		}
	}
}
