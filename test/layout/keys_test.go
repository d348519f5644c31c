package layout_test

import (
	"go/ast"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// The CBOR library silently leaves out two fields that have the same key.
func TestStoredFieldsHaveDistinctKeys(t *testing.T) {
	for _, file := range sources(t) {
		ast.Inspect(file.syntax, func(n ast.Node) bool {
			fields, ok := n.(*ast.StructType)
			if !ok {
				return true
			}
			taken := map[string]bool{}
			for _, field := range fields.Fields.List {
				if field.Tag == nil {
					continue
				}
				key, _, _ := strings.Cut(reflect.StructTag(strings.Trim(field.Tag.Value, "`")).Get("cbor"), ",")
				assert.False(t, taken[key], "%s: %v repeats the key %s", file.path, field.Names, key)
				taken[key] = key != "" && key != "-"
			}
			return true
		})
	}
}
