package rowstore

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"net/url"
	"os"
	"os/user"
	"path"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/base/socket"
)

// parseURL reads a connection string as libpq does.
func parseURL(text string) (*pgxpool.Config, error) {
	config, err := pgxpool.ParseConfig(text)
	if err != nil {
		return nil, err
	}
	addresses := config.ConnConfig.RuntimeParams["hostaddr"]
	if addresses != "" {
		for address := range strings.SplitSeq(addresses, ",") {
			if _, err := netip.ParseAddr(address); err != nil && address != "" {
				return nil, fmt.Errorf("hostaddr: %w", err)
			}
		}
		if path.IsAbs(config.ConnConfig.Host) { // as when there is no host. pgx prepares no TLS for a socket.
			text = withOption(text, "host", addresses)
			if config, err = pgxpool.ParseConfig(text); err != nil {
				return nil, err
			}
		}
		if err := useAddresses(&config.ConnConfig.Config, strings.Split(addresses, ",")); err != nil {
			return nil, err
		}
	}
	delete(config.ConnConfig.RuntimeParams, "hostaddr")
	boundTLS(&config.ConnConfig.Config)
	requirePeer(&config.ConnConfig.Config)
	rereadPassword(&config.ConnConfig.Config, text)
	maps.DeleteFunc(config.ConnConfig.RuntimeParams, needless)
	return config, nil
}

// withOption appends an option whose value needs no quotes, in either syntax. It overrides an earlier one.
func withOption(text, name, value string) string {
	switch {
	case !strings.HasPrefix(text, "postgres://") && !strings.HasPrefix(text, "postgresql://"):
		return text + " " + name + "=" + value
	case strings.Contains(text, "?"):
		return text + "&" + name + "=" + url.QueryEscape(value)
	}
	return text + "?" + name + "=" + url.QueryEscape(value)
}

// ways returns what a connection tries in turn: each host, and each twice if TLS is optional.
func ways(config *pgconn.Config) []*pgconn.FallbackConfig {
	return append([]*pgconn.FallbackConfig{{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}}, config.Fallbacks...)
}

// useAddresses has each host reached at its address, unless that is empty. TLS still goes by the host's name.
func useAddresses(config *pgconn.Config, addresses []string) error {
	all, each := ways(config), 1
	if len(all) > 1 && (all[0].TLSConfig == nil) != (all[1].TLSConfig == nil) {
		each = 2
	}
	if len(all) != each*len(addresses) || slices.ContainsFunc(all, func(way *pgconn.FallbackConfig) bool { return path.IsAbs(way.Host) }) {
		return fmt.Errorf("hostaddr has %d values, and needs a host name for each", len(addresses))
	}
	for i, way := range all {
		way.Host = cmp.Or(addresses[i/each], way.Host)
	}
	config.Host = all[0].Host
	return nil
}

// boundTLS takes the options that choose among the versions of TLS that Go offers.
func boundTLS(config *pgconn.Config) {
	take := func(option string) uint16 {
		version := map[string]uint16{"tlsv1.2": tls.VersionTLS12, "tlsv1.3": tls.VersionTLS13}[strings.ToLower(config.RuntimeParams[option])]
		if version != 0 {
			delete(config.RuntimeParams, option)
		}
		return version
	}
	least, most := take("ssl_min_protocol_version"), take("ssl_max_protocol_version")
	for _, way := range ways(config) {
		if way.TLSConfig != nil {
			way.TLSConfig.MinVersion, way.TLSConfig.MaxVersion = least, most
		}
	}
}

// requirePeer takes the option that says whose a server must be. As in libpq, it applies only to Unix sockets.
func requirePeer(config *pgconn.Config) {
	wanted, given := config.RuntimeParams["requirepeer"]
	delete(config.RuntimeParams, "requirepeer")
	if !given {
		wanted = os.Getenv("PGREQUIREPEER")
	}
	if wanted == "" {
		return
	}
	dial := config.DialFunc
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if local, ok := conn.(*net.UnixConn); ok {
			if err := checkPeer(local, wanted); err != nil {
				_ = conn.Close()
				return nil, fmt.Errorf("requirepeer: %w", err)
			}
		}
		return conn, err
	}
}

func checkPeer(conn *net.UnixConn, wanted string) error {
	peer, err := socket.Peer(conn)
	if err != nil {
		return err
	}
	owner, err := user.LookupId(fmt.Sprint(peer.Uid))
	if err == nil && owner.Username != wanted {
		return fmt.Errorf("the server runs as %q, and not as %q", owner.Username, wanted)
	}
	return err
}

// needless reports whether an option of libpq's, which pgx lacks, changes neither where a connection leads nor how safe it is.
// The server refuses the others by name.
func needless(name, value string) bool {
	switch name {
	case "keepalives", "keepalives_idle", "keepalives_interval", "keepalives_count", "fallback_application_name", "sslcompression":
		return true
	case "gssencmode":
		return value == "disable" || value == "prefer"
	case "ssl_min_protocol_version": // Go's own least is 1.2
		return value == "TLSv1" || value == "TLSv1.1" || value == "TLSv1.2"
	}
	return false
}

// settle turns what pgx did not know in a database's URL into the settings of Tine's own connections.
func settle(params map[string]string) {
	for own := range settings { // the server ignores case, and would take whichever spelling came last
		maps.DeleteFunc(params, func(name, _ string) bool { return strings.EqualFold(name, own) })
	}
	maps.Copy(params, settings)
}
