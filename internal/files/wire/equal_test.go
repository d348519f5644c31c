package filewire

import (
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
)

// A warm mount shows the pages of whatever Equal takes for the same file.
func TestFilesThatDifferInAnyFieldAreNotEqual(t *testing.T) {
	random := rand.New(rand.NewSource(1))
	for _, field := range reflect.VisibleFields(reflect.TypeFor[File]()) {
		var changed File
		for value := reflect.ValueOf(&changed).Elem().FieldByIndex(field.Index); field.IsExported() && value.IsZero(); {
			if field.Name == "Extents" {
				changed.Extents = []blob.Extent{{}}
			} else if drawn, ok := quick.Value(field.Type, random); ok {
				value.Set(drawn)
			}
		}
		require.Equal(t, !field.IsExported(), changed.Equal(&File{}), field.Name)
	}
	attached := func(tag string) *File { return &File{Extents: []blob.Extent{{Original: &blob.Original{Tag: tag}}}} }
	require.True(t, attached("a").Equal(attached("a")))
	require.False(t, attached("a").Equal(attached("b")))
}
