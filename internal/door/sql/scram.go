package sqldoor

import (
	"context"
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"strconv"
	"strings"

	"github.com/maypok86/otter/v2"
)

const (
	scramMechanism = "SCRAM-SHA-256"
	// Branch secrets are random keys, which iterations make no harder to guess.
	// This is the fewest that lib/pq and JDBC accept.
	scramIterations = 4096
)

// scramKeys are what the iterations yield for one secret and salt.
type scramKeys struct{ client, server []byte }

// keyring spares the door the iterations at all logins to a branch but the
// first. That takes a salt that stays the same, as a role's does in PostgreSQL.
type keyring struct {
	pepper []byte
	keys   *otter.Cache[string, scramKeys] // by user and secret
}

func newKeyring() keyring {
	return keyring{[]byte(rand.Text()), otter.Must(&otter.Options[string, scramKeys]{MaximumSize: 1 << 16})}
}

func (k keyring) salt(user string) []byte { return mac(k.pepper, user)[:16] }

func (k keyring) keysOf(ctx context.Context, user, secret string) (scramKeys, error) {
	derive := func(context.Context, string) (scramKeys, error) {
		salted, err := pbkdf2.Key(sha256.New, secret, k.salt(user), scramIterations, sha256.Size)
		return scramKeys{mac(salted, "Client Key"), mac(salted, "Server Key")}, err
	}
	return k.keys.Get(ctx, user+"\x00"+secret, otter.LoaderFunc[string, scramKeys](derive))
}

// scram is the server's half of one SCRAM-SHA-256 exchange (RFC 5802).
type scram struct {
	salt       []byte
	header     string // the client's GS2 header
	nonce      string
	transcript string
}

// challenge answers the client's first message.
func (s *scram) challenge(first string) (string, bool) {
	parts := strings.Split(first, ",")
	if len(parts) < 4 || parts[0] != "n" && parts[0] != "y" || parts[1] != "" || !strings.HasPrefix(parts[3], "r=") {
		return "", false
	}
	s.header = parts[0] + ",,"
	s.nonce = parts[3] + rand.Text()
	reply := s.nonce + ",s=" + base64.StdEncoding.EncodeToString(s.salt) + ",i=" + strconv.Itoa(scramIterations)
	s.transcript = first[len(s.header):] + "," + reply
	return reply, true
}

// verify checks the client's proof, and returns the server's own.
func (s *scram) verify(final string, keys scramKeys) (string, bool) {
	signed, encoded, _ := strings.Cut(final, ",p=")
	proof, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || signed != "c="+base64.StdEncoding.EncodeToString([]byte(s.header))+","+s.nonce {
		return "", false
	}
	transcript := s.transcript + "," + signed
	storedKey := sha256.Sum256(keys.client)
	want := mac(storedKey[:], transcript)
	for i := range want {
		want[i] ^= keys.client[i]
	}
	if !hmac.Equal(proof, want) {
		return "", false
	}
	return "v=" + base64.StdEncoding.EncodeToString(mac(keys.server, transcript)), true
}

func mac(key []byte, text string) []byte {
	h := hmac.New(sha256.New, key)
	h.Write([]byte(text))
	return h.Sum(nil)
}
