package sqldoor

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"strings"
)

const scramMechanism = "SCRAM-SHA-256"

// scram is the server's half of one SCRAM-SHA-256 exchange (RFC 5802).
//
// It announces a single iteration. Iterations slow the guessing of weak
// passwords, and branch secrets are random keys, so more would only add a
// millisecond of CPU to both ends of every connection.
type scram struct {
	header     string // the client's GS2 header
	nonce      string
	salt       []byte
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
	s.salt = []byte(rand.Text()[:16])
	reply := s.nonce + ",s=" + base64.StdEncoding.EncodeToString(s.salt) + ",i=1"
	s.transcript = first[len(s.header):] + "," + reply
	return reply, true
}

// verify checks the client's proof of secret, and returns the server's own.
func (s *scram) verify(final, secret string) (string, bool) {
	signed, encoded, _ := strings.Cut(final, ",p=")
	proof, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || signed != "c="+base64.StdEncoding.EncodeToString([]byte(s.header))+","+s.nonce {
		return "", false
	}
	transcript := s.transcript + "," + signed
	salted := mac([]byte(secret), string(s.salt)+"\x00\x00\x00\x01") // PBKDF2 with one iteration
	clientKey := mac(salted, "Client Key")
	storedKey := sha256.Sum256(clientKey)
	want := mac(storedKey[:], transcript)
	for i := range want {
		want[i] ^= clientKey[i]
	}
	if !hmac.Equal(proof, want) {
		return "", false
	}
	return "v=" + base64.StdEncoding.EncodeToString(mac(mac(salted, "Server Key"), transcript)), true
}

func mac(key []byte, text string) []byte {
	h := hmac.New(sha256.New, key)
	h.Write([]byte(text))
	return h.Sum(nil)
}
