package answers

// Rows are held as text, and most drivers ask for some values in binary. The commonest types have one binary form for
// each text, whatever the settings, so the door can make it. A spelling that is not plainly of that kind is declined.

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Formats are those of a statement's results, as they are on the wire: none, one for all, or one for each.
type Formats string

func (f Formats) binary(result int) bool { return f != "" && f[min(2*result, len(f)-2)+1] == 1 }

// Gives reports whether each result that is wanted in binary has a Sender.
func (w *Walk) Gives(formats Formats) bool {
	for i, send := range w.Senders {
		if formats.binary(i) && (send == nil || fault.Slow("binary")) {
			return false
		}
	}
	return true
}

// A Sender appends what a type's send function gives for the value that PostgreSQL has printed as text.
type Sender func(to, text []byte, style Style) (_ []byte, ok bool)

var modifier = lazy.Compile(`\(.*\)`)

// TypeOf returns a column's type, without its length or precision.
func TypeOf(c *schema.Column) string { return modifier.ReplaceAllString(c.Stored, "") }

// SenderOf returns nil for a column whose type has none.
func SenderOf(c *schema.Column) Sender { return senders[TypeOf(c)] }

var senders = map[string]Sender{
	"smallint": sendInteger(2), "integer": sendInteger(4), "bigint": sendInteger(8), "real": sendFloat(32), "double precision": sendFloat(64),
	"text": sendText, "character varying": sendText, "character": sendText, "json": sendText,
	"numeric": sendNumeric, "boolean": sendBool, "jsonb": sendJSONB, "uuid": sendUUID, "bytea": sendBytes, "date": sendDate,
	"timestamp without time zone": sendTimestamp, "timestamp with time zone": sendTimestamp,
}

func sendText(to, text []byte, _ Style) ([]byte, bool) { return append(to, text...), true }

func sendJSONB(to, text []byte, _ Style) ([]byte, bool) {
	const version = 1
	return append(append(to, version), text...), true
}

func sendBool(to, text []byte, _ Style) ([]byte, bool) {
	return append(to, byte(strings.IndexByte("ft", text[0]))), true
}

func sendUUID(to, text []byte, _ Style) ([]byte, bool) {
	for part := range bytes.SplitSeq(text, []byte("-")) {
		to, _ = hex.AppendDecode(to, part)
	}
	return to, true
}

func sendBytes(to, text []byte, _ Style) ([]byte, bool) {
	digits, inHex := bytes.CutPrefix(text, []byte(`\x`)) // which the escape format never starts with
	to, _ = hex.AppendDecode(to, digits)
	return to, inHex
}

func sendInteger(size int) Sender {
	return func(to, text []byte, _ Style) ([]byte, bool) {
		n, ok := Integer.number(text, false)
		var wide [8]byte
		binary.BigEndian.PutUint64(wide[:], uint64(n))
		return append(to, wide[8-size:]...), ok
	}
}

// exactFloats matches a Style whose last extra_float_digits is positive. See StyleSettings for the order.
var exactFloats = lazy.Compile(`"extra_float_digits","[123]"],\["bytea_output"`)

// sendFloat declines NaN, which has many binary forms, and a style that rounds.
func sendFloat(bits int) Sender {
	return func(to, text []byte, style Style) ([]byte, bool) {
		f, err := strconv.ParseFloat(string(text), bits)
		ok := err == nil && !math.IsNaN(f) && exactFloats.MatchString(string(style))
		if bits == 32 {
			return binary.BigEndian.AppendUint32(to, math.Float32bits(float32(f))), ok
		}
		return binary.BigEndian.AppendUint64(to, math.Float64bits(f)), ok
	}
}

// sendNumeric gives a count of digits, the first one's weight, a sign and a scale, and then the digits. They are in base 10,000,
// with no zero at either end. A driver's own encoder would do for the value, but need not give the same bytes.
func sendNumeric(to, text []byte, _ Style) ([]byte, bool) {
	text, negative := bytes.CutPrefix(text, []byte("-"))
	if text[0] > '9' { // NaN or Infinity
		return to, false
	}
	whole, fraction, _ := bytes.Cut(text, []byte("."))
	wholeDigits := (len(whole) + 3) / 4
	digits := make([]uint16, wholeDigits+(len(fraction)+3)/4)
	at := 4*wholeDigits - len(whole)
	for _, decimal := range text {
		if decimal != '.' {
			digits[at/4] += uint16(decimal-'0') * [...]uint16{1000, 100, 10, 1}[at%4]
			at++
		}
	}
	weight, sign := wholeDigits-1, 0
	for len(digits) > 0 && digits[len(digits)-1] == 0 {
		digits = digits[:len(digits)-1]
	}
	for len(digits) > 0 && digits[0] == 0 {
		digits, weight = digits[1:], weight-1
	}
	if negative {
		sign = 0x4000
	}
	for _, field := range append([]uint16{uint16(len(digits)), uint16(weight), uint16(sign), uint16(len(fraction))}, digits...) {
		to = binary.BigEndian.AppendUint16(to, field)
	}
	return to, true
}

// microseconds counts from the start of 2000, as PostgreSQL does. It reads only the ISO style, and the years 1 to 9999.
func microseconds(text []byte) (int64, bool) {
	layout := time.DateOnly
	if len(text) > len(time.DateOnly) {
		layout = time.DateTime
	}
	const zone = "-07:00:00"
	if at := bytes.LastIndexAny(text, "+-"); at >= len(time.DateTime) && len(text)-at <= len(zone) {
		layout = (time.DateTime + zone)[:len(time.DateTime)+len(text)-at]
	}
	t, err := time.ParseInLocation(layout, string(text), time.UTC)
	return t.UnixMicro() - time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro(), err == nil
}

func sendTimestamp(to, text []byte, _ Style) ([]byte, bool) {
	n, ok := microseconds(text)
	return binary.BigEndian.AppendUint64(to, uint64(n)), ok
}

func sendDate(to, text []byte, _ Style) ([]byte, bool) {
	n, ok := microseconds(text)
	return binary.BigEndian.AppendUint32(to, uint32(n/(24*time.Hour).Microseconds())), ok
}
