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
	switch authorization := req.field("Authorization"); {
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
		if len(name) >= 6 && strings.EqualFold(name[:6], "x-amz-") {
			r.Header[http.CanonicalHeaderKey(name)] = values
		}
	}
}

// signer holds what one request's signatures are made from. Each signature of
// a chunked body covers the one before it.
type signer struct {
	key                   *macKey
	time, scope, previous string
}

func newSigner(credential, at string, secrets Secrets) (signer, error) {
	accessKey, scope, _ := strings.Cut(credential, "/")
	day, rest, _ := strings.Cut(scope, "/")
	_, service, _ := strings.Cut(rest, "/")
	if len(day) != 8 || !strings.HasPrefix(at, day) || service != "s3/aws4_request" {
		return signer{}, AuthorizationMalformed.Withf("a credential reads KEY/DATE/REGION/s3/aws4_request, with the request's date")
	}
	secret, err := secrets(accessKey)
	return signer{key: signingKey(secret, scope), time: at, scope: scope}, err
}

type derivation struct {
	secret, scope string
	key           macKey
}

// derivations remembers signing keys by hash, since a key takes four times as long as a signature.
var (
	derivations    [1 << 14]atomic.Pointer[derivation]
	derivationSeed = maphash.MakeSeed()
)

func signingKey(secret, scope string) *macKey {
	slot := &derivations[maphash.String(derivationSeed, secret)%uint64(len(derivations))]
	if d := slot.Load(); d != nil && d.scope == scope && subtle.ConstantTimeCompare([]byte(d.secret), []byte(secret)) == 1 {
		return &d.key
	}
	key := []byte("AWS4" + secret)
	for step := range strings.SplitSeq(scope, "/") {
		h := hmac.New(sha256.New, key)
		h.Write([]byte(step))
		key = h.Sum(nil)
	}
	d := &derivation{secret, strings.Clone(scope), macKey(key)}
	if len(scope) < 128 {
		slot.Store(d)
	}
	return &d.key
}

type macKey [sha256.Size]byte

// sign returns the HMAC-SHA256 of a text, in hexadecimal. Package hmac would allocate six times for it.
func (k *macKey) sign(text string) (signature [2 * sha256.Size]byte) {
	padded := func(out []byte, pad byte) []byte {
		for i := range sha256.BlockSize {
			out = append(out, pad)
			if i < len(k) {
				out[i] ^= k[i]
			}
		}
		return out
	}
	message := append(padded(make([]byte, 0, 512), 0x36), text...)
	sum := sha256.Sum256(message)
	sum = sha256.Sum256(append(padded(message[:0], 0x5c), sum[:]...))
	hex.Encode(signature[:], sum[:])
	return signature
}

func hashHex(text []byte) string {
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:])
}

func (s *signer) check(signature, text string) error {
	if s.key == nil {
		return SignatureDoesNotMatch
	}
	if want := s.key.sign(text); !hmac.Equal([]byte(signature), want[:]) {
		return SignatureDoesNotMatch
	}
	s.previous = signature
	return nil
}

func (s *signer) stringToSign(kind, rest string) string {
	return algorithm + kind + "\n" + s.time + "\n" + s.scope + "\n" + rest
}

// signedTime is when a request says that it was signed.
type signedTime struct {
	stated, text string // the second in timeFormat
	at           time.Time
}

// lastSigned serves all the requests of one second.
var lastSigned atomic.Pointer[signedTime]

func (r *Request) signedAt() (*signedTime, error) {
	stated := r.field("X-Amz-Date")
	if last := lastSigned.Load(); last != nil && last.stated == stated {
		return last, nil
	}
	at, err := time.Parse(timeFormat, cmp.Or(stated, r.field("Date")))
	usual := err == nil && stated != ""
	if err != nil {
		at, err = http.ParseTime(r.field("Date"))
	}
	if err != nil {
		return nil, AccessDenied.Withf("a signed request needs a valid X-Amz-Date or Date header")
	}
	signed := &signedTime{strings.Clone(stated), at.Format(timeFormat), at}
	if usual {
		lastSigned.Store(signed)
	}
	return signed, nil
}

// field is Header.Get for a name that is canonical already.
func (r *Request) field(name string) string {
	if values := r.Header[name]; len(values) > 0 {
		return values[0]
	}
	return ""
}

