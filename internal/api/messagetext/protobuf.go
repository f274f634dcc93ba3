package messagetext

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// ConvertProtobuf returns every field of message by its protobuf name, for encoding/json. An unset message is
// nil and an empty list is not. Map fields are not supported. Unlike protojson, it keeps 64-bit integers as
// numbers, as the rest of the HTTP API does.
func ConvertProtobuf(message proto.Message) map[string]any {
	source := message.ProtoReflect()
	if !source.IsValid() {
		return nil
	}
	object, fields := map[string]any{}, source.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		object[string(field.Name())] = convertValue(source.Get(field))
	}
	return object
}

func convertValue(value protoreflect.Value) any {
	switch typed := value.Interface().(type) {
	case protoreflect.Message:
		return ConvertProtobuf(typed.Interface())
	case protoreflect.List:
		elements := make([]any, typed.Len())
		for index := range elements {
			elements[index] = convertValue(typed.Get(index))
		}
		return elements
	default:
		return typed
	}
}
