package sqltext

import "iter"

// A Word is any token of a statement.
type Word struct {
	token
	Start, End int
}

// Is reports whether the word is this keyword, which is in lower case.
func (w Word) Is(keyword string) bool { return w.is(keyword) }

// Spells reports whether the word is this identifier, quoted or not.
func (w Word) Spells(name string) bool { return w.is(name) || w.kind == quotedWord && w.text == name }

// Name is the identifier that the word spells, or "".
func (w Word) Name() string { return w.name() }

// Words yields the tokens of a text. Backslashes is as for Split.
func Words(text string, backslashes bool) iter.Seq[Word] {
	return func(yield func(Word) bool) {
		for l := (lexer{text: text, backslashes: backslashes}); ; {
			l.skipSpace()
			start := l.at
			if t := l.next(); t.kind == end || !yield(Word{t, start, l.at}) {
				return
			}
		}
	}
}
