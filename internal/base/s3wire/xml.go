package s3wire

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

// maxElements allows for the largest body, 10,000 parts with every checksum.
const maxDocument, maxElements = 8 << 20, 100_000

// Document builds an XML response. Unlike encoding/xml, it writes a control
// character as a reference, as S3 does, and so never shows a key as another.
type Document struct {
	space *[documentBytes]byte // in which body begins
	body  []byte
	open  []string
}

// documentBytes holds a listing of a hundred keys.
const documentBytes = 32 << 10

var documents = sync.Pool{New: func() any { return new([documentBytes]byte) }}

// NewDocument starts a response in S3's namespace.
func NewDocument(root string) *Document {
	return (&Document{}).OpenWith(root, ` xmlns="http://s3.amazonaws.com/doc/2006-03-01/"`)
}

// Open starts an element.
func (d *Document) Open(name string) *Document { return d.OpenWith(name, "") }

// OpenWith starts an element with attributes, which are not escaped.
func (d *Document) OpenWith(name, attributes string) *Document {
	if d.body == nil {
		d.space = documents.Get().(*[documentBytes]byte)
		d.body, d.open = append(d.space[:0], xml.Header...), make([]string, 0, 4)
	}
	d.body = append(append(append(append(d.body, '<'), name...), attributes...), '>')
	d.open = append(d.open, name)
	return d
}

// Close ends the innermost open element.
func (d *Document) Close() *Document {
	last := len(d.open) - 1
	d.body = append(append(append(d.body, "</"...), d.open[last]...), '>')
	d.open = d.open[:last]
	return d
}

// Chars adds text to the open element.
func (d *Document) Chars(text string) *Document {
	plain := 0 // where the run began that needs no escape
	for i := range len(text) {
		if c := text[i]; c < ' ' || c == '<' || c == '>' || c == '&' {
			d.body, plain = fmt.Appendf(append(d.body, text[plain:i]...), "&#%d;", c), i+1
		}
	}
	d.body = append(d.body, text[plain:]...)
	return d
}

// Text adds an element that holds text.
func (d *Document) Text(name, text string) *Document { return d.Open(name).Chars(text).Close() }

// Optional is Text, but adds nothing if text is empty.
func (d *Document) Optional(name, text string) *Document {
	if text == "" {
		return d
	}
	return d.Text(name, text)
}

// Int adds an element that holds a number.
func (d *Document) Int(name string, n int64) *Document {
	d.body = strconv.AppendInt(d.Open(name).body, n, 10)
	return d.Close()
}

// Bool adds an element that holds true or false.
func (d *Document) Bool(name string, b bool) *Document { return d.Text(name, strconv.FormatBool(b)) }

// Time adds an element that holds a time, in whole seconds like Last-Modified.
func (d *Document) Time(name string, t time.Time) *Document {
	d.body = t.UTC().AppendFormat(d.Open(name).body, time.RFC3339)
	d.body = append(d.body[:len(d.body)-1], ".000Z"...)
	return d.Close()
}

// Len is the bytes so far.
func (d *Document) Len() int { return len(d.body) }

// Send closes the open elements and answers with the document, which is then empty.
func (d *Document) Send(w http.ResponseWriter) { d.SendStatus(w, http.StatusOK) }

// SendStatus is Send with another status.
func (d *Document) SendStatus(w http.ResponseWriter, status int) {
	for len(d.open) > 0 {
		d.Close()
	}
	w.Header().Set("Content-Type", "application/xml")
	w.Header().Set("Content-Length", strconv.Itoa(len(d.body)))
	w.WriteHeader(status)
	_, _ = w.Write(d.body) // a client that has gone needs no answer
	documents.Put(d.space)
	*d = Document{}
}

// ReadXML decodes a body once all of it has arrived and been checked. It refuses an
// element whose path below the root, such as "Object/Key", is not known.
func ReadXML(body io.Reader, into any, known func(path string) bool) error {
	text, err := io.ReadAll(io.LimitReader(body, maxDocument))
	if err != nil {
		return err
	}
	if len(text) == maxDocument {
		return MalformedXML.Withf("an XML body must be under %d MiB", maxDocument>>20)
	}
	if bytes.Count(text, []byte("<"))-bytes.Count(text, []byte("</")) > maxElements {
		return MalformedXML.Withf("an XML body may have at most %d elements", maxElements)
	}
	if err := xml.Unmarshal(text, into); err != nil {
		return MalformedXML.Withf("%s: %v", MalformedXML.Message, err)
	}
	return checkElements(text, known)
}

func checkElements(text []byte, known func(path string) bool) error {
	var open []string
	for decoder := xml.NewDecoder(bytes.NewReader(text)); ; {
		token, err := decoder.Token()
		if err != nil {
			return MalformedXML.Withf("%s: %v", MalformedXML.Message, err)
		}
		switch token := token.(type) {
		case xml.StartElement:
			open = append(open, token.Name.Local)
			if path := strings.Join(open[1:], "/"); len(open) > 1 && !known(path) {
				return NotImplemented.Withf("the element %s is not supported", path)
			}
		case xml.EndElement:
			open = open[:len(open)-1]
			if len(open) == 0 {
				return nil
			}
		}
	}
}

// Delete is the body of DeleteObjects.
type Delete struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Objects []struct {
		Key, ETag              string
		Size, LastModifiedTime string
		VersionID              string `xml:"VersionId"`
	} `xml:"Object"`
}
