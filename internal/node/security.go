package node

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/netip"
	"os"

	"github.com/tinedb/tine/internal/branch"
)

// TLS names the files that secure all of a node's listeners.
type TLS struct {
	Cert string `toml:"cert"` // PEM, with any intermediates, for the advertised host
	Key  string `toml:"key"`
	CA   string `toml:"ca"` // that signed the other nodes' certificates; default: the system's roots
}

// minExposedToken keeps a guessable admin token off the network.
const minExposedToken = 16

// checkExposure refuses a listener beyond loopback that nothing protects, or that nobody could find.
func (c Config) checkExposure() error {
	for _, address := range []string{c.Listen.Peer, c.Listen.Control, c.Listen.SQL, c.Listen.S3, c.Listen.File} {
		host, _, err := net.SplitHostPort(address)
		ip, _ := netip.ParseAddr(host)
		switch {
		case err != nil:
			return branch.ErrInvalid.Withf("cannot listen on %q: give HOST:PORT", address)
		case ip.IsLoopback() || host == "localhost":
		case c.TLS.Cert == "" && !c.Insecure:
			return branch.ErrInvalid.Withf("%s is beyond loopback, so the node needs TLS: set --tls-cert and --tls-key, or --insecure on a network that you trust", address)
		case len(c.Token) < minExposedToken && !c.Insecure:
			return branch.ErrInvalid.Withf("%s is beyond loopback, so the admin token needs at least %d characters; try 'openssl rand -hex 24'", address, minExposedToken)
		case (host == "" || ip.IsUnspecified()) && c.Advertise == "":
			return branch.ErrInvalid.Withf("%s names no host that others can reach; set --advertise to this machine's name", address)
		}
	}
	return nil
}

// load returns nil if there is no TLS. The one config serves the node's listeners and its calls to other nodes.
func (t TLS) load(advertised string) (*tls.Config, error) {
	if t == (TLS{}) {
		return nil, nil
	}
	if t.Cert == "" || t.Key == "" {
		return nil, branch.ErrInvalid.Withf("TLS needs both a certificate and its key")
	}
	pair, err := tls.LoadX509KeyPair(t.Cert, t.Key)
	if err != nil {
		return nil, branch.ErrInvalid.Withf("cannot load the certificate %s and the key %s: %v", t.Cert, t.Key, err)
	}
	if err := pair.Leaf.VerifyHostname(advertised); err != nil {
		return nil, branch.ErrInvalid.Withf("%s does not cover %s, where clients and nodes will look for this node: %v; reissue it, or set --advertise", t.Cert, advertised, err)
	}
	config := &tls.Config{Certificates: []tls.Certificate{pair}, MinVersion: tls.VersionTLS12}
	if t.CA != "" {
		pem, err := os.ReadFile(t.CA)
		if err != nil {
			return nil, err
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(pem) {
			return nil, branch.ErrInvalid.Withf("%s holds no PEM certificate", t.CA)
		}
	}
	return config, nil
}
