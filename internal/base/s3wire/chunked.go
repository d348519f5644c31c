package s3wire

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"net/http"
	"strconv"
	"strings"
)

const maxTrailerLines = 16

var emptyHash = hashHex(nil)

// chunked decodes an aws-chunked body:
//
//	SIZE[;chunk-signature=S] CRLF DATA CRLF ... 0[;chunk-signature=S] CRLF {TRAILER CRLF} CRLF
//
// It passes on a chunk's bytes before it has checked their signature, so
// nothing read from it counts until it has returned io.EOF.
type chunked struct {
	source  *bufio.Reader
	signer  *signer // nil if the chunks are not signed
	trailer http.Header

	left      int64
	signature string
	hash      hash.Hash
}

func (c *chunked) Read(p []byte) (int, error) {
	if c.left == 0 {
		if err := c.beginChunk(); err != nil {
			return 0, err
		}
	}
	n, err := c.source.Read(p[:min(int64(len(p)), c.left)])
	c.left -= int64(n)
	if c.signer != nil {
		c.hash.Write(p[:n])
	}
	if err == nil && c.left == 0 {
		err = c.endChunk()
	}
	return n, unexpected(err)
}

func unexpected(err error) error {
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (c *chunked) line() (string, error) {
	line, err := c.source.ReadSlice('\n')
	return strings.TrimRight(string(line), "\r\n"), err
}

// beginChunk returns io.EOF once it has read the last chunk and the trailer.
func (c *chunked) beginChunk() error {
	line, err := c.line()
	if err != nil {
		return unexpected(err)
	}
	sizeText, signature, _ := strings.Cut(line, ";chunk-signature=")
	size, err := strconv.ParseUint(sizeText, 16, 63)
	if err != nil {
		return IncompleteBody.Withf("an aws-chunked body has a malformed chunk size")
	}
	c.left, c.signature, c.hash = int64(size), signature, sha256.New()
	if size > 0 {
		return nil
	}
	if err := c.checkChunk(); err != nil {
		return err
	}
	return c.readTrailer()
}

func (c *chunked) endChunk() error {
	if line, err := c.line(); err != nil {
		return err
	} else if line != "" {
		return IncompleteBody.Withf("an aws-chunked body has a chunk longer than its size")
	}
	return c.checkChunk()
}

func (c *chunked) checkChunk() error {
	s := c.signer
	if s == nil {
		return nil
	}
	return s.check(c.signature, s.stringToSign("-PAYLOAD", s.previous+"\n"+emptyHash+"\n"+hex.EncodeToString(c.hash.Sum(nil))))
}

func (c *chunked) readTrailer() error {
	var signed []byte
	var signature string
	for range maxTrailerLines {
		line, err := c.line()
		if name, value, ok := strings.Cut(line, ":"); name == "x-amz-trailer-signature" {
			signature = strings.TrimSpace(value)
		} else if ok {
			c.trailer.Set(name, strings.TrimSpace(value))
			signed = append(signed, line+"\n"...)
		}
		if s := c.signer; err == io.EOF && s != nil && signed != nil {
			if err := s.check(signature, s.stringToSign("-TRAILER", s.previous+"\n"+hashHex(signed))); err != nil {
				return err
			}
		}
		if err != nil {
			return err
		}
	}
	return errors.New("the trailer is too long")
}
