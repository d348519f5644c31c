package s3

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/objects/bucket"
)

func etag(entry *index.Entry) string { return `"` + entry.ETag + `"` }

func modified(entry *index.Entry) time.Time {
	return time.Unix(0, entry.Modified).Truncate(time.Second).UTC()
}

// matches reports whether a list of ETags, quoted or not, names the object.
func matches(list string, entry *index.Entry) bool {
	for tag := range strings.SplitSeq(list, ",") {
		tag = strings.Trim(strings.TrimPrefix(strings.TrimSpace(tag), "W/"), `"`)
		if tag == "*" || tag == entry.ETag {
			return true
		}
	}
	return false
}

// checkRead applies the conditional headers whose names have a prefix. An ETag
// outranks a date, as in RFC 9110.
func (c *call) checkRead(prefix string, entry *index.Entry) error {
	since := func(name string) (changed, asked bool) {
		text := c.Header.Get(prefix + name)
		if text == "" {
			return false, false
		}
		at, err := http.ParseTime(text)
		return modified(entry).After(at), err == nil
	}
	if list := c.Header.Get(prefix + "If-Match"); list != "" {
		if !matches(list, entry) {
			return s3wire.PreconditionFailed
		}
	} else if changed, asked := since("If-Unmodified-Since"); asked && changed {
		return s3wire.PreconditionFailed
	}
	if list := c.Header.Get(prefix + "If-None-Match"); list != "" {
		if matches(list, entry) {
			return s3wire.NotModified
		}
	} else if changed, asked := since("If-Modified-Since"); asked && !changed {
		return s3wire.NotModified
	}
	return nil
}

// ifMatch returns the condition that an object exists and has one of the ETags.
func ifMatch(list string) bucket.Condition {
	if list == "" {
		return nil
	}
	return func(current *index.Entry) error {
		if current == nil {
			return s3wire.NoSuchKey
		} else if !matches(list, current) {
			return s3wire.PreconditionFailed
		}
		return nil
	}
}

// deleteCondition is ifMatch, and that the object, if there is one, has a size and a time. Each may be empty.
func deleteCondition(list, size, date string) (bucket.Condition, error) {
	match := ifMatch(list)
	if size == "" && date == "" {
		return match, nil
	}
	length, sizeErr := strconv.ParseInt(size, 10, 64)
	at, timeErr := http.ParseTime(date)
	if size != "" && sizeErr != nil || date != "" && timeErr != nil {
		return nil, s3wire.InvalidArgument.Withf("a condition's size must be a whole number, and its time an HTTP date")
	}
	return func(current *index.Entry) error {
		switch {
		case current != nil && (size != "" && current.Size != length || date != "" && !modified(current).Equal(at)):
			return s3wire.PreconditionFailed
		case match != nil:
			return match(current)
		}
		return nil
	}, nil
}

func ifAbsent(current *index.Entry) error {
	if current != nil {
		return s3wire.PreconditionFailed
	}
	return nil
}

func (c *call) writeCondition() (bucket.Condition, error) {
	match, noneMatch := c.Header.Get("If-Match"), c.Header.Get("If-None-Match")
	switch {
	case noneMatch == "":
		return ifMatch(match), nil
	case noneMatch == "*" && match == "":
		return ifAbsent, nil
	}
	return nil, s3wire.NotImplemented.Withf("a write takes either If-Match, or If-None-Match: *")
}
