package quickhttp

import (
	"bytes"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

const version = " HTTP/1.1\r"

// parse fills in the request from its line and headers, or reports that they are unusual. It changes only the case of names.
func (x *exchange) parse(head []byte) bool {
	if !canonicalize(head) {
		return false
	}
	line, fields, _ := strings.Cut(string(head), "\n")
	method, target, _ := strings.Cut(line, " ")
	target, usual := strings.CutSuffix(target, version)
	switch method {
	case http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete:
	default:
		return false
	}
	r := &x.request
	*r = http.Request{
		Method: method, URL: parseTarget(target), RequestURI: target, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: r.Header, Body: http.NoBody, RemoteAddr: x.conn.remote, TLS: x.conn.tls,
	}
	if !usual || r.URL == nil {
		return false
	}
	for fields != "\r\n" {
		line, fields, _ = strings.Cut(fields, "\r\n")
		name, value, _ := strings.Cut(line, ":")
		if !x.addField(name, strings.Trim(value, " \t")) {
			return false
		}
	}
	if r.ContentLength > 0 {
		r.Body = (*body)(x)
	}
	x.expects = x.expects && r.ContentLength > 0
	return r.Host != ""
}

// canonicalize checks that each line after the first is a header of printable text, and spells its name as http.Header does.
func canonicalize(head []byte) bool {
	_, rest, _ := bytes.Cut(head, []byte("\r\n"))
	for len(rest) > 2 {
		i, capital := 0, true
		for ; rest[i] != ':' || i == 0; i++ { // head ends with a newline
			switch c := rest[i]; {
			case 'a' <= c|0x20 && c|0x20 <= 'z' && capital:
				rest[i] = c &^ 0x20
			case 'a' <= c|0x20 && c|0x20 <= 'z':
				rest[i] = c | 0x20
			case c != '-' && (c < '0' || c > '9'):
				return false
			}
			capital = rest[i] == '-'
		}
		for rest[i] >= ' ' && rest[i] != 0x7f {
			i++
		}
		if rest[i] != '\r' || rest[i+1] != '\n' {
			return false
		}
		rest = rest[i+2:]
	}
	return string(rest) == "\r\n"
}

// parseTarget returns nil for an unusual one.
func parseTarget(target string) *url.URL {
	if !strings.HasPrefix(target, "/") {
		return nil
	}
	path, query, asks := strings.Cut(target, "?")
	simple := !asks || query != ""
	for i := range len(target) {
		c := target[i]
		if c <= ' ' || c >= 0x7f {
			return nil
		}
		unreserved := 'a' <= c|0x20 && c|0x20 <= 'z' || '-' <= c && c <= '9' || c == '_' // that range has the dot and the slash
		simple = simple && (unreserved || i >= len(path))
	}
	if simple {
		return &url.URL{Path: path, RawQuery: query}
	}
	parsed, _ := url.ParseRequestURI(target)
	return parsed
}

func (x *exchange) addField(name, value string) (usual bool) {
	r := &x.request
	switch name {
	case "Host":
		usual, r.Host = r.Host == "" && value != "" && httpguts.ValidHostHeader(value), value
		return usual
	case "Content-Length":
		length, err := strconv.ParseUint(value, 10, 63)
		usual, r.ContentLength = err == nil, int64(length)
	case "Connection":
		usual = strings.EqualFold(value, "keep-alive")
	case "Expect":
		x.expects = strings.EqualFold(value, "100-continue")
		usual = x.expects
	case "Transfer-Encoding", "Trailer", "Upgrade", "Pragma":
	default:
		usual = true
	}
	before := len(r.Header)
	x.values = append(x.values, value)
	r.Header[name] = x.values[len(x.values)-1 : len(x.values) : len(x.values)]
	return usual && len(r.Header) > before
}

// body is an exchange as its request's Body.
type body exchange

func (b *body) Close() error { return nil }

func (b *body) Read(p []byte) (n int, err error) {
	c := b.conn
	left := c.unread.Load()
	if left == 0 {
		return 0, io.EOF
	}
	if b.expects && !b.sent {
		(*exchange)(b).sendContinue()
	}
	p = p[:min(int64(len(p)), left)]
	if len(c.buffered) > 0 || len(p) == 0 {
		n = copy(p, c.buffered)
		c.buffered = c.buffered[n:]
	} else {
		n, err = c.readMore(p)
	}
	c.unread.Store(left - int64(n))
	switch {
	case int64(n) == left:
		return n, io.EOF
	case err == io.EOF:
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		b.closes = true
		c.cancel()
	}
	return n, err
}