func (r *Request) checkHeader(authorization string, secrets Secrets) error {
	list, ok := strings.CutPrefix(authorization, algorithm+" ")
	if !ok {
		return InvalidRequest.Withf("the authorization mechanism is not supported; use %s", algorithm)
	}
	var credential, signature, signedHeaders string
	for field := range strings.SplitSeq(list, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(field), "="); name {
		case "Credential":
			credential = value
		case "Signature":
			signature = value
		case "SignedHeaders":
			signedHeaders = value
		}
	}
	signed, err := r.signedAt()
	if err != nil {
		return err
	}
	if time.Since(signed.at).Abs() > maxSkew {
		return RequestTimeTooSkewed
	}
	payload := r.field(payloadHeader)
	if payload == "" && r.ContentLength != 0 {
		return InvalidRequest.Withf("a signed request with a body needs an x-amz-content-sha256 header")
	}
	r.signer, err = newSigner(credential, signed.text, secrets)
	if err != nil {
		return err
	}
	return r.checkSignature(signature, signedHeaders, cmp.Or(payload, emptyHash))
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
	signed := make([]string, 0, 16)
	for name := range strings.SplitSeq(signedHeaders, ";") {
		signed = append(signed, name)
	}
	if !slices.Contains(signed, "host") {
		return AuthorizationMalformed.Withf("the signed headers must include host")
	}
	for name := range r.Header {
		if strings.HasPrefix(name, "X-Amz-") && name != payloadHeader && !slices.ContainsFunc(signed, func(lower string) bool { return isLowerOf(lower, name) }) {
			return AccessDenied.Withf("the header %s is not signed", name)
		}
	}
	return r.signer.check(signature, r.stringToSign(signed, payload))
}

// isLowerOf reports whether the first is the second, a header's name, in lower case.
func isLowerOf(lower, name string) bool {
	if len(lower) != len(name) {
		return false
	}
	for i := range len(name) {
		c := name[i]
		if 'A' <= c && c <= 'Z' {
			c += 'a' - 'A'
		}
		if lower[i] != c {
			return false
		}
	}
	return true
}

func (r *Request) stringToSign(signed []string, payload string) string {
	text := make([]byte, 0, 1024)
	for _, line := range [...]string{r.Method, Escape(r.URL.Path), canonicalQuery(r.Query)} {
		text = append(append(text, line...), '\n')
	}
	for _, name := range signed {
		text = append(append(append(append(text, name...), ':'), r.canonicalHeader(name)...), '\n')
	}
	separator := byte('\n')
	for _, name := range signed {
		text, separator = append(append(text, separator), name...), ';'
	}
	return r.signer.stringToSign("", hashHex(append(append(text, '\n'), payload...)))
}

// Sign signs a request that has no x-amz headers, but not its body.
func Sign(r *http.Request, accessKey, secret, region string) {
	at := time.Now().UTC().Format(timeFormat)
	credential := accessKey + "/" + at[:8] + "/" + region + "/s3/aws4_request"
	r.Header["X-Amz-Date"], r.Header[payloadHeader] = []string{at}, []string{unsignedPayload}
	request, signed := Request{Request: r, Query: r.URL.Query()}, []string{"host", "x-amz-content-sha256", "x-amz-date"}
	request.signer, _ = newSigner(credential, at, func(string) (string, error) { return secret, nil })
	signature := request.signer.key.sign(request.stringToSign(signed, unsignedPayload))
	r.Header.Set("Authorization", algorithm+" Credential="+credential+",SignedHeaders="+strings.Join(signed, ";")+",Signature="+string(signature[:]))
}

func (r *Request) canonicalHeader(name string) string {
	switch name { // net/http takes these out of the header
	case "host":
		return r.Host
	case "transfer-encoding":
		return strings.Join(r.TransferEncoding, ",")
	}
	blank := func(c rune) bool { return c == ' ' || c == '\t' }
	value := strings.Join(r.values(name), ",")
	if strings.IndexByte(value, '\t') < 0 && !strings.Contains(value, "  ") && strings.Trim(value, " ") == value {
		return value
	}
	return strings.Join(strings.FieldsFunc(value, blank), " ")
}

// values is Header.Values, which allocates for a name in lower case.
func (r *Request) values(name string) []string {
	canonical, capital := append(make([]byte, 0, 64), name...), true
	for i, c := range canonical {
		switch {
		case 'a' <= c && c <= 'z' && capital:
			canonical[i] = c - ('a' - 'A')
		case ('a' > c || c > 'z') && ('0' > c || c > '9') && c != '-':
			return r.Header.Values(name)
		}
		capital = c == '-'
	}
	return r.Header[string(canonical)]
}

func canonicalQuery(query url.Values) string {
	if len(query) == 1 { // as SDKs send for most objects: only x-id
		for name, values := range query {
			if len(values) == 1 {
				return escapeAll(name) + "=" + escapeAll(values[0])
			}
		}
	}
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
func Escape(key string) string {
	for i := range len(key) {
		if c := key[i]; ('a' > c|0x20 || c|0x20 > 'z') && ('-' > c || c > '9') && c != '_' { // that range has the dot and the slash
			return strings.ReplaceAll(escapeAll(key), "%2F", "/")
		}
	}
	return key
}
