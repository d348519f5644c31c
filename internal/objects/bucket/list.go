package bucket

import (
	"context"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

// past sorts after every key that starts with prefix: no UTF-8 holds the byte 0xff.
func past(prefix string) string { return prefix + "\xff" }

// Query asks for one page of a listing.
type Query struct {
	Prefix    string
	Delimiter string
	After     string // a key or a common prefix
	Limit     int
	Within    string // keys without this prefix are as if they did not exist
}

// Page is a run of keys and common prefixes.
type Page struct {
	Records   []index.Record
	Prefixes  []string
	Last      string // the greatest of either
	Truncated bool
}

// group returns the common prefix that stands for key, or "".
func (q Query) group(key string) string {
	rest, ok := strings.CutPrefix(key, q.Prefix)
	at := strings.Index(rest, q.Delimiter)
	if !ok || q.Delimiter == "" || at < 0 {
		return ""
	}
	return key[:len(q.Prefix)+at+len(q.Delimiter)]
}

// List returns a page of the branch's objects, all from one instant.
func (b *Bucket) List(ctx context.Context, view *branch.View, q Query) (page Page, err error) {
	err = b.index.Read(ctx, view, func(r index.Reader) error {
		page = q.page(r, index.Objects, q.After+"\x00", 0)
		return nil
	})
	return page, err
}

// page lists records from a key on. Their keys end in suffix bytes that are no
// part of their names. It seeks past each common prefix, so a page costs the
// same however many keys lie under them.
func (q Query) page(r index.Reader, space index.Space, from string, suffix int) (page Page) {
	from = max(from, q.Prefix)
	if group := q.group(q.After); group != "" {
		from = past(group)
	}
	for more := q.Limit > 0; more; {
		more = false
		for record := range r.Scan(space, max(from, q.Within), min(past(q.Prefix), past(q.Within))) {
			page.Truncated = len(page.Records)+len(page.Prefixes) == q.Limit
			if page.Truncated {
				break
			}
			if group := q.group(record.Key[:len(record.Key)-suffix]); group != "" {
				page.Prefixes, page.Last = append(page.Prefixes, group), group
				from, more = past(group), true
				break
			}
			page.Records, page.Last = append(page.Records, record), record.Key
		}
	}
	return page
}
