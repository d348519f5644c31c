package rpc

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/branch"
)

// Protocol is the first bytes that each end sends, inside TLS if that is used. It ends in the release's number,
// so that two releases never mix: the earlier would drop the fields that it does not know, such as a write's contents.
// Commit 036ca80f, which preceded 0.7.0 under that number, sends "tinerpc7".
const Protocol = "tineRPC7"

const (
	nonceSize        = 24
	handshakeTimeout = 5 * time.Second
)

// Security says how the two ends of a connection trust each other.
type Security struct {
	// Token is a secret that each end proves it holds, without sending it. With
	// TLS the proof is bound to the session, so it cannot be relayed.
	Token string
	// TLS encrypts the connection; nil means plain TCP. A client with no
	// ServerName checks the certificate against the host that it dialed.
	TLS *tls.Config
}

var errToken = branch.ErrDenied.Withf("the two ends hold different tokens; give both the same one")

func (s Security) connect(conn net.Conn, addr string) (net.Conn, error) {
	if s.TLS != nil {
		config := s.TLS.Clone()
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(addr)
		}
		conn = tls.Client(conn, config)
	}
	ours, theirs, binding, err := greet(conn)
	if err != nil {
		return nil, err
	}
	transcript := slices.Concat(ours, theirs, binding)
	if _, err := conn.Write(s.proof("client", transcript)); err != nil {
		return nil, err
	}
	if err := s.verify(conn, "server", transcript); err != nil {
		return nil, err
	}
	return conn, conn.SetDeadline(time.Time{})
}

// accept gives its proof last, so that a stranger gets nothing to guess against.
func (s Security) accept(conn net.Conn) (net.Conn, error) {
	if s.TLS != nil {
		conn = tls.Server(conn, s.TLS)
	}
	ours, theirs, binding, err := greet(conn)
	if err != nil {
		return nil, err
	}
	transcript := slices.Concat(theirs, ours, binding)
	if err := s.verify(conn, "client", transcript); err != nil {
		_, _ = conn.Write(make([]byte, sha256.Size))
		return nil, err
	}
	if _, err := conn.Write(s.proof("server", transcript)); err != nil {
		return nil, err
	}
	return conn, conn.SetDeadline(time.Time{})
}

// greet swaps protocol versions and nonces, and returns them with a value that
// only the two ends of this TLS session know.
func greet(conn net.Conn) (ours, theirs, binding []byte, err error) {
	ours = append([]byte(Protocol), make([]byte, nonceSize)...)
	_, _ = rand.Read(ours[len(Protocol):])
	theirs = make([]byte, len(ours))
	if err = conn.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, nil, nil, err
	}
	if _, err = conn.Write(ours); err != nil {
		return nil, nil, nil, err
	}
	if _, err = io.ReadFull(conn, theirs); err != nil {
		return nil, nil, nil, err
	}
	if string(theirs[:len(Protocol)]) != Protocol {
		return nil, nil, nil, branch.ErrUnsupported.Withf("the peer does not speak %s; check the port, that both ends run one release, and that both use TLS or neither", Protocol)
	}
	if secure, ok := conn.(*tls.Conn); ok {
		state := secure.ConnectionState()
		binding, err = state.ExportKeyingMaterial("EXPERIMENTAL "+Protocol, nil, sha256.Size)
	}
	return ours, theirs, binding, err
}

func (s Security) proof(role string, transcript []byte) []byte {
	mac := hmac.New(sha256.New, []byte(s.Token))
	mac.Write(append([]byte(role), transcript...))
	return mac.Sum(nil)
}

func (s Security) verify(conn net.Conn, role string, transcript []byte) error {
	proof := make([]byte, sha256.Size)
	if _, err := io.ReadFull(conn, proof); err != nil {
		return err
	}
	if !hmac.Equal(proof, s.proof(role, transcript)) {
		return errToken
	}
	return nil
}
