package bucket

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/base/quickhttp"
	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

// A client that hears nothing sends its write again, and the network may deliver the attempts in any order. So the
// first to be committed stands, with its answer, and the others get that answer. See journal/repeated-writes.md.
//
// Some SDKs draw ids from a generator that a forked process, or a restored sandbox, has a copy of. So an id can come again with a new
// call. A first attempt that was signed after the committed one is such a call. Any other attempt may be a new call or the old one,
// so it gets the stored answer only if that is true of both: see checkTwin.

// Request names a write whose client gives all its attempts one id.
type Request struct {
	ID     string
	Key    string // of the one object that it writes, if there is one
	Repeat bool   // as in index.Attempt
	Signed string // when, by the client's clock, in a form that sorts
}

// Quote joins some texts into an ID, as %q does a list. Shards keep digests of those, so this must not change.
func Quote(texts ...string) string {
	id := append(make([]byte, 0, 256), '[')
	for _, text := range texts {
		id = append(appendQuoted(id, text), ' ')
	}
	return string(append(id[:max(len(id)-1, 1)], ']'))
}

// appendQuoted is strconv.AppendQuote, which is slow for plain text.
func appendQuoted(out []byte, text string) []byte {
	quoted := append(out, '"')
	for i := range len(text) {
		switch c := text[i]; {
		case c < ' ' || c > '~':
			return strconv.AppendQuote(out, text)
		case c == '"' || c == '\\':
			quoted = append(quoted, '\\')
		}
		quoted = append(quoted, text[i])
	}
	return append(quoted, '"')
}

// digest takes a string, or a list of them.
func (r Request) digest(body any) [sha256.Size]byte {
	text := append(appendQuoted(make([]byte, 0, 512), r.ID), ' ')
	if one, ok := body.(string); ok {
		return sha256.Sum256(appendQuoted(text, one))
	}
	return sha256.Sum256(fmt.Appendf(slices.Clone(text), "%q", body))
}

type requestKey struct{}

// WithRequest returns a context in which a write is applied once.
func WithRequest(ctx context.Context, request Request) context.Context {
	return context.WithValue(ctx, requestKey{}, request)
}

// answer is all that the reply to a write says. It is stored.
type answer struct {
	Refusal  *s3wire.Error         `cbor:"1,keyasint,omitempty"`
	Entry    *index.Entry          `cbor:"2,keyasint,omitempty"` // from summary
	Upload   string                `cbor:"3,keyasint,omitempty"`
	Refusals map[int]*s3wire.Error `cbor:"4,keyasint,omitempty"` // of some of a batch
	Signed   string                `cbor:"5,keyasint,omitempty"` // of the Request that was committed. Release 0.6.1 also used 6
}

// summary keeps what a reply says of the entry that was written.
func summary(entry *index.Entry) answer {
	brief := &index.Entry{Size: entry.Size, Modified: entry.Modified, ETag: entry.ETag}
	SetChecksum(brief, ChecksumOf(entry))
	return answer{Entry: brief}
}

// final returns the refusal in err, if no SDK would try again after it.
func final(err error) *s3wire.Error {
	if refusal, refused := errors.AsType[*s3wire.Error](err); refused && refusal.Status < http.StatusInternalServerError {
		return refusal
	}
	return nil
}

