package s3wire

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
)

// Range is a run of an object's bytes.
type Range struct {
	Offset, Length int64
	Partial        bool // it was asked for, even if it is the whole object
}

// ParseRange applies a Range header to an object's size. As S3 does, it
// ignores a header that is malformed or names several ranges.
func ParseRange(header string, size int64) (Range, error) {
	whole := Range{Length: size}
	spec, isBytes := strings.CutPrefix(header, "bytes=")
	from, to, hasDash := strings.Cut(spec, "-")
	first, last := position(from), position(to)
	switch {
	case !isBytes || !hasDash:
		return whole, nil
	case from == "" && last > 0 && size == 0:
		return whole, nil
	case from == "" && last >= 0:
		first, last = max(size-last, 0), size
	case first >= 0 && to == "":
		last = size
	case first < 0 || last < first:
		return whole, nil
	}
	if first >= size {
		return Range{}, InvalidRange
	}
	return Range{Offset: first, Length: min(last, size-1) - first + 1, Partial: true}, nil
}

// position returns -1 unless text is a number.
func position(text string) int64 {
	n, err := strconv.ParseUint(text, 10, 63)
	if errors.Is(err, strconv.ErrRange) {
		return math.MaxInt64
	} else if err != nil {
		return -1
	}
	return int64(n)
}

// Send starts the response that carries r, of an object of the given size.
func (r Range) Send(w http.ResponseWriter, size int64) {
	w.Header().Set("Accept-Ranges", "bytes")
	w.Header().Set("Content-Length", strconv.FormatInt(r.Length, 10))
	if !r.Partial {
		w.WriteHeader(http.StatusOK)
		return
	}
	w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", r.Offset, r.Offset+r.Length-1, size))
	w.WriteHeader(http.StatusPartialContent)
}
