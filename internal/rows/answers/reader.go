package answers

// A door that works a write out must know what each value becomes in its column, and how PostgreSQL would print that.
// It reads only the plainest spellings of the commonest types. Whatever could be refused, rounded or cut is declined.

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A Reader returns a value as PostgreSQL would print it, once it is in the column. The result may share memory with the value.
type Reader func(value []byte, inBinary bool, m manner) (text []byte, ok bool)

// A manner is what a Style says of the texts that it prints.
type manner struct {
	exact bool // any session reads them back as the same values
	utc   bool
}

func mannerOf(style Style) manner {
	var pairs [][2]string
	m := manner{exact: json.Unmarshal([]byte(style), &pairs) == nil && exactFloats.MatchString(string(style))}
	for _, pair := range pairs {
		switch pair[0] {
		case "datestyle":
			m.exact = m.exact && strings.HasPrefix(pair[1], "ISO")
		case "timezone":
			m.utc = slices.Contains([]string{"UTC", "Etc/UTC", "GMT"}, pair[1])
		}
	}
	return m
}

// Copiable reports whether a column's values come back the same from their text, in an exact manner.
func Copiable(c *schema.Column) bool {
	return SenderOf(c) != nil && c.Type == c.Stored && c.Generated == ""
}

// ReaderOf returns nil for a column whose type has none. That of a Kind takes only what a Given has read.
func ReaderOf(c *schema.Column) Reader {
	kind, length, scale := TypeOf(c), 0, 0
	_, _ = fmt.Sscanf(modifier.FindString(c.Stored), "(%d,%d)", &length, &scale) // either may be missing
	switch limited := kind != c.Stored; {
	case KindOf(c) == Integer:
		return readInteger(map[string]int{"smallint": 16, "integer": 32, "bigint": 64}[kind])
	case KindOf(c) != Unwatched:
		return readText(length)
	case kind == "numeric" && scale >= 0 && scale <= length:
		return readNumeric(length, scale)
	case limited && length != 6:
	case kind == "boolean":
		return readBool
	case kind == "date":
		return readDate
	case kind == "timestamp without time zone":
		return readTimestamp("")
	case kind == "timestamp with time zone":
		return readTimestamp("+00")
	}
	return nil
}

func readInteger(bits int) Reader {
	return func(text []byte, _ bool, _ manner) ([]byte, bool) {
		_, err := strconv.ParseInt(string(text), 10, bits)
		return text, err == nil
	}
}

// readText takes any length if most is zero.
func readText(most int) Reader {
	return func(text []byte, _ bool, _ manner) ([]byte, bool) {
		return text, most == 0 || utf8.RuneCount(text) <= most
	}
}

func readBool(value []byte, inBinary bool, _ manner) ([]byte, bool) {
	switch text := string(value); {
	case inBinary && text == "\x01", !inBinary && (text == "t" || strings.ToLower(text) == "true"):
		return []byte("t"), true
	case inBinary && text == "\x00", !inBinary && (text == "f" || strings.ToLower(text) == "false"):
		return []byte("f"), true
	}
	return nil, false
}

// readNumeric keeps the value's own scale if precision is zero.
func readNumeric(precision, scale int) Reader {
	return func(value []byte, inBinary bool, _ manner) ([]byte, bool) {
		d := receiveDecimal(value, inBinary)
		if precision == 0 {
			return d.text(), !d.lost
		}
		for d.scale > scale && d.digits%10 == 0 {
			d.digits, d.scale = d.digits/10, d.scale-1
		}
		d = d.scaled(scale)
		fits := len(strconv.FormatUint(magnitude(d.digits), 10)) <= precision
		return d.text(), !d.lost && d.scale == scale && fits
	}
}

// receiveDecimal is the reverse of sendNumeric, or parseDecimal for a text that nobody has checked.
func receiveDecimal(value []byte, inBinary bool) decimal {
	const header, mostScale, negative = 8, 18, 0x4000
	if !inBinary {
		d := parseDecimal(value)
		d.lost = d.lost || d.scale > mostScale || bytes.LastIndexAny(value, "+-") > 0
		return d
	}
	field := func(i int) int { return int(int16(binary.BigEndian.Uint16(value[2*i:]))) }
	if len(value) < header || len(value) != header+2*field(0) || field(2)&^negative != 0 || uint(field(3)) > mostScale || max(field(1), -field(1)) > mostScale {
		return decimal{lost: true}
	}
	base := decimal{digits: 10_000}
	var d decimal
	for i := range field(0) {
		d = d.times(base).plus(decimal{digits: int64(field(4 + i)), lost: uint(field(4+i)) >= 10_000})
	}
	for d.scale = 4 * (field(0) - 1 - field(1)); d.scale < 0; d.scale += 4 {
		d = d.times(base)
	}
	for ; d.scale > field(3); d.scale-- { // PostgreSQL would cut such digits off
		d.digits, d.lost = d.digits/10, d.lost || d.digits%10 != 0
	}
	if field(2) == negative {
		d.digits = -d.digits
	}
	return d.scaled(field(3))
}

var (
	millennium = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)
	plainTime  = lazy.Compile(`^\d{4}-\d\d-\d\d[ T]\d\d:\d\d:\d\d(\.\d{1,6})?([+-](?:0\d|1[0-4])(:[0-5]\d)?)?$`)
)

// printTime declines the years that need an era, or a fifth digit.
func printTime(t time.Time, layout string) ([]byte, bool) {
	return t.AppendFormat(nil, layout), t.Year() >= 1 && t.Year() <= 9999
}

func readDate(value []byte, inBinary bool, _ manner) ([]byte, bool) {
	if inBinary && len(value) == 4 {
		return printTime(millennium.AddDate(0, 0, int(int32(binary.BigEndian.Uint32(value)))), time.DateOnly)
	}
	t, err := time.Parse(time.DateOnly, string(value))
	text, ok := printTime(t, time.DateOnly)
	return text, ok && err == nil && !inBinary && bytes.Equal(text, value)
}

// readTimestamp takes how the type prints the zone UTC, which is not at all if it has none.
func readTimestamp(zone string) Reader {
	return func(value []byte, inBinary bool, m manner) ([]byte, bool) {
		var since int64
		var ok bool
		if inBinary && len(value) == 8 {
			since = int64(binary.BigEndian.Uint64(value))
			ok = magnitude(since) < math.MaxInt64/2
		} else if parts := plainTime.FindStringSubmatch(string(value)); parts != nil && !inBinary && !bytes.HasPrefix(value, []byte("0000")) {
			since, ok = microseconds(bytes.Replace(value, []byte("T"), []byte(" "), 1))
			ok = ok && (zone != "" || parts[2] == "")
		}
		text, printed := printTime(time.UnixMicro(since+millennium.UnixMicro()).UTC(), time.DateTime+".999999")
		return append(text, zone...), ok && printed && (zone == "" || m.utc)
	}
}