// update runs a write. If fn refuses it with one of S3's errors, it must have written nothing. Body
// tells apart requests that a faulty client gives one id, so that neither is taken for a repeat.
func (b *Bucket) update(ctx context.Context, view *branch.View, body any, fn func(index.Txn) (answer, error)) (a answer, err error) {
	run := func(txn index.Txn) (err error) {
		if a, err = fn(txn); err == nil && quickhttp.Abandoned(ctx) {
			return context.Canceled // while this node was paused, the client may have repeated the write elsewhere and gone on
		}
		return err
	}
	request, named := ctx.Value(requestKey{}).(Request)
	if !named {
		err = b.index.Update(ctx, view, index.WriteOptions{}, run)
		return a, err
	}
	id := request.digest(body)
	var twin bool
	attempt := index.Attempt{Request: [16]byte(id[:]), Repeat: request.Repeat, Follows: func(stored []byte) bool {
		var first answer
		twin = request.Repeat || codec.Unmarshal(stored, &first) != nil || first.Signed >= request.Signed
		return !twin
	}}
	stored, err := b.index.Once(ctx, view, attempt, func(txn index.Txn) ([]byte, error) {
		err := run(txn)
		if refusal := final(err); refusal != nil {
			a, err = answer{Refusal: refusal}, nil
		}
		a.Signed = request.Signed
		return codec.Marshal(a), err
	})
	var first answer
	if err == nil {
		err = codec.Unmarshal(stored, &first)
	}
	if first.Refusal != nil {
		return answer{}, first.Refusal
	}
	if err == nil && twin {
		etag, _ := body.(string)
		if first.Entry != nil {
			etag = first.Entry.ETag
		}
		err = b.checkTwin(ctx, view, request, etag, fn)
	}
	return first, err
}

var (
	errTwin = s3wire.OperationAborted.Withf("a request with this invocation id has been applied, and the object or its source has changed since; " +
		"nothing was written now, so send it again if it is a new one")
	errRehearsed = errors.New("the write was only rehearsed")
)

// checkTwin judges an attempt that cannot be told from one that has succeeded, and left an object with some ETag.
// It passes only if the objects are as the attempt asks, so that no write is ever acknowledged and not made.
func (b *Bucket) checkTwin(ctx context.Context, view *branch.View, request Request, etag string, fn func(index.Txn) (answer, error)) error {
	err := b.index.Update(ctx, view, index.WriteOptions{}, func(txn index.Txn) error {
		rehearsal := &rehearsal{Txn: txn}
		_, refusal := fn(rehearsal)
		now := txn.Get(index.Objects, request.Key).Entry
		overtaken := request.Key != "" && etag != "" && (now == nil || now.ETag != etag)
		// What refuses a retry, such as its condition, may be its own first attempt's work.
		refused := refusal != nil && (!request.Repeat || request.Key != "" && etag == "")
		if overtaken || refused || rehearsal.changes {
			return errTwin
		}
		return errRehearsed
	})
	if errors.Is(err, errRehearsed) {
		return nil
	}
	return err
}

type rehearsal struct {
	index.Txn
	changes bool
}

func (r *rehearsal) Put(space index.Space, key string, entry *index.Entry) {
	if now := r.Get(space, key).Entry; space == index.Objects && now != entry {
		r.changes = r.changes || now == nil || entry == nil || now.ETag != entry.ETag || !maps.Equal(now.Meta, entry.Meta)
	}
}

// RefuseCopy ends a Copy, or a PutPart from a source, that the source as it is now rules out. An
// earlier attempt may have succeeded, and then this one does too. Other errors than S3's it only returns.
func (b *Bucket) RefuseCopy(ctx context.Context, view *branch.View, refusal error) (*index.Entry, error) {
	if final(refusal) == nil || errors.Is(refusal, errTwin) || ctx.Value(requestKey{}) == nil {
		return nil, refusal
	}
	a, err := b.update(ctx, view, "", func(index.Txn) (answer, error) { return answer{}, refusal })
	return a.Entry, err
}

// MayBeDone reports whether a write that has been refused before its commit is a repeat, whose earlier attempt may have
// succeeded and so used up the room or the upload. Its body must then be read to the end, and Refuse has the last word.
func MayBeDone(ctx context.Context, refusal error) bool {
	request, _ := ctx.Value(requestKey{}).(Request)
	return request.Repeat && (errors.Is(refusal, branch.ErrLimit) || errors.Is(refusal, s3wire.NoSuchUpload))
}

// Refuse returns the answer of an earlier attempt at a write with some body, or else the refusal.
func (b *Bucket) Refuse(ctx context.Context, view *branch.View, body any, refusal error) error {
	_, err := b.update(ctx, view, body, func(index.Txn) (answer, error) { return answer{}, refusal })
	return err
}
