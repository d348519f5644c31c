package shard

import (
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// fill gives every field a value of its own.
func fill(v reflect.Value, next *uint64) {
	*next++
	switch v.Kind() {
	case reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() {
				fill(value, next)
			}
		}
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fill(v.Index(0), next)
		fill(v.Index(1), next)
	case reflect.String:
		v.SetString(string(rune(*next)))
	case reflect.Bool:
		v.SetBool(true)
	default:
		v.Set(reflect.ValueOf(*next).Convert(v.Type()))
	}
}

// A field that is added to a commit must be packed too, or be one that a deferred commit never has.
func TestAPackedCommitHasAllThatCBORWould(t *testing.T) {
	want := Command{Commit: new(Commit), Reign: 5, Time: -6}
	c := want.Commit
	fill(reflect.ValueOf(c).Elem(), new(uint64))
	c.Merge, c.Parts, c.Steps, c.Carried = 0, 0, 0, nil
	for i := range c.Writes {
		c.Writes[i].From, c.Writes[i].Size = 0, 0
	}
	for _, c.Defer = range []bool{true, false} {
		encoded := slices.Concat(want.Encode()...)
		require.Equal(t, c.Defer, encoded[1] == packedCommit)
		got, _ := decodeCommand(encoded)
		got.Commit.Carried = nil
		require.Equal(t, want, got)
	}
}
