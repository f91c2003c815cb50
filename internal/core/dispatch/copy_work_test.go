package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"example.com/vireo/internal/protocol/wire"
)

func TestCloneOfAWorkItemOmitsOnlyTheFieldsOfReports(t *testing.T) {
	source := &wire.Item{}
	message := source.ProtoReflect()
	fields := message.Descriptor().Fields()
	values := map[protoreflect.Kind]any{
		protoreflect.BoolKind: true, protoreflect.EnumKind: protoreflect.EnumNumber(1), protoreflect.StringKind: "x", protoreflect.BytesKind: []byte("x"),
		protoreflect.Uint32Kind: uint32(1), protoreflect.Uint64Kind: uint64(1), protoreflect.Fixed64Kind: uint64(1),
		protoreflect.Int64Kind: int64(1), protoreflect.Sint64Kind: int64(1),
	}
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case field.IsList():
			list := message.Mutable(field).List()
			list.Append(list.NewElement())
		case field.Message() != nil:
			message.Mutable(field)
		default:
			message.Set(field, protoreflect.ValueOf(values[field.Kind()]))
		}
	}
	clone := cloneWork(source).ProtoReflect()
	var omitted []string
	for index := range fields.Len() {
		if field := fields.Get(index); !clone.Has(field) {
			omitted = append(omitted, string(field.Name()))
		}
	}
	require.ElementsMatch(t, []string{"kind", "nonce", "intent_owner", "is_unstarted", "failure", "resume_point"}, omitted, "add a new field of work items to copyWork")
}
