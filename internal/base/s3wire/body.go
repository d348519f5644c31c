package s3wire

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
)

// MaxBody is the most that one request can upload.
const MaxBody = 5 << 30

// Body is a request's contents, without any aws-chunked encoding. It returns
// io.EOF only if they have the length, signatures and hashes that the request
// states. Every other error is an *Error.
type Body struct {
	Size int64 // -1 if the request does not say

	source  io.Reader
	read    int64
	hashes  []hash.Hash
	checks  []func() error
	trailer http.Header
	err     error
}

// OpenBody returns the request's contents. It reads nothing.
func (r *Request) OpenBody() (*Body, error) {
	b := &Body{Size: r.ContentLength, source: r.Body, hashes: make([]hash.Hash, 0, 3)}
	switch payload := cmp.Or(r.Header.Get(payloadHeader), unsignedPayload); payload {
	case unsignedPayload:
	case "STREAMING-UNSIGNED-PAYLOAD-TRAILER":
		b.unchunk(r, nil)
	case "STREAMING-" + algorithm + "-PAYLOAD", "STREAMING-" + algorithm + "-PAYLOAD-TRAILER":
		b.unchunk(r, &r.signer)
	default:
		want, err := hex.DecodeString(payload)
		if err != nil || len(want) != sha256.Size {
			return nil, InvalidArgument.Withf("x-amz-content-sha256 is not a SHA-256 in hexadecimal, or a supported kind of payload")
		}
		b.expect(sha256.New(), want, ContentSHA256Mismatch)
	}
	if b.Size > MaxBody {
		return nil, EntityTooLarge
	}
	return b, nil
}

func (b *Body) unchunk(r *Request, s *signer) {
	size, err := strconv.ParseUint(r.Header.Get("X-Amz-Decoded-Content-Length"), 10, 63)
	b.Size = int64(size)
	if err != nil {
		b.Size = -1
	}
	b.trailer = http.Header{}
	b.source = &chunked{source: bufio.NewReader(r.Body), signer: s, trailer: b.trailer}
}

func (b *Body) expect(h hash.Hash, want []byte, mismatch *Error) {
	b.hashes = append(b.hashes, h)
	if want == nil {
		return
	}
	b.checks = append(b.checks, func() error {
		if !bytes.Equal(h.Sum(nil), want) {
			return mismatch
		}
		return nil
	})
}

var errWrongMD5 = BadDigest.Withf("Content-MD5 does not match the contents")

// MD5 returns the hash of what is read from now on, and holds it to Content-MD5.
func (b *Body) MD5(header http.Header) (hash.Hash, error) {
	var want []byte
	if values := header.Values("Content-Md5"); values != nil {
		var err error
		want, err = base64.StdEncoding.DecodeString(values[0])
		if err != nil || len(want) != md5.Size {
			return nil, InvalidDigest
		}
	}
	h := md5.New()
	b.expect(h, want, errWrongMD5)
	return h, nil
}

// Checksum is like MD5, for the checksum in the request's header or trailer.
// If there is none it uses the fallback algorithm, which may be nil.
func (b *Body) Checksum(header http.Header, fallback *Algorithm) (*Algorithm, hash.Hash, error) {
	a, want, err := HeaderChecksum(header)
	trailing := header.Get("X-Amz-Trailer")
	if err == nil && trailing != "" {
		a, err = FindAlgorithm(strings.TrimPrefix(strings.ToLower(trailing), ChecksumPrefix))
	}
	if err != nil || cmp.Or(a, fallback) == nil {
		return nil, nil, err
	}
	h := cmp.Or(a, fallback).New()
	b.hashes = append(b.hashes, h)
	if a == nil {
		return fallback, h, nil
	}
	b.checks = append(b.checks, func() error {
		if trailing != "" {
			want = b.trailer.Get(trailing)
		}
		if want != Encode(h) {
			return BadDigest.Withf("%s is missing, or does not match the contents", a.Header())
		}
		return nil
	})
	return a, h, nil
}

func (b *Body) Read(p []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	n, err := b.source.Read(p)
	for _, h := range b.hashes {
		h.Write(p[:n])
	}
	b.read += int64(n)
	b.err = b.judge(err)
	return n, b.err
}

func (b *Body) judge(err error) error {
	switch {
	case b.read > MaxBody:
		return EntityTooLarge
	case b.Size >= 0 && (b.read > b.Size || err == io.EOF && b.read < b.Size):
		return IncompleteBody
	case err == nil || err != io.EOF && errors.As(err, new(*Error)):
		return err
	case errors.Is(err, os.ErrDeadlineExceeded):
		return RequestTimeout
	case err != io.EOF:
		return IncompleteBody.Withf("%s: %v", IncompleteBody.Message, err)
	}
	for _, check := range b.checks {
		if err := check(); err != nil {
			return err
		}
	}
	return io.EOF
}
