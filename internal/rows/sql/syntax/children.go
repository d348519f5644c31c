package syntax

import (
	"reflect"
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// A translation walks its tree dozens of times. Protobuf's reflection allocates for each field that it passes,
// so the walks read the generated structs, with a list for each type of the fields that matter.

// A fieldList has the indexes of a struct's fields that hold messages or lists of them, and strings.
type fieldList struct{ children, strings []int }

var fieldLists sync.Map // by reflect.Type

// fieldsOf returns the struct behind a message. For a Node that is the wrapper of what it holds.
func fieldsOf(m proto.Message) (reflect.Value, fieldList) {
	var pointer any = m
	if n, ok := m.(*pg.Node); ok {
		pointer = n.GetNode()
	}
	fields := reflect.Indirect(reflect.ValueOf(pointer))
	if !fields.IsValid() {
		return fields, fieldList{}
	}
	known, ok := fieldLists.Load(fields.Type())
	if !ok {
		known, _ = fieldLists.LoadOrStore(fields.Type(), listFields(fields.Type()))
	}
	return fields, known.(fieldList)
}

func listFields(t reflect.Type) (l fieldList) {
	for i := range t.NumField() {
		switch kind := t.Field(i).Type.Kind(); {
		case !t.Field(i).IsExported():
		case kind == reflect.String:
			l.strings = append(l.strings, i)
		case kind == reflect.Pointer, kind == reflect.Interface, t.Field(i).Type == reflect.TypeFor[[]*pg.Node](), t.Field(i).Type == reflect.TypeFor[[]*pg.RawStmt]():
			l.children = append(l.children, i)
		}
	}
	return l
}

// EachChild calls visit for the messages directly inside m, in the order of its fields.
func EachChild(m proto.Message, visit func(proto.Message)) {
	fields, l := fieldsOf(m)
	for _, i := range l.children {
		switch field := fields.Field(i); {
		case field.IsNil():
		case field.Kind() == reflect.Slice:
			for j := range field.Len() {
				visit(field.Index(j).Interface().(proto.Message))
			}
		case field.Kind() == reflect.Interface: // the value of a constant, in its wrapper
			visit(field.Elem().Elem().Field(0).Interface().(proto.Message))
		default:
			visit(field.Interface().(proto.Message))
		}
	}
}
