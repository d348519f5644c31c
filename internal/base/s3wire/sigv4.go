package s3wire

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"hash/maphash"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	algorithm       = "AWS4-HMAC-SHA256"
	timeFormat      = "20060102T150405Z"
	unsignedPayload = "UNSIGNED-PAYLOAD"
	payloadHeader   = "X-Amz-Content-Sha256"
	maxSkew         = 15 * time.Minute
	maxPresigned    = 7 * 24 * time.Hour
)

var errExpired = AccessDenied.Withf("Request has expired")

// Secrets returns the secret key that goes with an access key id.
type Secrets func(accessKey string) (string, error)

// Request is an HTTP request whose signature has been checked. Its Header
// includes those that a presigned URL carries in its query.
type Request struct {
	*http.Request
	Query  url.Values
	signer signer
}

// Authenticate checks a request's signature, which is SigV4 in the
// Authorization header, or SigV4 or SigV2 in the query of a presigned URL.
// The body's own signatures and hashes are checked as it is read.
func Authenticate(r *http.Request, secrets Secrets) (*Request, error) {
	query, err := url.ParseQuery(strings.ReplaceAll(r.URL.RawQuery, ";", "%3B"))
	if err != nil {
		return nil, InvalidArgument.Withf("the query is malformed: %v", err)
	}
	req := &Request{Request: r, Query: query}
	switch authorization := r.Header.Get("Authorization"); {
	case authorization != "":
		err = req.checkHeader(authorization, secrets)
		req.hoist()
	case query.Has("X-Amz-Algorithm"):
		err = req.checkPresigned(secrets)
		req.hoist()
	case query.Has("AWSAccessKeyId"):
		req.hoist()
		err = req.checkPresignedV2(secrets)
	default:
		err = AccessDenied.Withf("the request is not signed")
	}
	return req, err
}

func (r *Request) hoist() {
	for name, values := range r.Query {
		if strings.HasPrefix(strings.ToLower(name), "x-amz-") {
			r.Header[http.CanonicalHeaderKey(name)] = values
		}
	}
}

// signer holds what one request's signatures are made from. Each signature of
// a chunked body covers the one before it.
type signer struct {
	key                   []byte
	time, scope, previous string
}

func newSigner(credential, at string, secrets Secrets) (signer, error) {
	accessKey, scope, _ := strings.Cut(credential, "/")
	steps := strings.Split(scope, "/")
	if len(steps) != 4 || len(steps[0]) != 8 || !strings.HasPrefix(at, steps[0]) || steps[2] != "s3" || steps[3] != "aws4_request" {
		return signer{}, AuthorizationMalformed.Withf("a credential reads KEY/DATE/REGION/s3/aws4_request, with the request's date")
	}
	secret, err := secrets(accessKey)
	return signer{key: signingKey(secret, scope), time: at, scope: scope}, err
}

type derivation struct {
	secret, scope string
	key           []byte
}

// derivations remembers signing keys by hash, since a key takes four times as long as a signature.
var (
	derivations    [1 << 14]atomic.Pointer[derivation]
	derivationSeed = maphash.MakeSeed()
)

func signingKey(secret, scope string) []byte {
	slot := &derivations[maphash.String(derivationSeed, secret)%uint64(len(derivations))]
	if d := slot.Load(); d != nil && d.scope == scope && subtle.ConstantTimeCompare([]byte(d.secret), []byte(secret)) == 1 {
		return d.key
	}
	key := []byte("AWS4" + secret)
	for step := range strings.SplitSeq(scope, "/") {
		key = mac(key, step)
	}
	if len(scope) < 128 {
		slot.Store(&derivation{secret, strings.Clone(scope), key})
	}
	return key
}

func mac(key []byte, text string) []byte {
	h := hmac.New(sha256.New, key)
	h.Write([]byte(text))
	return h.Sum(nil)
}

func hashHex(text []byte) string {
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:])
}

func (s *signer) check(signature, text string) error {
	if s.key == nil || !hmac.Equal([]byte(signature), hex.AppendEncode(nil, mac(s.key, text))) {
		return SignatureDoesNotMatch
	}
	s.previous = signature
	return nil
}

func (s *signer) stringToSign(kind, rest string) string {
	return algorithm + kind + "\n" + s.time + "\n" + s.scope + "\n" + rest
}

func (r *Request) checkHeader(authorization string, secrets Secrets) error {
	list, ok := strings.CutPrefix(authorization, algorithm+" ")
	if !ok {
		return InvalidRequest.Withf("the authorization mechanism is not supported; use %s", algorithm)
	}
	fields := map[string]string{}
	for field := range strings.SplitSeq(list, ",") {
		name, value, _ := strings.Cut(strings.TrimSpace(field), "=")
		fields[name] = value
	}
	at, err := time.Parse(timeFormat, cmp.Or(r.Header.Get("X-Amz-Date"), r.Header.Get("Date")))
	if err != nil {
		at, err = http.ParseTime(r.Header.Get("Date"))
		if err != nil {
			return AccessDenied.Withf("a signed request needs a valid X-Amz-Date or Date header")
		}
	}
	if time.Since(at).Abs() > maxSkew {
		return RequestTimeTooSkewed
	}
	payload := r.Header.Get(payloadHeader)
	if payload == "" && r.ContentLength != 0 {
		return InvalidRequest.Withf("a signed request with a body needs an x-amz-content-sha256 header")
	}
	r.signer, err = newSigner(fields["Credential"], at.Format(timeFormat), secrets)
	if err != nil {
		return err
	}
	return r.checkSignature(fields["Signature"], fields["SignedHeaders"], cmp.Or(payload, emptyHash))
}

