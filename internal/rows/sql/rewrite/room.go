package rewrite

import (
	"context"
	"fmt"

	"golang.org/x/sync/semaphore"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	tokenBytes = 1 << 10  // what one token comes to, in all the trees that are made of it
	shortText  = 16 << 10 // up to which a statement is not charged
)

// Room bounds the memory that a node's translations of long statements take together. A nil one has no bound.
type Room struct {
	tokens int64
	free   *semaphore.Weighted
}

// NewRoom returns nil for no bytes.
func NewRoom(bytes int64) *Room {
	if bytes == 0 {
		return nil
	}
	return &Room{bytes / tokenBytes, semaphore.NewWeighted(bytes / tokenBytes)}
}

// holdsCode matches a statement whose strings may be parsed too.
var holdsCode = lazy.Compile(`(?is)^(\s|--[^\n]*\n|/\*.*?\*/)*(do|create)\b`)

// reserve waits until a text can be translated, or refuses one that never can.
func (r *Room) reserve(ctx context.Context, sql string) (release func(), err error) {
	if r == nil || len(sql) <= shortText {
		return func() {}, nil
	}
	tokens := int64(syntax.CountTokens(sql, holdsCode.MatchString(sql[:shortText])))
	if tokens > r.tokens {
		return nil, sqlstate.Hinted(sqlstate.Errorf(sqlstate.TooComplex, "statement is too long for a branch"), fmt.Sprintf(
			"It has about %d words and signs, and this node's memory budget allows %d. Split it, or use COPY or an array parameter.", tokens, r.tokens))
	}
	return func() { r.free.Release(tokens) }, r.free.Acquire(ctx, tokens)
}