func (r *Request) checkPresigned(secrets Secrets) error {
	at, timeErr := time.Parse(timeFormat, r.Query.Get("X-Amz-Date"))
	seconds, err := strconv.ParseUint(r.Query.Get("X-Amz-Expires"), 10, 32)
	life := time.Duration(seconds) * time.Second
	switch {
	case timeErr != nil || err != nil || life > maxPresigned || r.Query.Get("X-Amz-Algorithm") != algorithm:
		return &Error{400, "AuthorizationQueryParametersError", "a presigned URL needs " + algorithm + ", a date, and a life of a week at most"}
	case time.Since(at) > life:
		return errExpired
	case time.Until(at) > maxSkew:
		return AccessDenied.Withf("Request is not valid yet")
	}
	r.signer, err = newSigner(r.Query.Get("X-Amz-Credential"), at.Format(timeFormat), secrets)
	if err != nil {
		return err
	}
	signature := r.Query.Get("X-Amz-Signature")
	r.Query.Del("X-Amz-Signature")
	payload := cmp.Or(r.Query.Get(payloadHeader), r.Header.Get(payloadHeader), unsignedPayload)
	return r.checkSignature(signature, r.Query.Get("X-Amz-SignedHeaders"), payload)
}

func (r *Request) checkSignature(signature, signedHeaders, payload string) error {
	signed := strings.Split(signedHeaders, ";")
	if !slices.Contains(signed, "host") {
		return AuthorizationMalformed.Withf("the signed headers must include host")
	}
	for name := range r.Header {
		if strings.HasPrefix(name, "X-Amz-") && name != payloadHeader && !slices.Contains(signed, strings.ToLower(name)) {
			return AccessDenied.Withf("the header %s is not signed", name)
		}
	}
	return r.signer.check(signature, r.stringToSign(signed, payload))
}

func (r *Request) stringToSign(signed []string, payload string) string {
	text := append(make([]byte, 0, 1024), r.Method+"\n"+Escape(r.URL.Path)+"\n"+canonicalQuery(r.Query)+"\n"...)
	for _, name := range signed {
		text = append(append(append(append(text, name...), ':'), r.canonicalHeader(name)...), '\n')
	}
	text = append(text, "\n"+strings.Join(signed, ";")+"\n"+payload...)
	return r.signer.stringToSign("", hashHex(text))
}

// Sign signs a request that has no x-amz headers, but not its body.
func Sign(r *http.Request, accessKey, secret, region string) {
	at := time.Now().UTC().Format(timeFormat)
	credential := accessKey + "/" + at[:8] + "/" + region + "/s3/aws4_request"
	r.Header["X-Amz-Date"], r.Header[payloadHeader] = []string{at}, []string{unsignedPayload}
	request, signed := Request{Request: r, Query: r.URL.Query()}, []string{"host", "x-amz-content-sha256", "x-amz-date"}
	request.signer, _ = newSigner(credential, at, func(string) (string, error) { return secret, nil })
	signature := hex.EncodeToString(mac(request.signer.key, request.stringToSign(signed, unsignedPayload)))
	r.Header.Set("Authorization", algorithm+" Credential="+credential+",SignedHeaders="+strings.Join(signed, ";")+",Signature="+signature)
}

func (r *Request) canonicalHeader(name string) string {
	switch name { // net/http takes these out of the header
	case "host":
		return r.Host
	case "transfer-encoding":
		return strings.Join(r.TransferEncoding, ",")
	}
	blank := func(c rune) bool { return c == ' ' || c == '\t' }
	value := strings.Join(r.Header.Values(name), ",")
	if !strings.ContainsAny(value, " \t") {
		return value
	}
	return strings.Join(strings.FieldsFunc(value, blank), " ")
}

func canonicalQuery(query url.Values) string {
	var pairs []string
	byEscape := func(a, b string) int { return strings.Compare(escapeAll(a), escapeAll(b)) }
	for _, name := range slices.SortedFunc(maps.Keys(query), byEscape) {
		for _, value := range slices.SortedFunc(slices.Values(query[name]), byEscape) {
			pairs = append(pairs, escapeAll(name)+"="+escapeAll(value))
		}
	}
	return strings.Join(pairs, "&")
}

func escapeAll(text string) string { return strings.ReplaceAll(url.QueryEscape(text), "+", "%20") }

// Escape percent-encodes all of a key but its slashes and unreserved characters.
func Escape(key string) string { return strings.ReplaceAll(escapeAll(key), "%2F", "/") }
